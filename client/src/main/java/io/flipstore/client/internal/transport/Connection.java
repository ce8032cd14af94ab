package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.Subscription;

/**
 * One connection to a server. Frames accumulate until {@link #flushOutput}, and may be written
 * before it is established. Confined to its event loop.
 */
public interface Connection {
  interface Factory {
    /** Starts to connect. The pool's listener is never called before this method returns. */
    Connection openConnection(Endpoint endpoint, ConnectionPool pool, long nowNanos);
  }

  /**
   * Returns whether TCP shows that the server's host is reachable, so that silence means a slow or
   * stopped process.
   */
  boolean isHostReachable();

  /** Returns whether the server has accepted the handshake. */
  boolean isEstablished();

  boolean isGoingAway();

  boolean isFull();

  /**
   * Returns the time since the first request that no input other than PENDING has followed, or 0.
   */
  long getReplyWaitNanos(long nowNanos);

  long getNanosSinceInput(long nowNanos);

  /**
   * Returns how long the large value for {@code requestId} will still take at the {@linkplain
   * TransferMeter estimated rate} of the value in transfer, or 0 unless one has been in transfer
   * for {@code minSampleNanos}.
   */
  long predictValueNanos(int requestId, long minSampleNanos, long nowNanos);

  /** May flush. If that closes the connection, the listener is called before this returns. */
  void writeLookup(LookupFrame frame, long nowNanos);

  void writePing(long nowNanos);

  void writeSubscribe(Subscription subscription, long nowNanos);

  void writeUnsubscribe();

  boolean issuesTickets();

  /** Asks for a ticket for the current token. The pool's {@link TransportSelector} gets it. */
  void writeTicketRequest(long nowNanos);

  /** Returns the number of bytes written. */
  int writeReport(LookupReport report);

  /** Repeats the handshake if the token has been rotated since the last one. */
  void refreshToken();

  void flushOutput();

  void close(String reason);
}
