package io.flipstore.server.lookup.request;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;

/**
 * A fixed-size heap buffer that is never released. The class is final so that the compiler inlines
 * every accessor; a socket's buffers are wrapped several times, and each layer repeats its checks.
 */
final class ScratchBuffer extends UnpooledHeapByteBuf {
  ScratchBuffer(int capacity) {
    super(UnpooledByteBufAllocator.DEFAULT, capacity, capacity);
  }

  /** Zeroes the written bytes, so that no value outlasts its purge here. */
  void eraseContent() {
    Arrays.fill(array(), 0, writerIndex(), (byte) 0);
  }
}
