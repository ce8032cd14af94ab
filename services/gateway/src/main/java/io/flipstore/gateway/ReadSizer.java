package io.flipstore.gateway;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;

/**
 * Reads the start of a plaintext pipeline one slice per cycle of the event loop. Its first lookups
 * are then at the servers, and their replies at the caller, while the rest is decoded. Longer input
 * gets full reads, whose lookups share more datagrams. Confined to the connection's event loop. See
 * journal/gateway.md.
 */
final class ReadSizer extends DefaultMaxMessagesRecvByteBufAllocator {
  static final int MAX_SLICED_BYTES = 16 << 10;

  private final BooleanSupplier isConnectionIdle;

  /** The input since the connection was last idle. */
  private long burstBytes;

  ReadSizer(BooleanSupplier isConnectionIdle) {
    super(/* maxMessagesPerRead= */ 1);
    this.isConnectionIdle = isConnectionIdle;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        if (isConnectionIdle.getAsBoolean()) {
          burstBytes = 0;
        }
        return burstBytes < MAX_SLICED_BYTES ? InputGate.SLICE_BYTES : InputGate.MAX_READ_BYTES;
      }

      @Override
      public void lastBytesRead(int byteCount) {
        burstBytes += byteCount;
        super.lastBytesRead(byteCount);
      }
    };
  }
}
