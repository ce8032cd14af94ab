package io.flipstore.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PartitionRoundTripTest {
  private static final int[] ALPHABET_SIZES = {1, 2, 10, 16, 17, 65, 128, 129, 256};
  private static final int[] KEY_LENGTHS = {2, 8, 16, 40, Limits.MAX_KEY_BYTES};
  private static final int[] VALUE_LENGTHS = {0, 1, 34, 500, 1024, 20_000};

  enum HashDistribution {
    UNIFORM,
    FEW_VALUES,
    ADJACENT_VALUES,
    RANGE_BOUNDS;

    long generateHash(SplittableRandom random, PartitionSpec spec) {
      long span = spec.getMaxHash() - spec.getMinHash();
      return spec.getMinHash()
          + switch (this) {
            case UNIFORM -> Long.remainderUnsigned(random.nextLong(), span);
            case FEW_VALUES -> Long.divideUnsigned(span, 9) * random.nextInt(1, 9);
            case ADJACENT_VALUES -> (span >>> 1) + random.nextInt(100);
            case RANGE_BOUNDS -> random.nextBoolean() ? 0 : span;
          };
    }
  }

  @Property(tries = 250)
  void findsExactlyTheWrittenRecordsInAtMostTwoReads(
      @ForAll long seed,
      @ForAll HashDistribution distribution,
      @ForAll @IntRange(max = 5000) int recordCount,
      @ForAll @IntRange(min = 1, max = Limits.MAX_PARTITION_COUNT) int partitionCount)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    PartitionSpec spec =
        new PartitionSpec(new BuildId(seed), 1, random.nextInt(partitionCount), partitionCount);
    FieldGenerator keys = new FieldGenerator(random, KEY_LENGTHS);
    FieldGenerator values = new FieldGenerator(random, VALUE_LENGTHS);
    Set<ByteBuffer> writtenKeys = new HashSet<>();
    List<HashedRecord> records = new ArrayList<>();
    for (int index = 0, totalBytes = 0; index < recordCount && totalBytes < 1 << 20; index++) {
      byte[] key = keys.generateField();
      byte[] value = values.generateField();
      totalBytes += key.length + value.length;
      if (writtenKeys.add(ByteBuffer.wrap(key))) {
        records.add(new HashedRecord(distribution.generateHash(random, spec), key, value));
      }
    }

    InMemoryPartition partition = InMemoryPartition.of(spec, records);
    PartitionReader reader = partition.openReader();

    assertThat(reader.getIndex().getRecordCount()).isEqualTo(records.size());
    for (HashedRecord record : records) {
      byte[] key = record.getKey();
      partition.readCount = 0;
      assertThat(reader.get(key, record.getHash())).isEqualTo(record.getValue());
      assertThat(partition.readCount)
          .isEqualTo(key.length + record.getValue().length > 1024 ? 2 : 1);

      byte[] similarKey = mutateKey(key, random);
      if (!writtenKeys.contains(ByteBuffer.wrap(similarKey))) {
        assertThat(reader.get(similarKey, record.getHash())).isNull();
        assertThat(reader.get(similarKey, HashDistribution.UNIFORM.generateHash(random, spec)))
            .isNull();
      }
    }
  }

  /** Returns a prefix of {@code key}, an extension, or a copy with one bit changed. */
  private static byte[] mutateKey(byte[] key, SplittableRandom random) {
    int length = Math.min(Math.max(key.length + random.nextInt(-1, 2), 0), Limits.MAX_KEY_BYTES);
    byte[] mutated = Arrays.copyOf(key, length);
    if (length == key.length && length > 0) {
      mutated[random.nextInt(length)] ^= 1;
    }
    return mutated;
  }

  private static final class FieldGenerator {
    private final SplittableRandom random;
    private final int alphabetSize;
    private final int maxLength;
    private final boolean isFixedLength;
    private final boolean hasOutliers;

    FieldGenerator(SplittableRandom random, int[] maxLengths) {
      this.random = random;
      alphabetSize = ALPHABET_SIZES[random.nextInt(ALPHABET_SIZES.length)];
      maxLength = maxLengths[random.nextInt(maxLengths.length)];
      isFixedLength = random.nextBoolean();
      hasOutliers = random.nextBoolean();
    }

    byte[] generateField() {
      int symbolCount = hasOutliers && random.nextInt(50) == 0 ? 256 : alphabetSize;
      byte[] field = new byte[isFixedLength ? maxLength : random.nextInt(maxLength + 1)];
      for (int index = 0; index < field.length; index++) {
        field[index] = (byte) (random.nextInt(symbolCount) * 3);
      }
      return field;
    }
  }
}
