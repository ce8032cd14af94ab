package io.flipstore.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionCountsTest {
  @ParameterizedTest
  @CsvSource({
    "0, 1",
    "48, 1",
    "49, 2",
    "2500, 64",
    "65536, 2048",
    "2097152, 2048",
    "2097153, 4096",
    "1000000000, 65536"
  })
  void countFollowsSize(long mebibytes, int expectedCount) {
    assertThat(PartitionCounts.chooseCount(mebibytes << 20, 1)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "2047, 1",
    "2048, 2",
    "20000, 16",
    "65535, 32",
    "65536, 64",
    "1000000, 64",
    "100000000, 128"
  })
  void smallTableIsSpreadByItsRows(long rowCount, int expectedCount) {
    assertThat(PartitionCounts.chooseCount(rowCount * 40, rowCount)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    // The counts that release 0.4.0 chose or inherited
    "1000000, 1, 1000000, 64",
    "10000000, 8, 10000000, 64",
    "10000000, 4, 10000000, 64",
    // A count that the user chose
    "1000000, 6, 1100000, 6",
    // A spread table that grows
    "20000, 16, 60000, 16",
    "20000, 16, 70000, 64"
  })
  void existingTableIsSpreadByItsNextBuild(
      long baseRowCount, int baseCount, long rowCount, int expectedCount) {
    Manifest base = createBase(baseRowCount * 40, baseRowCount, baseCount);

    assertThat(PartitionCounts.inheritCount(rowCount * 40, rowCount, base))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "380, 8, 400, 8",
    "380, 8, 768, 8",
    "380, 8, 769, 32",
    "200, 8, 97, 8",
    "200, 8, 96, 2",
    "2, 64, 3, 64",
    "2, 64, 4, 1"
  })
  void countIsInheritedUntilSizesAreOffByTwo(
      long baseMebibytes, int baseCount, long mebibytes, int expectedCount) {
    Manifest base = createBase(baseMebibytes << 20, baseCount, baseCount);

    assertThat(PartitionCounts.inheritCount(mebibytes << 20, baseCount, base))
        .isEqualTo(expectedCount);
  }

  private static Manifest createBase(long rawBytes, long rowCount, int partitionCount) {
    PartitionInfo partition =
        new PartitionInfo(4096, rowCount / partitionCount, rawBytes / partitionCount, 0);
    return new Manifest(
        Manifest.FORMAT_VERSION,
        "table",
        new BuildId(1),
        1,
        Instant.EPOCH,
        "key",
        List.of("value"),
        Collections.nCopies(partitionCount, partition));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 1000, 65535, 65536})
  void hashRangesAreContiguousAndMatchRouting(int count) {
    long nextHash = 0;
    for (int partition = 0; partition < count; partition++) {
      PartitionSpec spec = new PartitionSpec(new BuildId(0), 0, partition, count);
      assertThat(spec.getMinHash()).isEqualTo(nextHash);
      assertThat(KeyHasher.getPartition(spec.getMinHash(), count)).isEqualTo(partition);
      assertThat(KeyHasher.getPartition(spec.getMaxHash(), count)).isEqualTo(partition);
      assertThat(new PositionMapper(spec).getPosition(spec.getMaxHash()))
          .isGreaterThanOrEqualTo((1 << 30) - 1);
      nextHash = spec.getMaxHash() + 1;
    }
    assertThat(nextHash).isZero();
  }
}
