package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import org.junit.jupiter.api.Test;

class ReadSizerTest {
  private boolean isIdle;
  private final ExtendedHandle handle = new ReadSizer(() -> isIdle).newHandle();

  @Test
  void onlyTheStartOfEachBurstIsReadInSlices() {
    for (int byteCount = 0;
        byteCount < ReadSizer.MAX_SLICED_BYTES;
        byteCount += InputGate.SLICE_BYTES) {
      assertThat(handle.guess()).isEqualTo(InputGate.SLICE_BYTES);
      handle.lastBytesRead(InputGate.SLICE_BYTES);
    }
    assertThat(handle.guess()).isEqualTo(InputGate.MAX_READ_BYTES);

    isIdle = true;

    assertThat(handle.guess()).isEqualTo(InputGate.SLICE_BYTES);
  }
}
