package io.flipstore.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class SeededFuzzTest {
  private static final int CASE_COUNT = 20_000;
  private static final int METADATA_BYTES = 100;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Set<Boolean> outcomes = new HashSet<>();

  @Test
  void malformedPartitionIsReadOrRejectedWithTypedError() throws IOException {
    PartitionIndex index = PartitionFuzzTarget.INTACT.loadIndex();
    long[] metadataOffsets = {
      0,
      BlockLayout.BLOCK_BYTES - METADATA_BYTES / 4,
      index.getBlockBytes(),
      index.getBlockBytes() + index.getOutOfLineBytes(),
      index.getFileBytes() - Footer.BYTES
    };
    IntSupplier offsets =
        () ->
            (int) metadataOffsets[random.nextInt(metadataOffsets.length)]
                + random.nextInt(METADATA_BYTES);
    for (int count = 0; count < CASE_COUNT; count++) {
      outcomes.add(PartitionFuzzTarget.tryReadPatchedFile(generatePatches(offsets)));
    }
    assertThat(outcomes).containsOnly(true, false);
  }

  @Test
  void malformedManifestIsReadOrRejectedWithTypedError() throws IOException {
    for (int count = 0; count < CASE_COUNT; count++) {
      outcomes.add(ManifestFuzzTarget.tryReadPatchedFile(generatePatches(random::nextInt)));
    }
    assertThat(outcomes).containsOnly(true, false);
  }

  private byte[] generatePatches(IntSupplier offsets) {
    ByteBuffer patches =
        ByteBuffer.allocate(PartitionFuzzTarget.PATCH_BYTES * random.nextInt(1, 5));
    while (patches.hasRemaining()) {
      patches.putChar((char) offsets.getAsInt()).put((byte) random.nextInt());
    }
    return patches.array();
  }
}
