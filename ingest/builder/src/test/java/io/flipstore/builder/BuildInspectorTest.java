package io.flipstore.builder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.builder.BuildInspector.PartitionStatistics;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BuildInspectorTest {
  private final InMemoryBlobStore store = new InMemoryBlobStore();
  private Manifest manifest;
  private BuildInspector inspector;

  @BeforeEach
  void buildTable() throws IOException {
    manifest =
        new TableBuilder(store, BuildSettings.DEFAULTS.withPartitionCount(6), BuildProgress.NONE)
            .build("cookies", new ListSource(ListSource.generateRecords(60)));
    inspector = new BuildInspector(store, manifest);
  }

  @Test
  void intactBuildHasNoProblems() throws IOException {
    assertThat(inspector.verifyPartitions(BuildProgress.NONE)).isEmpty();
  }

  @Test
  void reportsEveryDamagedFile() throws IOException {
    byte[] damaged = readPartition(0);
    damaged[100] ^= 1;
    store.put(getKey(0), damaged);
    store.delete(getKey(1));
    store.put(getKey(2), Arrays.copyOf(readPartition(2), 4096));
    store.put(getKey(3), readPartition(4));

    assertThat(inspector.verifyPartitions(BuildProgress.NONE))
        .satisfiesExactly(
            problem -> assertThat(problem).contains(getKey(0), "checksum of block 0"),
            problem -> assertThat(problem).contains(getKey(1)),
            problem -> assertThat(problem).contains(getKey(2), "size is 4096, expected 8192"),
            problem -> assertThat(problem).contains(getKey(3), "partition is 4, expected 3"));
  }

  @Test
  void outageIsNotReportedAsDamage() {
    store.setAvailable(false);

    assertThatThrownBy(() -> inspector.verifyPartitions(BuildProgress.NONE))
        .hasMessageContaining("unavailable");
  }

  @Test
  void statisticsAddUpToTheManifest() throws IOException {
    List<PartitionStatistics> statistics = inspector.readStatistics();

    assertThat(statistics).map(PartitionStatistics::partition).containsExactly(0, 1, 2, 3, 4, 5);
    assertThat(statistics.stream().mapToLong(PartitionStatistics::recordCount).sum()).isEqualTo(60);
    assertThat(statistics.stream().mapToLong(PartitionStatistics::sizeBytes).sum())
        .isEqualTo(manifest.getSizeBytes());
  }

  private String getKey(int partition) {
    return BucketLayout.getPartitionKey(manifest.table(), manifest.buildId(), partition);
  }

  private byte[] readPartition(int partition) throws IOException {
    return store.get(getKey(partition), /* maxBytes= */ 1 << 30).orElseThrow();
  }
}
