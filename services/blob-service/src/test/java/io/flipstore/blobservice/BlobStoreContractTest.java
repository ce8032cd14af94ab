package io.flipstore.blobservice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.flipstore.format.FileHandle;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobDownload;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobListing;
import io.flipstore.objectstore.BlobNotFoundException;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BlobUpload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests the S3 client against two blob services, or against the S3 server named by the system
 * property {@code flipstore.test.s3.endpoint}.
 */
class BlobStoreContractTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int MULTIPART_BYTES = 16 * 1024 * 1024;
  private static final List<TestBlobService> services = new ArrayList<>();
  private static BlobStoreSettings settings;
  private static BlobStore store;
  @TempDir static Path directory;

  @BeforeAll
  static void startServices() throws IOException {
    String endpoint = System.getProperty("flipstore.test.s3.endpoint");
    if (endpoint == null) {
      services.add(new TestBlobService(directory.resolve("first"), _ -> {}));
      services.add(new TestBlobService(directory.resolve("second"), _ -> {}));
    }
    settings =
        TestBlobService.createSettings(
            "test/" + UUID.randomUUID(),
            endpoint == null
                ? services.stream().map(TestBlobService::getEndpoint).toList()
                : List.of(endpoint));
    store = BlobStore.open(settings);
  }

  @AfterAll
  static void stopServices() throws IOException {
    store.close();
    for (TestBlobService service : services) {
      service.close();
    }
  }

  @Test
  void storesReplacesAndDeletesObjectWithReservedCharactersInKey() throws IOException {
    String key = "names/day=1/a b+c%20&é?.csv";
    store.put(key, new byte[] {1});
    String firstTag = store.head(key).orElseThrow().entityTag();
    store.put(key, new byte[] {2});
    assertThat(store.get(key).orElseThrow()).containsExactly(2);
    assertThat(store.head(key).orElseThrow().entityTag()).isNotEqualTo(firstTag);
    assertThat(store.list("names/")).extracting(BlobInfo::key).containsExactly(key);

    store.delete(key);
    store.delete(key);
    assertThat(store.get(key)).isEmpty();
    assertThat(store.head(key)).isEmpty();
    assertThatThrownBy(() -> readRange(key, 0, 1)).isInstanceOf(BlobNotFoundException.class);
  }

  @Test
  void clampsRangesToObject() throws IOException {
    store.put("range", new byte[] {0, 1, 2, 3});
    store.put("empty", new byte[0]);
    assertThat(readRange("range", 1, 2)).containsExactly(1, 2);
    assertThat(readRange("range", 2, 100)).containsExactly(2, 3);
    assertThat(readRange("range", 3, Long.MAX_VALUE)).containsExactly(3);
    assertThat(readRange("range", 4, Long.MAX_VALUE)).isEmpty();
    assertThat(readRange("range", 1, 0)).isEmpty();
    assertThat(readRange("empty", 0, Long.MAX_VALUE)).isEmpty();
  }

  @Test
  void uploadIsInvisibleUntilComplete() throws IOException {
    for (int size : new int[] {0, 100_000, MULTIPART_BYTES, MULTIPART_BYTES + 1}) {
      byte[] content = createContent(size);
      try (BlobUpload upload = store.startUpload("upload-" + size + "/file")) {
        upload.write(content);
        assertThat(store.list("upload-" + size + "/")).isEmpty();
        upload.complete();
      }
      assertThat(readRange("upload-" + size + "/file", 0, Long.MAX_VALUE)).isEqualTo(content);
      assertThat(store.getStoredSha256("upload-" + size + "/file"))
          .isIn(Optional.empty(), Optional.of(Sha256.hashBytes(content)));
    }
  }

  @Test
  void uploadsFile() throws IOException {
    byte[] content = createContent(1_000_003);
    store.putFile("file", Files.write(directory.resolve("file"), content));
    assertThat(store.get("file").orElseThrow()).isEqualTo(content);
  }

  @Test
  void refusesUploadWithAnotherChecksumAndReportsTheVerifiedOne() throws IOException {
    Path file = Files.write(directory.resolve("checked"), createContent(300_000));
    Sha256 otherSha256 = Sha256.hashBytes(new byte[1]);

    assertThatThrownBy(() -> store.putFile("checked", file, otherSha256))
        .hasMessageContaining("400");
    try (FileHandle handle = FileHandle.open(file)) {
      assertThatThrownBy(() -> store.putFileIfAbsent("checked", handle, otherSha256))
          .hasMessageContaining("400");
    }
    assertThat(store.head("checked")).isEmpty();

    store.putFile("checked", file);
    assertThat(store.getStoredSha256("checked")).contains(Sha256.hashFile(file));
    assertThat(store.listNoncurrentVersions("checked")).isEmpty();
  }

  @Test
  void reportsActualChecksumOfFileThatWasModifiedOnDisk() throws IOException {
    assumeFalse(services.isEmpty());
    store.put("modified", new byte[] {1});

    try (Stream<Path> files = Files.walk(directory)) {
      Path file = files.filter(path -> path.endsWith("modified")).findFirst().orElseThrow();
      Instant uploadTime = Files.getLastModifiedTime(file).toInstant();
      Files.setLastModifiedTime(
          Files.write(file, new byte[] {2}), FileTime.from(uploadTime.plusMillis(10)));
    }

    assertThat(store.getStoredSha256("modified")).contains(Sha256.hashBytes(new byte[] {2}));
  }

  @Test
  void abortsOnlyUploadsUnderPrefix() throws IOException {
    try (BlobUpload abandoned = store.startUpload("abandoned/file");
        BlobUpload running = store.startUpload("running/file")) {
      abandoned.write(createContent(MULTIPART_BYTES));
      running.write(createContent(MULTIPART_BYTES));
      // MinIO lists incomplete uploads only for a whole key, and expires the others itself.
      store.abortUploads(services.isEmpty() ? "abandoned/file" : "abandoned/");
      running.complete();
      assertThatThrownBy(abandoned::complete).isInstanceOf(IOException.class);
    }
    assertThat(store.head("abandoned/file")).isEmpty();
  }

  @Test
  void exactlyOneConditionalWriterSucceeds() throws Exception {
    List<Boolean> results =
        runConcurrently(
            IntStream.range(0, 16)
                .<Callable<Boolean>>mapToObj(
                    index -> () -> store.putIfAbsent("race", new byte[] {(byte) index}))
                .toList());
    assertThat(results).containsOnlyOnce(true);
    assertThat(store.get("race").orElseThrow()).containsExactly(results.indexOf(true));
  }

  @Test
  void listsFilesWithoutThoseOfSubdirectories() throws IOException {
    for (String key : List.of("files/a", "files/b/c", "files/d")) {
      store.put(key, new byte[1]);
    }
    assertThat(store.listFiles("files/"))
        .extracting(BlobInfo::key)
        .containsExactly("files/a", "files/d");
  }

  @Test
  void deletesBatchFromEveryEndpoint() throws IOException {
    List<String> keys = IntStream.range(0, 20).mapToObj("batch/%02d & <a>"::formatted).toList();
    for (String key : keys.subList(0, 19)) {
      store.put(key, new byte[1]);
    }

    store.deleteAll(keys.subList(1, 20));

    assertThat(store.list("batch/")).extracting(BlobInfo::key).containsExactly(keys.getFirst());
  }

  @Test
  void listsPastFirstPageOfEveryEndpoint() throws Exception {
    List<String> keys = IntStream.range(0, 2_300).mapToObj("paging/%04d/part"::formatted).toList();
    runConcurrently(
        keys.stream()
            .<Callable<Boolean>>map(key -> () -> store.putIfAbsent(key, new byte[0]))
            .toList());
    assertThat(store.list("paging/")).extracting(BlobInfo::key).isEqualTo(keys);
    assertThat(store.listDirectories("paging/"))
        .hasSameSizeAs(keys)
        .startsWith("0000")
        .endsWith("2299");
    BlobListing firstEntries = store.listFirstEntries("paging/", 1_000);
    assertThat(firstEntries.directoryKeys())
        .hasSize(1_000 * settings.endpoints().size())
        .contains("paging/0000/");
    assertThat(firstEntries.isTruncated()).isTrue();
    assertThat(store.listFirstEntries("paging/", 3_000).isTruncated()).isFalse();
    for (String endpoint : settings.endpoints()) {
      try (BlobStore shard =
          BlobStore.open(TestBlobService.createSettings(settings.prefix(), List.of(endpoint)))) {
        assertThat(shard.list("paging/")).hasSizeGreaterThan(1_000);
      }
    }
  }

  @Test
  void wrongSecretAndMissingBucketAreErrorsAndNotAbsentObjects() throws IOException {
    BlobStoreSettings wrongSecret =
        new BlobStoreSettings(
            "bucket", "", "us-east-1", settings.endpoints(), "access", "wrong-secret", null);
    for (BlobStoreSettings invalid : List.of(wrongSecret, settings.withBucketRoot("missing"))) {
      try (BlobStore invalidStore = BlobStore.open(invalid)) {
        assertThatThrownBy(() -> invalidStore.get("key"))
            .isInstanceOf(IOException.class)
            .isNotInstanceOf(BlobNotFoundException.class)
            .hasMessageNotContaining(invalid.secretKey());
        assertThatThrownBy(() -> invalidStore.list(""))
            .isInstanceOf(IOException.class)
            .isNotInstanceOf(BlobNotFoundException.class);
      }
    }
  }

  private static List<Boolean> runConcurrently(List<Callable<Boolean>> tasks) throws Exception {
    List<Boolean> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(16)) {
      for (Future<Boolean> result : executor.invokeAll(tasks)) {
        results.add(result.get());
      }
    }
    return results;
  }

  private static byte[] readRange(String key, long offset, long length) throws IOException {
    try (BlobDownload download = store.openRange(key, offset, length, TIMEOUT)) {
      return download.readAllBytes();
    }
  }

  private static byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    return content;
  }
}
