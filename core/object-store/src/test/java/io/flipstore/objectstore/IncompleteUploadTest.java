package io.flipstore.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.FileHandle;
import io.flipstore.format.Sha256;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a restart, MinIO lists an incomplete multipart upload only for its exact key. */
class IncompleteUploadTest {
  private static final String TABLE = "table";
  private static final BuildId BUILD_ID = new BuildId(1);
  private static final String KEY = BucketLayout.getPartitionKey(TABLE, BUILD_ID, 7);

  @TempDir Path directory;
  private final Set<String> uploadKeys = new HashSet<>();
  private final BlobStore store =
      new InMemoryBlobStore() {
        @Override
        public boolean putFileIfAbsent(String key, FileHandle file, Sha256 sha256)
            throws IOException {
          uploadKeys.add(key);
          throw new IOException("The builder was killed");
        }

        @Override
        public void abortUploads(String keyPrefix) {
          uploadKeys.remove(keyPrefix);
        }
      };
  private final BuildRepository repository = new BuildRepository(store);

  @Test
  void deletionAbortsUploadThatOnlyItsExactKeyLists() throws IOException {
    startUpload(S3BlobStore.MAX_SINGLE_PUT_BYTES + 1);
    assertThat(uploadKeys).containsExactly(KEY);

    repository.deleteBuild(TABLE, BUILD_ID);

    assertThat(uploadKeys).isEmpty();
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void singleRequestUploadNeedsNoMarker() throws IOException {
    startUpload(S3BlobStore.MAX_SINGLE_PUT_BYTES);

    assertThat(store.list("")).isEmpty();
  }

  private void startUpload(long sizeBytes) throws IOException {
    Path file = Files.createFile(directory.resolve("partition"));
    try (RandomAccessFile sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
      sparseFile.setLength(sizeBytes);
    }
    try (FileHandle handle = FileHandle.open(file)) {
      assertThatThrownBy(() -> repository.createFile(KEY, handle, Sha256.hashBytes(new byte[0])))
          .hasMessage("The builder was killed");
    }
  }
}
