package io.flipstore.client.internal.support;

import io.flipstore.protocol.wire.Lane;
import io.netty.buffer.ByteBuf;

/** A lookup as a transport sees it. The listener gets the same object back with its outcome. */
public interface LookupFrame {
  /** Returns whether it travels as a ping, so that a pong is its answer. */
  boolean isWarmUp();

  Lane getLane();

  /** Returns whether its answer would still be used. Otherwise it must not be written. */
  boolean isNeeded();

  /** Returns the time until its call times out. */
  long getRemainingNanos(long nowNanos);

  void writeFrame(ByteBuf out, int requestId);

  /** Receives the {@link io.flipstore.protocol.wire.AnswerDetails} ahead of their answer. */
  default void recordAnswerDetails(long details) {}
}
