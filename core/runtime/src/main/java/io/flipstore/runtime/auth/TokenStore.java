package io.flipstore.runtime.auth;

import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.WatchedFiles;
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

  private Future<?> polling = CompletableFuture.completedFuture(true);
  private volatile TokenSet snapshot;

  /** Creates a store whose tokens never change. */
  public TokenStore(TokenSet tokens) {
    snapshot = tokens;
  }

  /** Opens the configured {@code tokens_file}. Without that setting no token is accepted. */
  public static TokenStore open(Configuration configuration) {
    TokenStore store = new TokenStore(TokenSet.EMPTY);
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
