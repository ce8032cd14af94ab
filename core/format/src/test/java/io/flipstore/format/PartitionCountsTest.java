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
    assertThat(PartitionCounts.chooseCount(mebibytes << 20)).isEqualTo(expectedCount);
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
    PartitionInfo partition = new PartitionInfo(4096, 1, (baseMebibytes << 20) / baseCount, 0);
    Manifest base =
        new Manifest(
            Manifest.FORMAT_VERSION,
            "table",
            new BuildId(1),
            1,
            Instant.EPOCH,
            "key",
            List.of("value"),
            Collections.nCopies(baseCount, partition));

    assertThat(PartitionCounts.inheritCount(mebibytes << 20, base)).isEqualTo(expectedCount);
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
