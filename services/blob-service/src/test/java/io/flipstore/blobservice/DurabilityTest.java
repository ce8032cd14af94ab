package io.flipstore.blobservice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobUpload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurabilityTest {
  private static final List<String> ANCESTORS =
      List.of("buckets/bucket/a", "buckets/bucket", "buckets");

  private final List<String> events = new CopyOnWriteArrayList<>();
  @TempDir Path directory;

  @Test
  void syncsContentBeforeItIsVisibleAndNameBeforeReply() throws IOException {
    try (TestBlobService service = new TestBlobService(directory, this::recordSync);
        BlobStore store = openStore(service)) {
      events.clear();
      store.put("a/object", new byte[] {1, 2, 3});
      assertWriteSyncedAndDelete(store, 3);
      store.put("a/object", new byte[0]);
      assertWriteSyncedAndDelete(store, 0);
      store.putIfAbsent("a/object", new byte[] {1});
      assertWriteSyncedAndDelete(store, 1);
      try (BlobUpload upload = store.startUpload("a/object")) {
        upload.write(new byte[9_000_000]);
        upload.complete();
      }
      assertWriteSyncedAndDelete(store, 9_000_000);
    }
  }

  @Test
  void failedSyncFailsWriteAndLeavesNoObject() throws IOException {
    PathSyncer failingSyncer =
        path -> {
          if (Files.isRegularFile(path)) {
            throw new IOException("Input/output error");
          }
        };
    try (TestBlobService service = new TestBlobService(directory, failingSyncer);
        BlobStore store = openStore(service)) {
      assertThatThrownBy(() -> store.put("object", new byte[1])).isInstanceOf(IOException.class);
      assertThat(store.head("object")).isEmpty();
    }
  }

  @Test
  void restartKeepsObjectsAndDeletesTemporaryFiles() throws IOException {
    try (TestBlobService service = new TestBlobService(directory, PathSyncer.FSYNC);
        BlobStore store = openStore(service)) {
      store.put("a/object", new byte[] {7});
    }
    Path temporaryFile =
        Files.createFile(
            Files.createDirectories(
                    directory.resolve(
                        "buckets/bucket", SyncingFileSystemProvider.TEMPORARY_DIRECTORY))
                .resolve("partial"));
    try (TestBlobService service = new TestBlobService(directory, PathSyncer.FSYNC);
        BlobStore store = openStore(service)) {
      assertThat(store.get("a/object").orElseThrow()).containsExactly(7);
      assertThat(temporaryFile).doesNotExist();
    }
  }

  private void assertWriteSyncedAndDelete(BlobStore store, int sizeBytes) throws IOException {
    List<String> expected = new ArrayList<>(ANCESTORS);
    expected.addFirst(sizeBytes + " bytes, visible: false");
    assertThat(events).endsWith(expected.toArray(String[]::new));
    events.clear();
    store.delete("a/object");
    assertThat(events).containsExactly("buckets/bucket", "buckets");
    events.clear();
  }

  private void recordSync(Path path) throws IOException {
    events.add(
        Files.isDirectory(path)
            ? directory.toRealPath().relativize(path).toString()
            : Files.size(path)
                + " bytes, visible: "
                + Files.exists(directory.resolve("buckets/bucket/a/object")));
  }

  private static BlobStore openStore(TestBlobService service) throws IOException {
    return BlobStore.open(TestBlobService.createSettings("", List.of(service.getEndpoint())));
  }
}
