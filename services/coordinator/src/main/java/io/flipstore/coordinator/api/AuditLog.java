package io.flipstore.coordinator.api;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends one JSON line for each change that this coordinator made or refused. The file is opened
 * for each line, so it can be rotated by renaming. Thread-safe.
 */
final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  private record Entry(
      Instant time,
      String principal,
      String remoteAddress,
      String action,
      String target,
      Object request,
      @Nullable Object result,
      @Nullable String error) {}

  private final Path file;

  AuditLog(Path dataDirectory) {
    file = dataDirectory.resolve("audit.log");
  }

  /**
   * Checks the caller's right, applies the change and records what came of it. A request that is
   * only redirected to the leader is not recorded.
   *
   * @param isRecorded whether a result gets a line; a request that waits is sent many times
   */
  <T> T applyChange(Exchange exchange, Change change, Callable<T> action, Predicate<T> isRecorded)
      throws Exception {
    try {
      change.rightScopes().forEach(scope -> exchange.requireRight(change.right(), scope));
      T result = action.call();
      if (isRecorded.test(result)) {
        appendEntry(exchange, change, result, null);
      }
      return result;
    } catch (AdminException | HttpException e) {
      if (!(e instanceof HttpException http) || http.getStatus() == 403) {
        appendEntry(exchange, change, null, e.getMessage());
      }
      throw e;
    }
  }

  /** Records and refuses a caller who lacks the right, so that its body need not be read. */
  void requireRight(Exchange exchange, Change change) throws Exception {
    applyChange(exchange, change, () -> true, _ -> false);
  }

  private synchronized void appendEntry(
      Exchange exchange, Change change, @Nullable Object result, @Nullable String error) {
    String line =
        Json.toText(
            new Entry(
                Instant.now(),
                exchange.authenticate().name(),
                exchange.getRemoteAddress().getHostString(),
                change.action(),
                change.target(),
                change.request(),
                result,
                error));
    try {
      Files.writeString(
          file,
          line + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND,
          StandardOpenOption.DSYNC);
    } catch (IOException e) {
      // The change is committed by now, and a full disk must not block a rollback.
      LOG.error("Cannot append to {} ({}). The entry was: {}", file, Errors.describe(e), line);
    }
  }
}
