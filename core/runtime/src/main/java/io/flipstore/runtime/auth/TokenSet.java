package io.flipstore.runtime.auth;

import io.flipstore.protocol.Digests;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.ConfigurationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a tokens file: the hashes, rights and limits of the accepted tokens. Immutable.
 */
public final class TokenSet {
  public static final TokenSet EMPTY = new TokenSet(List.of(), Map.of());

  private static final int FORMAT_VERSION = 1;
  private static final int TOKEN_BYTES = 32;

  /** An element of the list {@code limits}. Release 0.4.0 would reject such fields in a token. */
  private record LimitsEntry(String name, Priority priority, @Nullable Long maxKeysPerSecond) {
    LimitsEntry {
      Objects.requireNonNull(name, "name is required");
      priority = new TokenLimits(priority, maxKeysPerSecond).priority();
    }
  }

  private final Map<String, Principal> principalsByHash = new LinkedHashMap<>();
  private final Map<String, TokenLimits> limitsByName;

  private TokenSet(List<Principal> principals, Map<String, TokenLimits> limits) {
    Set<String> names = new HashSet<>();
    for (Principal principal : principals) {
      if (!names.add(principal.name())
          || principalsByHash.put(principal.sha256(), principal) != null) {
        throw new ConfigurationException("Token '" + principal.name() + "' already exists");
      }
    }
    limitsByName = new TreeMap<>(limits);
    // The entry of a token that was removed by hand must not keep that revocation from loading.
    limitsByName.keySet().retainAll(names);
    limitsByName.values().removeIf(TokenLimits.NONE::equals);
  }

  public static TokenSet load(Path file) {
    Configuration document = Configuration.load(file);
    int formatVersion = document.getValue("format_version", Integer.class);
    if (formatVersion != FORMAT_VERSION) {
      throw new ConfigurationException(
          "Unsupported format_version in %s: expected %d, found %d"
              .formatted(file, FORMAT_VERSION, formatVersion));
    }
    Map<String, TokenLimits> limits = new TreeMap<>();
    for (LimitsEntry entry :
        document.findValue("limits", LimitsEntry[].class).orElse(new LimitsEntry[0])) {
      limits.put(entry.name(), new TokenLimits(entry.priority(), entry.maxKeysPerSecond()));
    }
    return new TokenSet(List.of(document.getValue("tokens", Principal[].class)), limits);
  }

  /** Returns a new token of 256 random bits, for which an unsalted hash is sufficient. */
  public static String generateToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(bytes);
    return "fst_" + HexFormat.of().formatHex(bytes);
  }

  /** Returns the holder of {@code token}, or empty if the token is not accepted. */
  public Optional<Principal> authenticate(String token) {
    return findPrincipal(hashToken(token));
  }

  /** Returns the holder of the token whose {@link #hashToken} is {@code tokenHash}. */
  public Optional<Principal> findPrincipal(String tokenHash) {
    return Optional.ofNullable(principalsByHash.get(tokenHash));
  }

  public List<Principal> getPrincipals() {
    return List.copyOf(principalsByHash.values());
  }

  public TokenLimits getLimits(String name) {
    return limitsByName.getOrDefault(name, TokenLimits.NONE);
  }

  public TokenSet withLimits(String name, TokenLimits limits) {
    checkTokenExists(name);
    Map<String, TokenLimits> updated = new TreeMap<>(limitsByName);
    updated.put(name, limits);
    return new TokenSet(getPrincipals(), updated);
  }

  public TokenSet withToken(String name, String token, List<Right> rights, List<String> tables) {
    List<Principal> principals = new ArrayList<>(principalsByHash.values());
    principals.add(new Principal(name, hashToken(token), rights, tables));
    return new TokenSet(principals, limitsByName);
  }

  public TokenSet withoutToken(String name) {
    checkTokenExists(name);
    return new TokenSet(
        getPrincipals().stream().filter(principal -> !principal.name().equals(name)).toList(),
        limitsByName);
  }

  private void checkTokenExists(String name) {
    if (getPrincipals().stream().noneMatch(principal -> principal.name().equals(name))) {
      throw new ConfigurationException(
          "Unknown token '" + name + "': expected one of " + getPrincipals());
    }
  }

  public void write(Path file) throws IOException {
    Configuration document =
        Configuration.createEmpty()
            .withSetting("format_version", FORMAT_VERSION)
            .withSetting("tokens", getPrincipals());
    List<LimitsEntry> entries = new ArrayList<>();
    limitsByName.forEach((name, limits) ->
        entries.add(new LimitsEntry(name, limits.priority(), limits.maxKeysPerSecond())));
    (entries.isEmpty() ? document : document.withSetting("limits", entries)).write(file);
  }

  /** Returns the SHA-256 of {@code token}, in hexadecimal. */
  public static String hashToken(String token) {
    return HexFormat.of()
        .formatHex(Digests.createSha256().digest(token.getBytes(StandardCharsets.UTF_8)));
  }
}
