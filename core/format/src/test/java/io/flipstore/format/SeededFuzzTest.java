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
    fuzzMetadata(PartitionFuzzTarget.FORMAT_1);
  }

  @Test
  void malformedPartitionOfFormatTwoIsReadOrRejectedWithTypedError() throws IOException {
    fuzzMetadata(PartitionFuzzTarget.FORMAT_2);
  }

  @Test
  void malformedDictionaryOrValueIsReadOrRejectedWithTypedError() throws IOException {
    PartitionIndex index = PartitionFuzzTarget.FORMAT_2.intact.loadIndex();
    int indexOffset = (int) (index.getBlockBytes() + index.getOutOfLineBytes());
    int dictionaryEnd = indexOffset + index.getEncoding().getSerializedBytes();
    IntSupplier offsets =
        () -> random.nextInt(random.nextBoolean() ? 0 : indexOffset, dictionaryEnd);
    for (int count = 0; count < CASE_COUNT / 2; count++) {
      outcomes.add(PartitionFuzzTarget.FORMAT_2.tryReadPatchedFile(generatePatches(offsets)));
    }
    assertThat(outcomes).containsOnly(true, false);
  }

  private void fuzzMetadata(PartitionFuzzTarget target) throws IOException {
    PartitionIndex index = target.intact.loadIndex();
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
      outcomes.add(target.tryReadPatchedFile(generatePatches(offsets)));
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
