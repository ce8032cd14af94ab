package io.flipstore.runtime.http;

import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.UnauthenticatedThreads;
import java.time.Duration;

/** Divides a heap among the callers of one HTTP port. Thread-safe. */
final class RequestLimits {
  static final int MAX_HEADER_BYTES = 16 << 10;

  /** A response of up to this size is part of {@link #REQUEST_BYTES}, so it is never refused. */
  static final int SMALL_RESPONSE_BYTES = 64 << 10;

  /** The buffers of the JDK server for one TLS connection. */
  private static final int CONNECTION_BYTES = 100 << 10;

  /** A connection, a thread, and the headers or a small response. */
  private static final int REQUEST_BYTES = 192 << 10;

  private static final int MAX_UNAUTHENTICATED_COUNT = 1024;
  private static final long MAX_BYTES_PER_CLIENT_TOKEN = 32 << 20;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private final long heapBytes;
  private final UnauthenticatedThreads unauthenticatedThreads;
  private final RequestBudget clientBudget;
  private final RequestBudget nodeBudget;

  RequestLimits(long heapBytes) {
    this.heapBytes = heapBytes;
    unauthenticatedThreads =
        new UnauthenticatedThreads(
            Math.clamp(heapBytes / 8 / REQUEST_BYTES, 1, MAX_UNAUTHENTICATED_COUNT));
    clientBudget =
        new RequestBudget(
            heapBytes / 8, Math.min(heapBytes / 16, MAX_BYTES_PER_CLIENT_TOKEN), STALL_TIMEOUT);
    // All servers share one token, and report at the same time after an election.
    nodeBudget = new RequestBudget(heapBytes / 3, heapBytes / 3, STALL_TIMEOUT);
  }

  static long getMaxIdleConnectionCount(long heapBytes) {
    return heapBytes / 4 / CONNECTION_BYTES;
  }

  /** Returns the limit on a body, whatever its route allows. */
  long getMaxBodyBytes() {
    return heapBytes / 8;
  }

  /** Runs a request, from its TLS handshake on. It counts as unauthenticated until admitted. */
  void runRequest(Runnable request) {
    unauthenticatedThreads.runTask(request);
  }

  /** Charges the current thread's request to {@code principal}, or fails with status 503. */
  RequestBudget.Reservation admitRequest(Principal principal) {
    RequestBudget budget = principal.hasRight(Right.NODE) ? nodeBudget : clientBudget;
    RequestBudget.Reservation reservation = budget.reserveBytes(principal.name(), REQUEST_BYTES);
    if (!unauthenticatedThreads.removeCurrentThread()) {
      reservation.releaseBytes();
      throw new HttpException(503, "unavailable", "Too many requests are not authenticated yet");
    }
    return reservation;
  }
}
