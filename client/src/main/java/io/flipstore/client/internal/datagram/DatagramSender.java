package io.flipstore.client.internal.datagram;

import io.flipstore.protocol.datagram.ClientCodec;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.datagram.MessageKeys;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs the queued lookups of each server into requests, and sends them while the {@link
 * CongestionWindow} has room. Servers take turns, and small lookups go before batches.
 */
final class DatagramSender {
  private final DatagramNetwork network;
  private final SentRequests sentRequests;
  private final ClientCodec codec;
  private final ArrayDeque<DatagramPath.SendQueue> interactiveTurns = new ArrayDeque<>();
  private final ArrayDeque<DatagramPath.SendQueue> batchTurns = new ArrayDeque<>();
  private final ByteBuf frames = Unpooled.buffer(2 * Datagrams.MAX_BYTES);
  private final byte[] datagram = new byte[Datagrams.MAX_BYTES];
  private final List<PendingLookup> packedLookups = new ArrayList<>();
  private boolean isFlushing;

  DatagramSender(DatagramNetwork network, SentRequests sentRequests, ClientCodec codec) {
    this.network = network;
    this.sentRequests = sentRequests;
    this.codec = codec;
  }

  void queueLookup(DatagramPath path, PendingLookup lookup) {
    DatagramPath.SendQueue queue =
        lookup.frame.getLane() == Lane.INTERACTIVE ? path.interactiveQueue : path.batchQueue;
    lookup.request = null;
    if (lookup.transmissionCount == 0) {
      queue.lookups.addLast(lookup);
    } else {
      queue.lookups.addFirst(lookup);
    }
    scheduleQueue(queue);
  }

  void queuePing(DatagramPath path) {
    path.interactiveQueue.hasPing = true;
    scheduleQueue(path.interactiveQueue);
  }

  /** Gives {@code queue} a turn if it has frames and its server's address is known. */
  void scheduleQueue(DatagramPath.SendQueue queue) {
    if (!queue.isScheduled
        && queue.path.socketAddress != null
        && (queue.hasPing || !queue.lookups.isEmpty())) {
      queue.isScheduled = true;
      (queue == queue.path.interactiveQueue ? interactiveTurns : batchTurns).add(queue);
    }
  }

  boolean hasQueuedFrames() {
    return !interactiveTurns.isEmpty() || !batchTurns.isEmpty();
  }

  void flushRequests(Ticket ticket, long nowNanos) {
    if (isFlushing || !hasQueuedFrames()) {
      return;
    }
    isFlushing = true;
    try {
      sentRequests.releaseOverdueBytes(nowNanos);
      for (DatagramPath.SendQueue queue; (queue = pollTurn()) != null; ) {
        sendRequest(queue, ticket, nowNanos);
        queue.isScheduled = false;
        scheduleQueue(queue);
      }
    } finally {
      isFlushing = false;
    }
  }

  private DatagramPath.@Nullable SendQueue pollTurn() {
    if (!interactiveTurns.isEmpty()) {
      return sentRequests.window.hasRoom(Lane.INTERACTIVE) ? interactiveTurns.poll() : null;
    }
    return sentRequests.window.hasRoom(Lane.BATCH) ? batchTurns.poll() : null;
  }

  private void sendRequest(DatagramPath.SendQueue queue, Ticket ticket, long nowNanos) {
    DatagramPath path = queue.path;
    packFrames(queue, nowNanos);
    if (!frames.isReadable()) {
      return;
    }
    MessageKeys keys = path.deriveKeys(ticket);
    int length = codec.sealRequest(ticket, keys, frames.array(), frames.writerIndex(), datagram);
    SentRequest request =
        new SentRequest(
            Datagrams.getCounter(datagram),
            path,
            ticket,
            keys,
            Datagrams.copyTag(datagram, length),
            packedLookups.toArray(new PendingLookup[packedLookups.size()]),
            nowNanos);
    for (int index = 0; index < packedLookups.size(); index++) {
      packedLookups.get(index).request = request;
      packedLookups.get(index).transmissionCount++;
    }
    packedLookups.clear();
    sentRequests.addRequest(request);
    path.listener.onSend(nowNanos);
    network.sendDatagram(Objects.requireNonNull(path.socketAddress), datagram, length);
  }

  /** Fills {@link #frames} and {@link #packedLookups}. Any lookup does the work of a ping. */
  private void packFrames(DatagramPath.SendQueue queue, long nowNanos) {
    frames.clear();
    for (PendingLookup lookup; (lookup = queue.lookups.poll()) != null; ) {
      if (lookup.isEnded || !lookup.frame.isNeeded()) {
        queue.path.endLookup(lookup, nowNanos);
        continue;
      }
      int frameIndex = frames.writerIndex();
      lookup.frame.writeFrame(frames, packedLookups.size() + 1);
      if (frames.writerIndex() > Datagrams.MAX_REQUEST_FRAME_BYTES) {
        frames.writerIndex(frameIndex);
        queue.lookups.addFirst(lookup);
        break;
      }
      packedLookups.add(lookup);
    }
    if (queue.hasPing && !frames.isReadable()) {
      Frames.writeHeader(frames, FrameType.PING, Frames.CONNECTION_REQUEST_ID, 0);
    }
    queue.hasPing = false;
  }
}
