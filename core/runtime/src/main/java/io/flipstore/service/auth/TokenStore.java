package io.flipstore.service.auth;

import io.flipstore.service.Configuration;
import io.flipstore.service.ConfigurationException;
import io.flipstore.service.Errors;
import io.flipstore.service.RepeatedErrorLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a process accepts, reloaded within a second of a change to {@code tokens_file}.
 * If the file becomes unreadable or invalid, the previous tokens stay in force. Thread-safe.
 */
public final class TokenStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TokenStore.class);

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final ScheduledExecutorService reloader =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("token-reloader").daemon().factory());
  private byte[] loadedContent = {};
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
    reloader.shutdown();
  }

  private void watchFile(Path file) {
    loadedContent = readContent(file);
    snapshot = TokenSet.load(file);
    var _ = reloader.scheduleWithFixedDelay(() -> reloadIfChanged(file), 1, 1, TimeUnit.SECONDS);
  }

  private void reloadIfChanged(Path file) {
    try {
      byte[] content = readContent(file);
      if (!Arrays.equals(content, loadedContent)) {
        snapshot = TokenSet.load(file);
        loadedContent = content;
        LOG.info("Reloaded {}: accepted tokens are {}", file, snapshot.getPrincipals());
      }
    } catch (RuntimeException e) {
      errorLog.warn("Keeping the previous tokens", e);
    }
  }

  private static byte[] readContent(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new ConfigurationException("Cannot read tokens_file: " + Errors.describe(e), e);
    }
  }
}
