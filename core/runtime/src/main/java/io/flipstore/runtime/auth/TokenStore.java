package io.flipstore.runtime.auth;

import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.WatchedFiles;
import io.flipstore.runtime.http.HttpException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a process accepts, reloaded within a second of a change to {@code tokens_file}.
 * If the file becomes unreadable or invalid, the previous tokens stay in force. Thread-safe.
 */
public final class TokenStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TokenStore.class);

  /** The tables of a monitoring system's token, which reads no data but needs all metrics. */
  private static final List<String> MONITORING_TABLES = List.of("none");

  private final boolean hidesUnreadableTables;
  private Future<?> polling = CompletableFuture.completedFuture(true);
  private volatile TokenSet snapshot;

  /** Creates a store whose tokens never change. */
  public TokenStore(TokenSet tokens) {
    this(tokens, false);
  }

  public TokenStore(TokenSet tokens, boolean hidesUnreadableTables) {
    snapshot = tokens;
    this.hidesUnreadableTables = hidesUnreadableTables;
  }

  /** Opens the configured {@code tokens_file}. Without that setting no token is accepted. */
  public static TokenStore open(Configuration configuration) {
    TokenStore store =
        new TokenStore(
            TokenSet.EMPTY,
            configuration.findValue("hide_unreadable_tables", Boolean.class).orElse(false));
    configuration.findPath("tokens_file").ifPresent(store::watchFile);
    return store;
  }

  /**
   * Returns the current tokens, at the cost of one volatile read. The instance changes only when
   * the file does, so a caller can cache a decision for as long as it gets the same instance.
   */
  public TokenSet getSnapshot() {
    return snapshot;
  }

  /**
   * Returns whether a token for some tables is refused the metrics and the full routing, which name
   * all tables. That is off by default, because clients of release 0.4.0 need the full routing.
   * Turn it on once those are upgraded. See journal/routing-view.md.
   */
  public boolean hidesUnreadableTables() {
    return hidesUnreadableTables;
  }

  /** Fails with status 403 if {@code principal} may not see the metrics. */
  public void checkMetricsAccess(Principal principal) {
    if (hidesUnreadableTables
        && !principal.tables().contains(Principal.ALL_TABLES)
        && !principal.tables().equals(MONITORING_TABLES)) {
      throw new HttpException(
          403,
          "forbidden",
          "With hide_unreadable_tables, the metrics need a token for all tables or with '--tables none', but token '%s' has tables %s"
              .formatted(principal.name(), principal.tables()));
    }
  }

  @Override
  public void close() {
    polling.cancel(false);
  }

  private void watchFile(Path file) {
    WatchedFiles watched = new WatchedFiles("tokens_file", List.of(file));
    snapshot = TokenSet.load(file);
    polling =
        watched.startPolling(() -> {
          snapshot = TokenSet.load(file);
          LOG.info("Reloaded {}: accepted tokens are {}", file, snapshot.getPrincipals());
        });
  }
}
