package io.flipstore.input.file;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.input.InputException;
import io.flipstore.objectstore.BlobAccessDeniedException;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobListing;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case lists the same names in a local directory and in a bucket. */
class InputListerTest {
  @TempDir Path directory;
  private BlobStore store = new InMemoryBlobStore();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_temporary/0/part-1",
        ".spark-staging-7/part-1",
        "__magic_job-1/x",
        ".hive-staging_1/x"
      })
  void refusesAnyPartOfUncommittedOutput(String temporaryFile) throws IOException {
    createFiles("job/day=1/part-0", "job/notes/a.csv", "job/" + temporaryFile);
    for (String input : List.of("job", "job/day=1", "job/day=1/part-0", "")) {
      assertListingFails(input, "failed or is still running");
    }
    assertFileCount("job/notes", 1);
    createFiles("job/_SUCCESS");
    assertFileCount("job", 2);
    assertFileCount("job/day=1", 1);
  }

  @Test
  void refusesDataNewerThanSuccessMarkerOfEarlierJob() throws IOException {
    createFiles("_SUCCESS", "day=2/part-0", "_temporary/0/part-1");
    Files.setLastModifiedTime(directory.resolve("_SUCCESS"), FileTime.fromMillis(0));
    assertRefused(directory, "failed or is still running");
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, Delta Lake",
    ".hoodie/hoodie.properties, Hudi",
    "metadata/00001-ab.metadata.json, Iceberg",
    "metadata/v2.metadata.json, Iceberg",
    "snapshot/snapshot-3, Paimon",
    "delete_delta_0000002_0000002_0000/bucket_0, Hive",
    "_spark_metadata/0, streaming"
  })
  void refusesAnyPartOfTableFormat(String markerFile, String formatName) throws IOException {
    createFiles("table/data/day=1/a.parquet", "table/" + markerFile, "other/a.parquet");
    createFiles("table/schema/schema-0");
    for (String input : List.of("", "table", "table/data/", "table/data/day=1/a.parquet")) {
      assertListingFails(input, formatName);
    }
    assertFileCount("other", 1);
    assertRefused(
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("table/data")),
        formatName);
  }

  @Test
  void acceptsOrdinaryDirectoriesWithMarkerNames() throws IOException {
    createFiles("metadata/a.json", "snapshot/a.csv", "data/a.csv");
    assertFileCount("", 3);
    assertFileCount("data", 1);
  }

  @Test
  void snapshotFileWithoutSchemaIsNoPaimonTable() throws IOException {
    createFiles(
        "snapshot/snapshot-000000000000", "snapshot/snapshot-20270108", "exports/users.csv");
    assertFileCount("exports/users.csv", 1);
    assertFileCount("snapshot", 2);
  }

  @Test
  void listingIsBoundedAndFindsMarkersAmongManyUnrelatedObjects() throws IOException {
    AtomicInteger listedCount = new AtomicInteger();
    BlobStore objects = new InMemoryBlobStore();
    store =
        new InMemoryBlobStore() {
          @Override
          public List<BlobInfo> list(String keyPrefix) throws IOException {
            listedCount.addAndGet(objects.list(keyPrefix).size());
            return objects.list(keyPrefix);
          }

          @Override
          public BlobListing listFirstEntries(String keyPrefix, int maxCount) throws IOException {
            BlobListing listing = objects.listFirstEntries(keyPrefix, maxCount);
            listedCount.addAndGet(listing.files().size() + listing.directoryKeys().size());
            return listing;
          }
        };
    for (int index = 0; index < 20_000; index++) {
      for (String prefix : List.of("a/", "a/metadata/", "a/snapshot/", "a/schema/")) {
        objects.put(prefix + index, new byte[1]);
      }
    }
    objects.put("a/users_0.csv", new byte[1]);
    objects.put("a/day=1/users.csv", new byte[1]);
    List<String> inputs = List.of("s3://bucket/a/users_", "s3://bucket/a/day=1/");

    for (String input : inputs) {
      listedCount.set(0);
      assertThat(new InputLister(List.of(input), bucket -> store).listFiles()).hasSize(1);
      assertThat(listedCount).hasValueLessThan(15_000);
    }
    for (String marker : List.of("_temporary/0", "_delta_log/0", "metadata/v7.metadata.json")) {
      objects.put("a/" + marker, new byte[1]);
      for (String input : inputs) {
        assertThatThrownBy(new InputLister(List.of(input), bucket -> store)::listFiles)
            .hasMessageContaining("a/" + marker.substring(0, marker.indexOf('/')));
      }
      objects.delete("a/" + marker);
    }
  }

  @Test
  void directoryIsNoMarkerFile() throws IOException {
    createFiles("snapshot/snapshot-20270108/part-0.csv", "other/a.csv");
    assertFileCount("", 2);
    assertFileCount("other/a.csv", 1);
    assertFileCount("snapshot/snapshot-20270108", 1);
  }

  @Test
  void skipsAthenaMetadataButNoDataWithSimilarName() throws IOException {
    String queryId = "0a1b2c3d-0000-4000-8000-0123456789ab";
    createFiles(
        "a/q.csv",
        "a/q.csv.metadata",
        "a/" + queryId + ".metadata",
        "a/" + queryId + "-manifest.csv");
    createFiles("b/manifest", "b/cargo-manifest.csv", "b/metadata.csv");
    assertFileCount("a", 1);
    assertFileCount("b", 3);
  }

  @Test
  void acceptsOnlyOneCommittedDatabricksTransaction() throws IOException {
    createFiles("_started_1", "part-0-tid-1-a.parquet");
    assertListingFails("", "failed or is still running");
    createFiles("_committed_1");
    assertFileCount("", 1);
    createFiles("_started_2", "part-0-tid-2-a.parquet", "_committed_2");
    assertListingFails("", "several Databricks transactions");
  }

  @Test
  void needsNoPermissionAboveInput() throws IOException {
    store =
        new InMemoryBlobStore() {
          @Override
          public BlobListing listFirstEntries(String keyPrefix, int maxCount) throws IOException {
            throw new BlobAccessDeniedException("Access denied", new IllegalStateException());
          }
        };
    createFiles("team/export/part-0");
    assertFileCount("team/export", 1);
  }

  private void createFiles(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(directory.resolve(name).getParent());
      store.putFile(name, Files.writeString(directory.resolve(name), "key\n"));
    }
  }

  private List<InputLister> createListers(String input) {
    return Stream.of(directory + "/", "s3://bucket/")
        .map(root -> new InputLister(List.of(root + input), bucket -> store))
        .toList();
  }

  private void assertListingFails(String input, String expectedText) {
    for (InputLister lister : createListers(input)) {
      assertThatThrownBy(lister::listFiles)
          .isInstanceOf(InputException.class)
          .hasMessageContaining(expectedText);
    }
  }

  private void assertFileCount(String input, int expectedCount) throws IOException {
    for (InputLister lister : createListers(input)) {
      assertThat(lister.listFiles()).hasSize(expectedCount);
    }
  }
}
