package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobDownload;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildCheckerTest {
  private static final BuildId BUILD_ID = new BuildId(1);

  private BlobStore store = new InMemoryBlobStore();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rejectsCorruptPartitionOfTheExpectedSize(boolean reportsChecksums) throws IOException {
    store =
        new InMemoryBlobStore() {
          @Override
          public Optional<Sha256> getStoredSha256(String key) throws IOException {
            return super.getStoredSha256(key).filter(_ -> reportsChecksums);
          }
        };
    writeBuild("a", 1);
    new BuildChecker(store).checkBuild("a", BUILD_ID);

    store.put(BucketLayout.getPartitionKey("a", BUILD_ID, 0), new byte[4096]);

    assertRejected("a", "00000.partition: SHA-256");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void rejectsOtherContentUnderTheIdOfDeletedBuild(String table) throws IOException {
    writeBuild("a", 1);
    new BuildChecker(store).checkBuild("a", BUILD_ID);
    new BuildRepository(store).deleteBuild("a", BUILD_ID);

    writeBuild(table, 2);

    assertRejected(table, "already used");
  }

  @Test
  void readsNoFileThatItsBuilderVerified() throws IOException {
    store =
        new InMemoryBlobStore() {
          @Override
          public Optional<Sha256> getStoredSha256(String key) {
            return Optional.empty();
          }

          @Override
          public BlobDownload openRange(String key, long offset, long length, Duration timeout) {
            throw new AssertionError("Read " + key);
          }
        };
    writeBuild("a", 1);

    assertThat(new BuildChecker(store).checkBuild("a", BUILD_ID).buildId()).isEqualTo(BUILD_ID);
  }

  @Test
  void checksTheTablesOfOnePublishConcurrently() {
    Map<String, BuildId> builds =
        IntStream.range(0, 20)
            .boxed()
            .collect(Collectors.toMap(index -> "table" + index, index -> new BuildId(index)));
    CountDownLatch unstartedCount = new CountDownLatch(builds.size());
    store =
        new InMemoryBlobStore() {
          @Override
          public Optional<byte[]> get(String key, int maxBytes) {
            unstartedCount.countDown();
            await().until(() -> unstartedCount.getCount() == 0);
            return Optional.empty();
          }
        };

    assertThatThrownBy(() -> new BuildChecker(store).checkBuilds(builds))
        .hasMessageContaining("no finished build");
  }

  @Test
  void rejectsStoreThatIgnoresIfNoneMatch() throws IOException {
    store =
        new InMemoryBlobStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) throws IOException {
            put(key, content);
            return true;
          }
        };
    writeBuild("a", 1);

    assertRejected("a", "ignores If-None-Match");
  }

  private void assertRejected(String table, String message) {
    assertThatThrownBy(() -> new BuildChecker(store).checkBuild(table, BUILD_ID))
        .isInstanceOfSatisfying(
            AdminException.class,
            error -> assertThat(error.getCode()).isEqualTo(AdminException.Code.REJECTED))
        .hasMessageContaining(message);
  }

  private void writeBuild(String table, int firstByte) throws IOException {
    byte[] content = new byte[4096];
    content[0] = (byte) firstByte;
    store.put(BucketLayout.getPartitionKey(table, BUILD_ID, 0), content);
    PartitionInfo info =
        new PartitionInfo(content.length, 1, 1, 0, Sha256.hashBytes(content), 0L, 0);
    new BuildRepository(store)
        .writeManifest(
            new Manifest(
                Manifest.FORMAT_VERSION,
                table,
                BUILD_ID,
                0,
                Instant.EPOCH,
                "key",
                List.of("value"),
                List.of(info)));
  }
}
