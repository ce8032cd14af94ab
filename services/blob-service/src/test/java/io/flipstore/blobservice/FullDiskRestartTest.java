package io.flipstore.blobservice;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.objectstore.BlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskRestartTest {
  @TempDir private Path directory;

  /** On ext4 a new directory needs a block, so creating one fails on a full disk. */
  @Test
  void restartCreatesNoFileOrDirectory() throws IOException {
    try (TestBlobService service = new TestBlobService(directory, _ -> {});
        BlobStore store = openStore(service)) {
      store.put("record.json", new byte[1]);
    }
    Files.deleteIfExists(
        directory.resolve("buckets", "bucket", SyncingFileSystemProvider.TEMPORARY_DIRECTORY));
    List<Path> expectedPaths = listPaths();

    try (TestBlobService service = new TestBlobService(directory, _ -> {});
        BlobStore store = openStore(service)) {
      assertThat(listPaths()).containsExactlyInAnyOrderElementsOf(expectedPaths);

      store.delete("record.json");
      store.put("other.json", new byte[1]);
      assertThat(store.list("")).hasSize(1);
    }
  }

  private static BlobStore openStore(TestBlobService service) throws IOException {
    return BlobStore.open(TestBlobService.createSettings("", List.of(service.getEndpoint())));
  }

  private List<Path> listPaths() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }
}
