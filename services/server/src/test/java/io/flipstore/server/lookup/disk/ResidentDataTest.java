package io.flipstore.server.lookup.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.server.lookup.disk.ResidentData.Kind;
import io.flipstore.server.lookup.system.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@EnabledOnOs(OS.LINUX)
class ResidentDataTest {
  private static final int SIZE_BYTES = 1 << 16;

  /** The pages belong to the test's arena, so they stay mapped after the close. */
  @ParameterizedTest
  @EnumSource
  void closeOverwritesEveryByte(Kind kind) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pages = Libc.reservePages(SIZE_BYTES, arena);
      try (ResidentData data = new ResidentData(kind, SIZE_BYTES, (_, _) -> pages)) {
        MemorySegment.ofBuffer(data.getBlockBuffer(0, SIZE_BYTES)).fill((byte) 1);
        assertThat(pages.toArray(JAVA_BYTE)).containsOnly(1);
      }
      assertThat(pages.toArray(JAVA_BYTE)).containsOnly(0);
    }
  }
}
