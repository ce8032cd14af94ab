package io.flipstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.objectstore.BaseFiles;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.partitioner.PartitionPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionTaskTest {
  private final BlobStore store = new InMemoryBlobStore();
  @TempDir Path directory;

  @Test
  void laterAttemptNeverReplacesStoredFileAndReportsDifference() throws IOException {
    PartitionTask.Result first = runAttempt("first");
    List<BlobInfo> storedObjects = store.list("");
    PartitionTask.Result repeated = runAttempt("first");
    assertThat(repeated.differsFromStoredFile()).isFalse();
    assertThat(repeated.partitions().get(0).getInfo())
        .isEqualTo(first.partitions().get(0).getInfo());
    assertThat(runAttempt("other").differsFromStoredFile()).isTrue();
    assertThat(store.list("")).hasSize(1).isEqualTo(storedObjects);
  }

  private PartitionTask.Result runAttempt(String value) throws IOException {
    byte[] chunk = ("\5\0\0\2\0k" + value).getBytes(UTF_8); // A 5-byte value and a 1-byte key.
    return new PartitionTask(
            null,
            new PartitionPlan("table", 1, 2, 1, BaseFiles.NONE),
            1,
            6,
            new SharedList(null, "table", ""))
        .produceShard(0, List.of(chunk).iterator(), directory, store);
  }
}
