package io.flipstore.server.lookup.datagram;

import io.flipstore.protocol.datagram.Datagrams;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative cache of sessions by ticket, which evicts the least recently used one of a set.
 * Servers choose the hash of a ticket at random, so no client can aim at a set. Not thread-safe.
 */
final class SessionCache {
  private static final int WAY_COUNT = 8;

  private final @Nullable ClientSession[] sessions;

  /** Lets a search skip other sessions without a load from main memory for each. */
  private final long[] ticketHashes;

  /** Holds at most {@code capacity} sessions, rounded up to a whole set. */
  SessionCache(int capacity) {
    sessions = new ClientSession[Math.ceilDiv(capacity, WAY_COUNT) * WAY_COUNT];
    ticketHashes = new long[sessions.length];
  }

  @Nullable ClientSession findSession(byte[] request) {
    long ticketHash = Datagrams.getTicketHash(request);
    int firstIndex = getFirstIndex(ticketHash);
    for (int index = firstIndex; index < firstIndex + WAY_COUNT; index++) {
      ClientSession session = sessions[index];
      if (ticketHashes[index] == ticketHash && session != null && session.hasTicketOf(request)) {
        return session;
      }
    }
    return null;
  }

  void addSession(ClientSession added) {
    int firstIndex = getFirstIndex(added.ticketHash);
    int oldestIndex = firstIndex;
    for (int index = firstIndex + 1; index < firstIndex + WAY_COUNT; index++) {
      if (getLastUseNanos(index) < getLastUseNanos(oldestIndex)) {
        oldestIndex = index;
      }
    }
    sessions[oldestIndex] = added;
    ticketHashes[oldestIndex] = added.ticketHash;
  }

  void removeSessions(Predicate<ClientSession> filter) {
    for (int index = 0; index < sessions.length; index++) {
      ClientSession session = sessions[index];
      if (session != null && filter.test(session)) {
        sessions[index] = null;
      }
    }
  }

  private long getLastUseNanos(int index) {
    ClientSession session = sessions[index];
    return session == null ? Long.MIN_VALUE : session.lastUseNanos;
  }

  private int getFirstIndex(long ticketHash) {
    return Integer.remainderUnsigned((int) ticketHash, sessions.length / WAY_COUNT) * WAY_COUNT;
  }
}
