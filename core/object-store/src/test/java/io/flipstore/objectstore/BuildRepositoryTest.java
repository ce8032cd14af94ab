package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BuildRepositoryTest {
  private static final BuildId BUILD_ID = new BuildId(-2);
  static final Manifest MANIFEST =
      new Manifest(
          Manifest.FORMAT_VERSION,
          "table",
          BUILD_ID,
          3,
          Instant.EPOCH,
          "key",
          List.of("value"),
          List.of(new PartitionInfo(4096, 0, 0, 0)));

  /** As releases 0.1.0 and 0.2.0 write it. */
  private static final String RELEASED_RECORD =
      """
      {
        "format_version" : 1,
        "table" : "table",
        "version" : 1,
        "build_id" : "fffffffffffffffe",
        "publish_time" : "1970-01-01T00:00:00Z",
        "attributes" : {
          "name" : "value"
        }
      }\
      """;

  private final BlobStore store = new InMemoryBlobStore();
  private final BuildRepository repository = new BuildRepository(store);

  @Test
  void buildIsInProgressUntilItsManifestIsWrittenOrItsMarkerExpires() throws IOException {
    repository.runBuild(
        "table",
        BUILD_ID,
        true,
        () -> {
          StoredBuild build = repository.listBuilds("table").get(0);
          assertThat(build.isInProgress(Instant.now())).isTrue();
          assertThat(build.isInProgress(build.lastModified().plus(BuildMarker.EXPIRY))).isFalse();
          assertThat(repository.readManifest("table", BUILD_ID)).isEmpty();
          return MANIFEST;
        });
    assertThat(repository.listBuilds("table").get(0).isInProgress(Instant.now())).isFalse();
    assertThatThrownBy(() -> repository.runBuild("table", BUILD_ID, true, () -> MANIFEST))
        .hasMessageContaining("already has a build");
    assertThat(repository.readManifest("table", BUILD_ID)).contains(MANIFEST);
  }

  @Test
  void failedBuildDeletesOnlyItsOwnObjects() throws IOException {
    repository.writeManifest(MANIFEST);
    BuildId failedId = new BuildId(1);
    assertThatThrownBy(() ->
            repository.runBuild(
                "table",
                failedId,
                true,
                () -> {
                  store.put(BucketLayout.getPartitionKey("table", failedId, 0), new byte[1]);
                  throw new IOException("Disk full");
                }))
        .hasMessage("Disk full");
    assertThat(store.list(""))
        .extracting(BlobInfo::key)
        .containsExactly("tables/table/builds/fffffffffffffffe/manifest.json");
  }

  @Test
  void failedManifestUploadKeepsThePartitionFiles() throws IOException {
    BlobStore failingStore =
        new InMemoryBlobStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) throws IOException {
            if (key.endsWith("manifest.json")) {
              throw new IOException("Status 503");
            }
            return super.putIfAbsent(key, content);
          }
        };
    String key = BucketLayout.getPartitionKey("table", BUILD_ID, 0);

    assertThatThrownBy(() ->
            new BuildRepository(failingStore)
                .runBuild(
                    "table",
                    BUILD_ID,
                    true,
                    () -> {
                      failingStore.put(key, new byte[1]);
                      return MANIFEST;
                    }))
        .hasMessage("Status 503");

    assertThat(failingStore.head(key)).isPresent();
  }

  @Test
  void boundBuildIdIsRefusedForEveryTableAfterItsBuildIsDeleted() throws IOException {
    repository.runBuild("table", BUILD_ID, true, () -> MANIFEST);
    assertThat(repository.bindBuildId(MANIFEST)).isTrue();
    repository.deleteBuild("table", BUILD_ID);

    for (String table : List.of("table", "other")) {
      assertThatThrownBy(() -> repository.runBuild(table, BUILD_ID, true, () -> MANIFEST))
          .hasMessageContaining("already used");
    }
  }

  @Test
  void idempotencyKeySkipsInterruptedBuildAndFindsFinishedOne() throws IOException {
    BuildId interrupted = repository.deriveBuildId("table", "run");
    store.put(BucketLayout.getMarkerKey("table", interrupted), new byte[1]);
    BuildId finished = repository.deriveBuildId("table", "run");
    store.put(BucketLayout.getManifestKey("table", finished), new byte[1]);
    repository.deleteBuild("table", interrupted);

    assertThat(repository.deriveBuildId("table", "run")).isEqualTo(finished);
    assertThat(
            List.of(
                interrupted,
                finished,
                repository.deriveBuildId("table", "other"),
                repository.deriveBuildId("other", "run")))
        .doesNotHaveDuplicates();
  }

  @Test
  void onlyOneBuilderHoldsTheMarker() throws IOException {
    BuildMarker marker = new BuildMarker(store, "marker", Duration.ofHours(1));
    try (marker) {
      assertThatThrownBy(() -> new BuildMarker(store, "marker", Duration.ofHours(1)))
          .hasMessageContaining("Another builder");
    }
  }

  @Test
  void markerIsRefreshedUntilClosed() throws IOException {
    BuildMarker marker = new BuildMarker(store, "marker", Duration.ofMillis(5));
    try (marker) {
      store.delete("marker");
      await().until(() -> store.head("marker").isPresent());
    }
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void versionKeepsItsFirstPublishRecord() throws IOException {
    PublishRecord first = createRecord(10, BUILD_ID);
    assertThat(repository.createPublishRecord(first)).isEqualTo(first);
    assertThat(repository.createPublishRecord(createRecord(10, new BuildId(1)))).isEqualTo(first);
    repository.createPublishRecord(createRecord(9, BUILD_ID));
    assertThat(repository.listVersions("table")).containsExactly(9L, 10L);
    assertThat(repository.listTables()).containsExactly("table");
  }

  @Test
  void distinguishesMisplacedCorruptTooOldAndTooNewRecords() throws IOException {
    String json = RELEASED_RECORD;
    Map<String, String> messagesByContent =
        Map.of(
            json,
            "has the content of",
            json.substring(0, 40),
            "is corrupt",
            "",
            "is corrupt",
            "{\"format_version\":0}",
            "too old",
            "{\"format_version\":2}",
            "too new");
    for (Map.Entry<String, String> entry : messagesByContent.entrySet()) {
      store.put(BucketLayout.getPublishRecordKey("table", 2), entry.getKey().getBytes(UTF_8));
      assertThatThrownBy(() -> repository.readPublishRecord("table", 2))
          .hasMessageContainingAll("versions/2.json", entry.getValue());
    }
  }

  @Test
  void readsPublishRecordWithoutChecksum() throws IOException {
    store.put(BucketLayout.getPublishRecordKey("table", 1), RELEASED_RECORD.getBytes(UTF_8));

    assertThat(repository.readPublishRecord("table", 1)).contains(createRecord(1, BUILD_ID));
  }

  @Test
  void detectsEveryFlippedBitAndTruncationOfRecord() throws IOException {
    String key = BucketLayout.getPublishRecordKey("table", 1);
    repository.createPublishRecord(createRecord(1, BUILD_ID));
    byte[] intact = store.get(key).orElseThrow();

    for (int bit = 0; bit < intact.length * Byte.SIZE; bit++) {
      byte[] flipped = intact.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, bit / Byte.SIZE))) {
        store.put(key, damaged);
        assertThatThrownBy(() -> repository.readPublishRecord("table", 1))
            .isInstanceOf(UnreadableRecordException.class)
            .hasMessageContaining(key + " is corrupt");
      }
    }
  }

  private static PublishRecord createRecord(long version, BuildId buildId) {
    return new PublishRecord("table", version, buildId, Instant.EPOCH, Map.of("name", "value"));
  }
}
