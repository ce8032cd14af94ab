package io.flipstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.FileHandle;
import io.flipstore.objectstore.BaseFiles;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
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
    assertThat(repeated.partition()).isEqualTo(first.partition());
    assertThat(runAttempt("other").differsFromStoredFile()).isTrue();
    assertThat(store.list("")).hasSize(1).isEqualTo(storedObjects);
  }

  private PartitionTask.Result runAttempt(String value) throws IOException {
    InternalRow record =
        new GenericInternalRow(new Object[] {0, 0L, new byte[] {1}, value.getBytes(UTF_8)});
    try (FileHandle file = FileHandle.createTemporary(directory)) {
      return new PartitionTask(new BuildTarget(null, "table", 1, 2), 1, BaseFiles.NONE)
          .producePartition(0, List.of(record).iterator(), file, store);
    }
  }
}
