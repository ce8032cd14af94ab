package io.flipstore.runtime.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of running requests, for each token and in total. A token's only request is
 * always admitted, so no token can lock out another. Thread-safe.
 */
final class RequestBudget {
  /** A blocking read from the caller, or write to it. */
  @FunctionalInterface
  interface Transfer {
    void transferBytes() throws IOException;
  }

  private final long maxTotalBytes;
  private final long maxBytesPerToken;
  private final Duration stallTimeout;
  private final Set<Reservation> reservations = new HashSet<>();
  private final Map<String, Long> bytesByToken = new HashMap<>();
  private long totalBytes;

  /** A transfer that exceeds {@code stallTimeout} is aborted once another request is refused. */
  RequestBudget(long maxTotalBytes, long maxBytesPerToken, Duration stallTimeout) {
    this.maxTotalBytes = maxTotalBytes;
    this.maxBytesPerToken = maxBytesPerToken;
    this.stallTimeout = stallTimeout;
  }

  /** Admits the current thread's request, or fails with status 503. */
  synchronized Reservation reserveBytes(String tokenName, long byteCount) {
    Reservation reservation = new Reservation(tokenName);
    reservation.addBytes(byteCount);
    reservations.add(reservation);
    return reservation;
  }

  /** The HTTP server has no write timeout, but an interrupt closes the socket. */
  private void abortStalledTransfers() {
    long nowNanos = System.nanoTime();
    for (Reservation reservation : reservations) {
      Long startNanos = reservation.transferStartNanos;
      if (startNanos != null && nowNanos - startNanos >= stallTimeout.toNanos()) {
        reservation.thread.interrupt();
      }
    }
  }

  /** The memory of one request. Only the request's thread calls it. */
  final class Reservation {
    private final Thread thread = Thread.currentThread();
    private final String tokenName;
    private long reservedBytes;
    private @Nullable Long transferStartNanos;

    private Reservation(String tokenName) {
      this.tokenName = tokenName;
    }

    /** Enlarges the reservation, or fails with status 503. */
    void addBytes(long byteCount) {
      synchronized (RequestBudget.this) {
        long tokenBytes = bytesByToken.getOrDefault(tokenName, 0L);
        if (tokenBytes > reservedBytes
            && (tokenBytes + byteCount > maxBytesPerToken
                || totalBytes + byteCount > maxTotalBytes)) {
          abortStalledTransfers();
          throw new HttpException(
              503,
              "unavailable",
              "Token '" + tokenName + "' has too many concurrent requests. Retry later");
        }
        bytesByToken.put(tokenName, tokenBytes + byteCount);
        reservedBytes += byteCount;
        totalBytes += byteCount;
      }
    }

    void runTransfer(Transfer transfer) throws IOException {
      setTransferStart(System.nanoTime());
      try {
        transfer.transferBytes();
      } finally {
        setTransferStart(null);
      }
      if (thread.isInterrupted()) {
        throw new InterruptedIOException("The transfer exceeded " + stallTimeout);
      }
    }

    void releaseBytes() {
      synchronized (RequestBudget.this) {
        reservations.remove(this);
        totalBytes -= reservedBytes;
        bytesByToken.computeIfPresent(
            tokenName, (_, bytes) -> bytes == reservedBytes ? null : bytes - reservedBytes);
      }
    }

    private void setTransferStart(@Nullable Long startNanos) {
      synchronized (RequestBudget.this) {
        transferStartNanos = startNanos;
      }
    }
  }
}
