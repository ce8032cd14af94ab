package io.flipstore.server.lookup.request;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;

/**
 * A fixed-size heap buffer that is never released. The class is final so that the compiler inlines
 * every accessor; a socket's buffers are wrapped several times, and each layer repeats its checks.
 */
final class ScratchBuffer extends UnpooledHeapByteBuf {
  ScratchBuffer(int capacity) {
    super(UnpooledByteBufAllocator.DEFAULT, capacity, capacity);
  }
}
