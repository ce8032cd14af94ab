package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.coordinator.bucket.SnapshotStore.CommitId;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotStoreTest {
  private record Names(List<String> names) {}

  /** A forced restore lists 40 tables for each of 1,000 servers. */
  @Test
  void snapshotMayExceedTheLimitOfOtherRecords() throws IOException {
    Names names = new Names(Collections.nCopies(40_000, "t".repeat(35)));
    SnapshotStore<Names> snapshots =
        new SnapshotStore<>(new InMemoryBlobStore(), BucketLayout.SERVERS_PREFIX, Names.class);

    snapshots.writeSnapshot(new CommitId(1, 1), names);

    assertThat(snapshots.readSnapshot(_ -> {}).orElseThrow().value()).isEqualTo(names);
  }
}
