package io.flipstore.client.internal.datagram;

import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.datagram.ClientCodec;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.wire.Frames;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends one event loop's lookups as datagrams, and repeats them until they are answered or no
 * longer needed. It exists from the loop's first ticket on. Confined to that loop.
 */
public final class DatagramTransport {
  /** The longest key whose lookup fits in a request. */
  public static final int MAX_KEY_BYTES =
      Datagrams.MAX_REQUEST_FRAME_BYTES - (Frames.MAX_REQUEST_BYTES - Limits.MAX_KEY_BYTES);

  private final DatagramNetwork network;
  private final SentRequests sentRequests;
  private final DatagramSender sender;
  private final DatagramReceiver receiver;
  private final LongAdder retransmissionCount;
  private Ticket ticket;

  /** The socket of {@code network} must pass its datagrams to {@link #handleDatagram}. */
  public DatagramTransport(
      DatagramNetwork network, Ticket ticket, LongAdder retransmissionCount, long nowNanos) {
    this.network = network;
    this.ticket = ticket;
    this.retransmissionCount = retransmissionCount;
    ClientCodec codec = new ClientCodec();
    sentRequests = new SentRequests(this::retransmitLookup, nowNanos);
    sentRequests.window.setReceiveBufferBytes(network.getReceiveBufferBytes());
    sender = new DatagramSender(network, sentRequests, codec);
    receiver = new DatagramReceiver(sentRequests, codec);
  }

  public Ticket getTicket() {
    return ticket;
  }

  /** Requests in flight keep the keys of their own ticket. */
  public void setTicket(Ticket newTicket) {
    ticket = newTicket;
  }

  /** Queues {@code frame}, whose key must have at most {@link #MAX_KEY_BYTES}. */
  public void writeLookup(DatagramPath path, LookupFrame frame) {
    sender.queueLookup(path, new PendingLookup(frame));
    resolveIfUnknown(path);
  }

  /** Queues a ping, which is not repeated. */
  public void writePing(DatagramPath path) {
    sender.queuePing(path);
    resolveIfUnknown(path);
  }

  public boolean hasQueuedFrames() {
    return sender.hasQueuedFrames();
  }

  public void flushRequests(long nowNanos) {
    sender.flushRequests(ticket, nowNanos);
  }

  public void handleDatagram(byte[] bytes, int length, long nowNanos) {
    receiver.handleDatagram(bytes, length, nowNanos);
  }

  /** Returns whether the last reply was to a request that was sent after {@code nanos}. */
  public boolean hasReplyToRequestAfter(long nanos) {
    return sentRequests.lastAnsweredSendNanos - nanos > 0;
  }

  /** Returns the longest wait for a reply that the recent round trips explain. */
  public long getLossTimeoutNanos() {
    return sentRequests.getLossTimeoutNanos();
  }

  /** Returns whether a server has recently answered a request, but not an earlier one. */
  public boolean hasRecentLoss(long nowNanos) {
    return sentRequests.hasRecentLoss(nowNanos);
  }

  /** Returns whether a call waits for a lookup that is in flight on {@code path}. */
  public boolean hasNeededLookups(DatagramPath path) {
    return sentRequests.listWaitingLookups(path).stream()
        .anyMatch(lookup -> lookup.frame.isNeeded());
  }

  /** Ends the lookups that are queued or in flight on {@code path}, as unanswered. */
  public void endLookups(DatagramPath path, long nowNanos) {
    List<PendingLookup> lookups = new ArrayList<>(sentRequests.listWaitingLookups(path));
    for (DatagramPath.SendQueue queue : List.of(path.interactiveQueue, path.batchQueue)) {
      lookups.addAll(queue.lookups);
      queue.lookups.clear();
    }
    lookups.forEach(lookup -> path.endLookup(lookup, nowNanos));
  }

  /** Resolves the host names of {@code paths} in the background. They keep any older address. */
  public void resolveAddresses(List<DatagramPath> paths) {
    network.resolveAddresses(
        paths.stream().map(path -> path.address).toList(),
        (addresses, nowNanos) -> {
          for (int index = 0; index < paths.size(); index++) {
            applyAddress(paths.get(index), addresses.get(index), nowNanos);
          }
        });
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  public long getNanosToNextTimer(long nowNanos) {
    return sentRequests.getNanosToNextTimer(sender.hasQueuedFrames(), nowNanos);
  }

  public void expireTimers(long nowNanos) {
    sentRequests.expireTimers(nowNanos);
  }

  /** Stops accepting replies to the requests that no lookup has needed for {@code ageNanos}. */
  public void removeAbandonedRequests(long ageNanos, long nowNanos) {
    sentRequests.removeAbandonedRequests(ageNanos, nowNanos);
  }

  private void retransmitLookup(DatagramPath path, PendingLookup lookup) {
    retransmissionCount.increment();
    sender.queueLookup(path, lookup);
  }

  private void resolveIfUnknown(DatagramPath path) {
    if (path.socketAddress == null && !path.isResolving) {
      path.isResolving = true;
      resolveAddresses(List.of(path));
    }
  }

  private void applyAddress(DatagramPath path, InetSocketAddress address, long nowNanos) {
    path.isResolving = false;
    if (!address.isUnresolved()) {
      path.socketAddress = address;
      sender.scheduleQueue(path.interactiveQueue);
      sender.scheduleQueue(path.batchQueue);
    } else if (path.socketAddress == null) {
      path.listener.onUnknownHost(nowNanos);
    }
  }
}
