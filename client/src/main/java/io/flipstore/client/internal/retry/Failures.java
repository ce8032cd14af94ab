package io.flipstore.client.internal.retry;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flipstore.client.AccessDeniedException;
import io.flipstore.client.BatchTooLargeException;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupTimeoutException;
import io.flipstore.client.OverloadedException;
import io.flipstore.client.UnavailableException;
import io.flipstore.client.UnknownTableException;
import io.flipstore.client.VersionUnavailableException;
import io.flipstore.client.internal.transport.ConnectionFailure;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.wire.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the exception type and message for each way in which a request fails. */
public final class Failures {
  private static final int MAX_DESCRIBED_ENDPOINTS = 3;

  private Failures() {}

  static FlipstoreException createUnknownTable(String table) {
    return new UnknownTableException("Table '" + table + "' does not exist");
  }

  static FlipstoreException createAccessDenied(String table) {
    return new AccessDeniedException("The token has no read right on table '" + table + "'");
  }

  static FlipstoreException createTimeout(Request<?> request) {
    String servers = CallTracer.describeAskedServers(request);
    return new LookupTimeoutException(
        "Lookup in table '"
            + request.table
            + "' exceeded the timeout of "
            + NANOSECONDS.toMillis(request.timeoutNanos)
            + " ms"
            + (servers.isEmpty() ? "" : "; no answer from " + servers));
  }

  static FlipstoreException createNoCapacity(Request<?> request) {
    return new OverloadedException(
        "No replica of table '"
            + request.table
            + "' had capacity in time for the timeout of "
            + NANOSECONDS.toMillis(request.timeoutNanos)
            + " ms");
  }

  static FlipstoreException createBatchTooLarge(long maxBytes) {
    return new BatchTooLargeException("The values of the batch exceed " + maxBytes + " bytes");
  }

  static FlipstoreException createForeignToken(Request<?> request, long highestVersion) {
    return new VersionUnavailableException(
        "Table '"
            + request.table
            + "' has no activated version at or above the requested minimum version "
            + request.minVersion
            + ": its highest version is "
            + highestVersion
            + ", so the version token may be from another cluster. Each cluster numbers its own versions");
  }

  static FlipstoreException createNoVersion(Request<?> request, long floor, long highestVersion) {
    if (request.minVersion > Math.max(floor, highestVersion)) {
      return createForeignToken(request, highestVersion);
    }
    String subject = "Table '" + request.table + "' has no activated version";
    if (request.minVersion == 0 && floor == 0) {
      return new UnknownTableException(subject + " yet");
    }
    String bound =
        request.minVersion > floor
            ? "the requested minimum version " + request.minVersion
            : "version " + floor + ", which this client has already delivered";
    return new VersionUnavailableException(subject + " at or above " + bound);
  }

  static FlipstoreException createNoReplica(
      KeyLookup lookup, List<Endpoint> replicas, @Nullable String revisionConflict, long nowNanos) {
    String message =
        "No replica can answer partition "
            + lookup.partition
            + " of table '"
            + lookup.request.table
            + "' version "
            + lookup.version
            + (lookup.lastErrorCode == null ? "" : "; last server error: " + lookup.lastErrorCode)
            + (revisionConflict == null ? "" : "; " + revisionConflict);
    return lookup.lastErrorCode == ErrorCode.OVERLOADED
        ? new OverloadedException(message)
        : createUnreachable(message, replicas, nowNanos);
  }

  /**
   * Appends to {@code summary} which of {@code endpoints} are silent, or why their connections
   * failed.
   */
  public static FlipstoreException createUnreachable(
      String summary, List<Endpoint> endpoints, long nowNanos) {
    StringBuilder message = new StringBuilder(summary);
    int describedCount = 0;
    for (Endpoint endpoint : endpoints) {
      ConnectionFailure failure = endpoint.getLastFailure();
      if (failure != null && failure.isTokenRefused()) {
        return new AccessDeniedException(
            "Server "
                + endpoint.address
                + " refused the token (check token_file): "
                + failure.reason());
      }
      String reason = failure == null ? null : failure.reason();
      if (!endpoint.isDown() && endpoint.isUnresponsive(nowNanos)) {
        reason =
            "no reply%s for %s ms"
                .formatted(
                    endpoint.usesDatagrams() ? " over UDP" : "",
                    NANOSECONDS.toMillis(endpoint.getSilenceNanos(nowNanos)));
      }
      if (reason != null && describedCount++ < MAX_DESCRIBED_ENDPOINTS) {
        message.append("; ").append(endpoint.address).append(": ").append(reason);
      }
    }
    return new UnavailableException(message.toString());
  }

  static FlipstoreException createUncertainVersion(String table, long version) {
    return new VersionUnavailableException(
        "Version %d of table '%s' may be out of date: its successor is downloaded, and no answering server is in contact with the coordinators"
            .formatted(version, table));
  }
}
