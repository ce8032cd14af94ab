package io.flipstore.client.internal.datagram;

import io.flipstore.protocol.datagram.ClientCodec;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.security.MessageDigest;
import org.slf4j.LoggerFactory;

/**
 * Authenticates replies and matches their frames to lookups.
 *
 * <p>A frame is accepted only under the keys of the request whose counter it carries, and only for
 * the lookup at its index in that request. Counters are never reused, so a late, repeated or
 * replayed reply cannot answer another key.
 */
final class DatagramReceiver {
  private final SentRequests sentRequests;
  private final ClientCodec codec;
  private final ByteBuf frames = Unpooled.buffer(Datagrams.MAX_BYTES);

  DatagramReceiver(SentRequests sentRequests, ClientCodec codec) {
    this.sentRequests = sentRequests;
    this.codec = codec;
  }

  /** Drops whatever is not a reply or a hint for a pending request. */
  void handleDatagram(byte[] bytes, int length, long nowNanos) {
    boolean isReply = Datagrams.isReply(bytes, length);
    SentRequest request =
        isReply || Datagrams.isHint(bytes, length)
            ? sentRequests.findRequest(Datagrams.getCounter(bytes))
            : null;
    if (request == null) {
      return;
    }
    if (isReply) {
      int frameBytes = codec.openReply(request.keys, bytes, length, frames.array());
      if (frameBytes != ClientCodec.INVALID) {
        frames.setIndex(0, frameBytes);
        handleReply(request, length, nowNanos);
      }
    } else if (!request.hasHint
        && MessageDigest.isEqual(request.tag, Datagrams.copyTag(bytes, length))) {
      request.hasHint = true;
      request.path.listener.onHint(request.ticket, nowNanos);
    }
  }

  private void handleReply(SentRequest request, int datagramBytes, long nowNanos) {
    sentRequests.recordReply(request, nowNanos);
    request.path.listener.onReply(nowNanos);
    int previousCount = request.unansweredCount;
    try {
      for (int frameSize;
          (frameSize = Frames.getCompleteFrameSize(frames, Datagrams.MAX_BYTES)) != 0;
          frames.skipBytes(frameSize)) {
        handleFrame(request, frames.readerIndex(), nowNanos);
      }
    } catch (ProtocolException e) {
      LoggerFactory.getLogger(DatagramReceiver.class)
          .debug("Dropping the rest of a reply from {}", request.path.address, e);
    }
    if (request.unansweredCount < previousCount) {
      sentRequests.window.recordReply(datagramBytes, previousCount - request.unansweredCount);
    }
    if (request.unansweredCount == 0) {
      sentRequests.removeRequest(request);
    }
  }

  private void handleFrame(SentRequest request, int frameIndex, long nowNanos) {
    DatagramPath.Listener listener = request.path.listener;
    int index = Frames.getRequestId(frames, frameIndex) - 1;
    if (Frames.getType(frames, frameIndex) == FrameType.PENDING) {
      sentRequests.recordPending(request, nowNanos);
    } else if (index == Frames.CONNECTION_REQUEST_ID - 1) {
      listener.onSignalFrame(request.ticket, frames, frameIndex, nowNanos);
    } else if (index >= 0 && index < request.lookups.length) {
      PendingLookup lookup = request.lookups[index];
      if (lookup != null) {
        request.lookups[index] = null;
        request.unansweredCount--;
        if (!lookup.isEnded) {
          lookup.isEnded = true;
          listener.onReplyFrame(lookup.frame, frames, frameIndex, nowNanos);
        }
      }
    }
  }
}
