package io.flipstore.coordinator.api;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Appends one JSON line for each change that this coordinator made or refused. Thread-safe. */
final class AuditLog {
  private static final String UNKNOWN_OUTCOME =
      "The coordinator stopped before it recorded the outcome. The change may have taken effect";

  private record Entry(
      Instant time,
      String principal,
      String remoteAddress,
      String action,
      String target,
      Object request,
      @Nullable Object result,
      @Nullable String error) {}

  private final AuditThrottle throttle = new AuditThrottle();
  private final AuditFiles files;
  private final BooleanSupplier isFollower;

  AuditLog(Path dataDirectory, BooleanSupplier isFollower) {
    files = new AuditFiles(dataDirectory);
    this.isFollower = isFollower;
  }

  /**
   * Checks the caller's right, applies the change and records what came of it. A request that is
   * only redirected to the leader is not recorded.
   *
   * @param isRecorded whether a result gets a line; a request that waits is sent many times
   */
  <T> T applyChange(Exchange exchange, Change change, Callable<T> action, Predicate<T> isRecorded)
      throws Exception {
    requireRight(exchange, change);
    Path pendingFile =
        isFollower.getAsBoolean()
            ? null
            : files.addPendingLine(formatEntry(exchange, change, null, UNKNOWN_OUTCOME));
    try {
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
    } finally {
      if (pendingFile != null) {
        files.deletePendingLine(pendingFile);
      }
    }
  }

  /**
   * Records and refuses a caller who lacks the right, so that its body need not be read. A token
   * that has exceeded the rate of lines gets status 503 first, and no line.
   */
  void requireRight(Exchange exchange, Change change) {
    String tokenName = exchange.authenticate().name();
    long delayNanos = throttle.getDelayNanos(tokenName, System.nanoTime());
    if (delayNanos > 0) {
      throw new HttpException(
          503,
          "unavailable",
          "Token '%s' has exceeded the rate of audit lines. Retry in %d s"
              .formatted(tokenName, TimeUnit.NANOSECONDS.toSeconds(delayNanos) + 1));
    }
    try {
      change.rightScopes().forEach(scope -> exchange.requireRight(change.right(), scope));
    } catch (HttpException e) {
      if (e.getStatus() == 403) {
        appendEntry(exchange, change, null, e.getMessage());
      }
      throw e;
    }
  }

  private void appendEntry(
      Exchange exchange, Change change, @Nullable Object result, @Nullable String error) {
    String line = formatEntry(exchange, change, result, error);
    files.appendLine(line);
    throttle.reserveDelayNanos(exchange.authenticate().name(), line.length(), System.nanoTime());
  }

  private static String formatEntry(
      Exchange exchange, Change change, @Nullable Object result, @Nullable String error) {
    return Json.toText(
        new Entry(
            Instant.now(),
            exchange.authenticate().name(),
            exchange.getRemoteAddress().getHostString(),
            change.action(),
            change.target(),
            change.request(),
            result,
            error));
  }
}
