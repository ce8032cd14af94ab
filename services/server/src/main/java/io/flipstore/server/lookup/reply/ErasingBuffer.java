package io.flipstore.server.lookup.reply;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.WrappedByteBuf;

/**
 * Zeroes a pooled buffer at its last release, so that a purged value does not stay in the pool
 * until a later reply happens to overwrite it. The release of a slice bypasses it.
 */
public final class ErasingBuffer extends WrappedByteBuf {
  public ErasingBuffer(ByteBuf buffer) {
    super(buffer);
  }

  @Override
  public boolean release() {
    if (refCnt() == 1) {
      setZero(0, capacity());
    }
    return super.release();
  }
}
