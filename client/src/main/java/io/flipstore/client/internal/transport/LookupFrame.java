package io.flipstore.client.internal.transport;

import io.netty.buffer.ByteBuf;

/** A lookup as a connection sees it. The listener gets the same object back with its outcome. */
public interface LookupFrame {
  /** Returns whether it travels as a ping, so that a pong is its answer. */
  boolean isWarmUp();

  void writeFrame(ByteBuf out, int requestId);
}
