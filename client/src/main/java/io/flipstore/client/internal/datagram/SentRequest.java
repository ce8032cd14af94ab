package io.flipstore.client.internal.datagram;

import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.protocol.datagram.MessageKeys;
import io.flipstore.protocol.datagram.Ticket;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request datagram, for as long as replies to it are accepted. */
final class SentRequest extends TimerQueue.Entry {
  final long counter;
  final DatagramPath path;
  final Ticket ticket;
  final MessageKeys keys;
  final byte[] tag;
  final long sentNanos;

  /** The lookup with request id n has index n - 1, until this request's reply to it arrives. */
  final @Nullable PendingLookup[] lookups;

  int unansweredCount;

  /** Its share of the {@link CongestionWindow}. */
  int windowBytes;

  /** Whether the server has sent PENDING, after which its replies measure its disk. */
  boolean isAcknowledged;

  boolean hasHint;

  SentRequest(
      long counter,
      DatagramPath path,
      Ticket ticket,
      MessageKeys keys,
      byte[] tag,
      @Nullable PendingLookup[] lookups,
      long sentNanos) {
    this.counter = counter;
    this.path = path;
    this.ticket = ticket;
    this.keys = keys;
    this.tag = tag;
    this.lookups = lookups;
    this.sentNanos = sentNanos;
    unansweredCount = lookups.length;
  }

  /** Returns the lookups that have not ended, and of which this is the latest transmission. */
  List<PendingLookup> listWaitingLookups() {
    List<PendingLookup> waiting = new ArrayList<>();
    for (PendingLookup lookup : lookups) {
      if (lookup != null && !lookup.isEnded && lookup.request == this) {
        waiting.add(lookup);
      }
    }
    return waiting;
  }
}
