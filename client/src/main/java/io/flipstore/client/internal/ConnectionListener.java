package io.flipstore.client.internal;

import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.RoutingPush;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the events of all connections of one event loop, on that loop. */
interface ConnectionListener {
  /** Reports an answer; a null {@code value} means that the key is absent. */
  void onAnswer(Attempt attempt, byte @Nullable [] value, long nowNanos);

  /** Reports that the value must be requested in the lane for large values. */
  void onLargeValue(Attempt attempt, long nowNanos);

  void onError(Attempt attempt, ErrorReply error, long nowNanos);

  void onRouting(Endpoint endpoint, RoutingPush push, long nowNanos);

  /** Follows the events of one socket read. */
  void onReadComplete();

  void onClose(Endpoint endpoint, List<Attempt> unansweredAttempts);
}
