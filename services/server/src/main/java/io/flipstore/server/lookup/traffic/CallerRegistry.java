package io.flipstore.server.lookup.traffic;

import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.TokenSet;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Finds the {@link Caller} of a token, and follows changes of the tokens file. Thread-safe. */
public final class CallerRegistry {
  private record Index(TokenSet tokens, Map<String, Caller> byHash, LongObjectMap<Caller> byId) {}

  /** Stands for all callers without a known token, which only a cluster without TLS has. */
  public final Caller anonymous = new Caller("(no token)");

  private final Supplier<TokenSet> tokenSource;

  /** Keeps revoked names too, so that their counters never fall. */
  private final Map<String, Caller> callersByName = new ConcurrentHashMap<>();

  private volatile Index index = new Index(TokenSet.EMPTY, Map.of(), new LongObjectHashMap<>());

  /** {@code tokenSource} returns the same instance until the tokens change. */
  public CallerRegistry(Supplier<TokenSet> tokenSource) {
    this.tokenSource = tokenSource;
    callersByName.put(anonymous.name, anonymous);
  }

  public Caller getCaller(String tokenHash) {
    return getIndex().byHash().getOrDefault(tokenHash, anonymous);
  }

  /** Returns the caller with that {@link Principal#getCallerId}, or else {@code sender}. */
  public Caller getProxiedCaller(long callerId, Caller sender) {
    return Objects.requireNonNullElse(getIndex().byId().get(callerId), sender);
  }

  /** Applies the leader's shares by token name. Any other caller may use its whole rate here. */
  public void setRateShares(Map<String, Double> shares) {
    callersByName.forEach((name, caller) -> caller.setShare(shares.get(name)));
  }

  Collection<Caller> getCallers() {
    return callersByName.values();
  }

  @SuppressWarnings("ReferenceEquality") // The instance changes only when the file does.
  private Index getIndex() {
    Index current = index;
    return current.tokens() == tokenSource.get() ? current : rebuildIndex();
  }

  private synchronized Index rebuildIndex() {
    TokenSet tokens = tokenSource.get();
    Index rebuilt = new Index(tokens, new HashMap<>(), new LongObjectHashMap<>());
    for (Principal principal : tokens.getPrincipals()) {
      Caller caller = callersByName.computeIfAbsent(principal.name(), Caller::new);
      caller.setLimits(tokens.getLimits(principal.name()));
      rebuilt.byHash().put(principal.sha256(), caller);
      rebuilt.byId().put(principal.getCallerId(), caller);
    }
    index = rebuilt;
    return rebuilt;
  }
}
