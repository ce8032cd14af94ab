package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.RoutingPush;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the events of all connections and datagrams of one event loop, on that loop. */
public interface ConnectionListener {
  /** Reports an answer; a null {@code value} means that the key is absent. */
  void onAnswer(LookupFrame frame, byte @Nullable [] value, long nowNanos);

  /** Reports that the value must be requested in the lane for large values. */
  void onLargeValue(LookupFrame frame, long nowNanos);

  /** Reports that the value does not fit in a datagram, and must be requested on a connection. */
  void onLongValue(LookupFrame frame, long nowNanos);

  /** Reports a lookup whose datagram will get no reply. */
  void onUnanswered(LookupFrame frame, long nowNanos);

  /** Reports what was thrown while a datagram was handled. */
  void onFailure(Throwable failure);

  /** Reports an answer that the transfer budget had no room for. */
  void onDroppedValue(LookupFrame frame, int valueBytes, long nowNanos);

  void onError(Endpoint endpoint, LookupFrame frame, ErrorReply error, long nowNanos);

  void onRouting(Endpoint endpoint, RoutingPush push, long nowNanos);

  /** Follows the events of one socket read. */
  void onReadComplete();

  void onClose(Endpoint endpoint, List<LookupFrame> unansweredFrames);
}
