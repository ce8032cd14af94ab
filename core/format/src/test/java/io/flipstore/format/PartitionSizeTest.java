package io.flipstore.format;

import static io.flipstore.format.TestRecords.generateBytes;
import static io.flipstore.format.TestRecords.generateHex;
import static io.flipstore.format.TestRecords.generateRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PartitionSizeTest {
  @Test
  void incompressibleRecordsMeetTheSizeGoalsAndCostOneBlockRead() throws IOException {
    List<HashedRecord> records =
        generateRecords(
            100_000, random -> generateBytes(random, 16), random -> generateBytes(random, 34));
    InMemoryPartition partition = InMemoryPartition.of(records);
    PartitionReader reader = partition.openReader();
    partition.readCount = 0;
    partition.readBytes = 0;

    for (HashedRecord record : records) {
      assertArrayEquals(record.getValue(), reader.get(record.getKey()));
      assertThat(reader.get(record.getValue())).isNull();
    }

    assertThat(partition.readCount).isEqualTo(2 * records.size());
    assertThat(partition.readBytes).isEqualTo(2L * records.size() * 4096);
    assertThat(partition.bytes.length / (50.0 * records.size())).isLessThan(1.02);
    assertThat(reader.getIndex().getMemoryBytes() * 8.0 / records.size()).isLessThan(0.25);
  }

  @Test
  void variableLengthsMeetTheSizeGoal() throws IOException {
    assertThat(measureSizeRatio(random -> generateBytes(random, random.nextInt(10, 41))))
        .isLessThan(1.06);
  }

  @Test
  void packsHexDespiteRareBinaryFields() throws IOException {
    assertThat(
            measureSizeRatio(random ->
                random.nextInt(100) == 0 ? generateBytes(random, 32) : generateHex(random, 16)))
        .isLessThan(0.53);
  }

  @Test
  void packsUuids() throws IOException {
    assertThat(
            measureSizeRatio(random ->
                new UUID(random.nextLong(), random.nextLong()).toString().getBytes(UTF_8)))
        .isLessThan(0.55);
  }

  @Test
  void packsPaddedBase64() throws IOException {
    assertThat(measureSizeRatio(random -> Base64.getEncoder().encode(generateBytes(random, 32))))
        .isLessThan(0.8);
  }

  private static double measureSizeRatio(Function<SplittableRandom, byte[]> fields)
      throws IOException {
    PartitionInfo info = InMemoryPartition.of(generateRecords(20_000, fields, fields)).info;
    return (double) info.sizeBytes() / info.rawBytes();
  }
}
