package io.flipstore.input.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.input.InputException;
import io.flipstore.input.ListedFile;
import io.flipstore.input.directory.DirectoryChecks;
import io.flipstore.input.directory.PartitionPath;
import io.flipstore.input.history.InputHistory;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An input must be the whole, finished export that the user named, on a disk and in a bucket. */
class WholeExportTest {
  private final Instant today = Instant.now();
  private final Instant yesterday = today.minus(Duration.ofDays(1));
  private static final String JOB = "-0a1b2c3d-0000-4000-8000-0123456789ab-c000.snappy.parquet";

  @TempDir Path directory;
  private final Map<String, Instant> timesByKey = new HashMap<>();
  private final BlobStore buildStore = new InMemoryBlobStore();
  private final InputHistory history = new InputHistory(buildStore, "users");
  private final BlobStore store =
      new InMemoryBlobStore() {
        @Override
        public List<BlobInfo> list(String keyPrefix) throws IOException {
          return super.list(keyPrefix).stream()
              .map(object ->
                  new BlobInfo(
                      object.key(),
                      object.sizeBytes(),
                      timesByKey.get(object.key()),
                      object.entityTag()))
              .toList();
        }
      };

  @Test
  void markerOfEarlierJobCommitsOnlyOlderPartitions() throws IOException {
    createFiles(yesterday, "export/day=1/part-00000", "export/_SUCCESS");
    createFiles(today, "export/day=2/part-00000", "export/_temporary/0/part-00001");

    assertRefused("export/day=2", "failed or is still running");
    assertRefused("export/day=2/part-00000", "failed or is still running");
    assertFileCount("export/day=1", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".csv.gz", JOB})
  void gapInPartNumbersNeedsMarker(String suffix) throws IOException {
    createFiles(today, "a/part-00000" + suffix, "a/part-00001" + suffix, "a/part-00003" + suffix);
    assertRefused("a", "has no part 2");

    createFiles(today, "a/_SUCCESS");
    assertFileCount("a", 3);
  }

  @ParameterizedTest
  @CsvSource({
    "a, a/part-%05d-of-00004",
    "day=1, day=1/users-%05d-of-00004.csv",
    "a, a/users-%04d-of-0004.csv"
  })
  void refusesGapInCountedSeriesDespiteMarker(String input, String nameFormat) throws IOException {
    createFiles(today, nameFormat.formatted(0), nameFormat.formatted(1), nameFormat.formatted(3));
    assertRefused(input, "has no part 2");

    createFiles(today, input + "/_SUCCESS");
    assertRefused(input, "has no part 2");

    createFiles(today, nameFormat.formatted(2));
    assertFileCount(input, 4);
  }

  @Test
  void countedSeriesInPartitionBelowInputNeedsAllPartsOrMarker() throws IOException {
    createFiles(today, "a/day=1/part-00000-of-00002.csv", "a/day=2/part-00001-of-00002.csv");
    assertRefused("a", "create or touch");

    createFiles(today, "a/_SUCCESS");
    assertFileCount("a", 2);
  }

  @Test
  void markerExcusesOmittedPartsOfWindow() throws IOException {
    createFiles(today, "a/users-pane-0-last-00002-of-00004", "a/_SUCCESS");

    assertFileCount("a", 1);
  }

  @Test
  void countedPartsOfTwoRunsDoNotExcuseUncommittedOutput() throws IOException {
    createFiles(yesterday, "a/users-00000-of-00002");
    createFiles(today, "a/users-00001-of-00002", "a/.temp-beam-1/0a1b");

    assertPrefixRefused("a/users-", "failed or is still running");
  }

  @Test
  @ExpectedToFail("Without a record, parts that are under an hour apart count as one run")
  void firstBuildRefusesCountedPartsOfTwoRunsWithinAnHour() throws IOException {
    createFiles(today.minus(Duration.ofMinutes(40)), "a/users-00000-of-00002");
    createFiles(today, "a/users-00001-of-00002", "a/.temp-beam-1/0a1b");

    assertPrefixRefused("a/users-", "failed or is still running");
  }

  @Test
  void refusesCountedPartsOfTwoRunsWithinAnHour() throws IOException {
    createFiles(
        today.minus(Duration.ofMinutes(40)), "a/users-00000-of-00002", "a/users-00001-of-00002");
    recordBuild("a");
    createFiles(today, "a/users-00001-of-00002", "a/.temp-beam-1/0a1b");

    assertPrefixRefused("a/users-", "Unchanged: users-00000-of-00002");
  }

  @Test
  @ExpectedToFail("The gap looks like a task that had no rows for the partition")
  void refusesGapInRddOutputInPartitionDirectory() throws IOException {
    createFiles(today, "day=1/part-00000", "day=1/part-00002");

    assertRefused("day=1", "has no part 1");
  }

  @Test
  @ExpectedToFail("It looks like a table whose job overwrites only the changed partitions")
  void refusesPartitionDirectoryOfAnEarlierExport() throws IOException {
    createFiles(yesterday, "a/region=north/data_0.csv", "a/region=south/data_0.csv");
    createFiles(today, "a/region=north/data_0.csv", "a/_SUCCESS");

    assertRefused("a", "region=south");
  }

  @Test
  @ExpectedToFail("Names with different hashes form no series")
  void refusesGapInCountedSeriesWithHashes() throws IOException {
    createFiles(
        today, "a/train-00000-of-00003-0a1b2c3d.csv", "a/train-00002-of-00003-4e5f6a7b.csv");

    assertRefused("a", "has no part 1");
  }

  @Test
  void wholeSeriesOfDifferentDaysExcuseUncommittedOutput() throws IOException {
    createFiles(yesterday, "a/users-0-00000-of-00001");
    createFiles(today, "a/users-1-00000-of-00001", "a/.temp-beam-1/0a1b");
    DirectoryChecks checks = new DirectoryChecks("a");
    timesByKey.forEach((key, time) -> checks.addEntry(key.substring("a/".length()), time));

    checks.checkCommittedFiles(
        Set.of("users-0-00000-of-00001", "users-1-00000-of-00001"), Set.of());
  }

  @Test
  void markerOfEarlierJobExcusesNoGap() throws IOException {
    createFiles(
        yesterday, "a/_SUCCESS", "b/_SUCCESS", "b/part-00000" + JOB.replace("0a1b", "ffff"));
    createFiles(today, "a/part-00000", "a/part-00002", "b/part-00001" + JOB);

    assertRefused("a", "has no part 1");
    assertRefused("b", "has no part 0");
  }

  @Test
  void acceptsOrdinaryGapsAndTimes() throws IOException {
    createFiles(yesterday, "copy/_SUCCESS", "appended/data_0.csv", "years/sales_2026.csv");
    createFiles(yesterday.plus(Duration.ofMinutes(50)), "copy/part-00000" + JOB);
    createFiles(today, "copy/part-00005" + JOB, "appended/data_1.csv");
    createFiles(today, "hive/day=1/part-00002", "hive/day=1/part-00007", "years/sales_2024.csv");
    createFiles(today, "one/part-00001.csv", "one/part-00002.csv", "skew/data_0.csv");
    createFiles(today.minus(Duration.ofMinutes(50)), "skew/data_1.csv");

    for (String input : List.of("copy", "appended", "hive", "hive/day=1", "years", "one", "skew")) {
      assertFileCount(input, 2);
    }
  }

  @Test
  void refusesHighestPartsOfEarlierExport() throws IOException {
    createFiles(today, "a/data_0.csv", "a/data_1.csv", "a/_SUCCESS");
    createFiles(yesterday, "a/data_2.csv", "a/data_10.csv");

    assertRefused("a", "data_2.csv and all later parts are over an hour older");
  }

  @Test
  void acceptsSlowFirstTaskOfOneJob() throws IOException {
    createFiles(yesterday, "a/part-00001" + JOB, "a/part-00002" + JOB);
    createFiles(today, "a/part-00000" + JOB, "a/_SUCCESS");

    assertFileCount("a", 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-%05d", "part-r-%05d.gz", "part-m-%05d", "out-%05d-of-00003.csv"})
  void refusesPartOfPreviousRebuildDespiteLaterMarker(String nameFormat) throws IOException {
    createFiles(today.minus(Duration.ofMinutes(61)), "a/" + nameFormat.formatted(2));
    createFiles(today, "a/" + nameFormat.formatted(0), "a/" + nameFormat.formatted(1));
    assertRefused("a", "and all later parts");

    createFiles(today, "a/_SUCCESS");
    assertRefused("a", "and all later parts");
  }

  @Test
  @ExpectedToFail("A copy over a larger export leaves the same names and times, and is refused")
  void acceptsSlowFirstTasksOfCommittedHadoopJob() throws IOException {
    createFiles(today.minus(Duration.ofHours(11)), "a/part-r-00002");
    createFiles(today, "a/part-r-00000", "a/part-r-00001", "a/_SUCCESS");

    assertFileCount("a", 3);
  }

  @Test
  void refusesHadoopExportThatWasCopiedOverLargerOne() throws IOException {
    createFiles(today, "daily/part-00000", "daily/_SUCCESS", "hourly/part-00000");
    createFiles(yesterday, "daily/part-00001");
    // A copy in the order of the names writes the marker first.
    createFiles(today.minusSeconds(1), "hourly/_SUCCESS");
    createFiles(today.minus(Duration.ofHours(2)), "hourly/part-00001");

    assertRefused("daily", "part-00001 and all later parts");
    assertRefused("hourly", "part-00001 and all later parts");
  }

  @Test
  @ExpectedToFail("An interrupted overwrite leaves the same names and times, and is refused")
  void acceptsSlowFirstPartOfCountedSeries() throws IOException {
    createFiles(today, "a/out-00000-of-00002.csv");
    createFiles(today.minus(Duration.ofHours(11)), "a/out-00001-of-00002.csv");

    assertFileCount("a", 2);
  }

  @Test
  void outdatedOrInvalidManifestDoesNotExcuseOlderParts() throws IOException {
    createFiles(yesterday, "a/venue_0001_part_00");
    createFiles(today, "a/venue_0000_part_00");
    createManifest(yesterday, "a/venue_manifest", "venue_0000_part_00", "venue_0001_part_00");
    assertRefused("a", "and all later parts");

    createFiles(today, "a/venue_manifest");
    assertRefused("a", "and all later parts");
  }

  @Test
  @ExpectedToFail("The check of the parts' ages does not read the manifest")
  void acceptsSlowFirstWriterThatALaterManifestLists() throws IOException {
    createFiles(yesterday, "a/venue_0001_part_00");
    createFiles(today, "a/venue_0000_part_00");
    createManifest(today, "a/venue_manifest", "venue_0000_part_00", "venue_0001_part_00");

    assertFileCount("a", 2);
  }

  @Test
  void manifestRefusesPartThatItOmits() throws IOException {
    createFiles(today, "a/venue_0000_part_00", "a/venue_0001_part_00");
    createManifest(today, "a/venue_manifest", "venue_0000_part_00");
    assertRefused("a", "manifest does not list venue_0001_part_00");

    createManifest(today, "a/venue_manifest", "venue_0000_part_00", "venue_0001_part_00");
    assertFileCount("a", 2);
    assertThat(listFiles("s3://bucket/a/venue_")).hasSize(2);
  }

  @Test
  @ExpectedToFail("An export over a larger one leaves the same names and times, and is refused")
  void acceptsSlowFirstWriterWithoutCommitRecord() throws IOException {
    createFiles(today.minus(Duration.ofHours(2)), "a/data_1.csv");
    createFiles(today, "a/data_0.csv");

    assertFileCount("a", 2);
  }

  @Test
  void refusesGapInSparkPartsLongAfterMarker() throws IOException {
    createFiles(yesterday, "a/_SUCCESS");
    createFiles(today, "a/part-00000" + JOB, "a/part-00002" + JOB);

    assertRefused("a", "has no part 1");
  }

  @Test
  void refusesMapReduceOutputWithoutFirstPart() throws IOException {
    createFiles(today, "a/part-r-00001", "a/part-r-00002");

    assertRefused("a", "has no part 0");
  }

  @Test
  void firstBuildRefusesPartlyOverwrittenExportUntilMarkerIsUpdated() throws IOException {
    createFiles(yesterday, "a/part-00001.csv", "a/_SUCCESS", "b/part-00000.csv", "b/_SUCCESS");
    createFiles(today, "a/part-00000.csv", "a/part-00002.csv", "b/part-00001.csv");

    assertRefused("a", "part-00001.csv may be left from an earlier export");
    assertFileCount("b", 2);
    createFiles(today, "a/_SUCCESS");
    assertFileCount("a", 3);
  }

  @Test
  void refusesPartlyOverwrittenExportButNotAppendedPart() throws IOException {
    createFiles(yesterday, "a/part-00000.csv", "a/part-00001.csv", "a/part-00002.csv");
    recordBuild("a");
    createFiles(today, "a/part-00003.csv");
    assertFileCount("a", 4);

    createFiles(today, "a/part-00000.csv", "a/part-00002.csv");
    assertRefused("a", "Unchanged: part-00001.csv");
  }

  @Test
  void acceptsOldPartsThatAnEarlierBuildHasAccepted() throws IOException {
    createFiles(yesterday, "a/data_1.csv");
    createFiles(today, "a/data_0.csv");
    assertRefused("a", "--allow-partial-rewrite");

    recordBuild("a");
    assertFileCount("a", 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data_0_%d_0.csv",
        "data_0_0_%d.csv.gz",
        "0000_part_%02d",
        "v2_%04d_part_00.parquet",
        "v2-%012d.csv"
      })
  void refusesStalePartOfWarehouseExport(String nameFormat) throws IOException {
    createFiles(today, "a/" + nameFormat.formatted(0), "a/" + nameFormat.formatted(1));
    createFiles(yesterday, "a/" + nameFormat.formatted(2));

    assertRefused("a", nameFormat.formatted(2) + " and all later parts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ipv4_%d.csv",
        "v2-%04d.csv.gz",
        "users_20270108_%d.csv",
        "sha256-%05d-of-00003",
        "ipv4_part%d.csv",
        "ipv4.%d.csv.bz2",
        "store1234_%02d.csv",
        "users_2027_%04d.csv",
        "users_20270108_part%02d.csv",
        "ipv4_%d.20270108.csv",
        "store123456_%02d.csv",
        "export_48213977_%02d.csv",
        "job_1799366400_%02d.csv",
        "users_2027_batch_01_%02d.csv",
        "users_20270108_%04d.csv",
        "users_20270108_%06d.csv",
        "users_20270108_031500_%02d.csv",
        "20270108_users_%02d.csv",
        "users_by_hour_%02d.csv",
        "users_20270108_%d000.csv",
        "users_20270108_%d0000.csv"
      })
  void refusesStalePartAfterPrefixWithDigits(String nameFormat) throws IOException {
    createFiles(today, "a/" + nameFormat.formatted(0), "a/" + nameFormat.formatted(1));
    createFiles(yesterday, "a/" + nameFormat.formatted(2));

    assertRefused("a", nameFormat.formatted(2) + " and all later parts");
  }

  @Test
  void refusesGapInCountedSeriesAfterPrefixWithDigits() throws IOException {
    createFiles(today, "a/ipv4-00000-of-00003.csv", "a/ipv4-00002-of-00003.csv");

    assertRefused("a", "has no part 1");
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "0, 50000", "000000, 500000", "0000, 0075"})
  void refusesStalePartWithRowOffsetAfterDate(String first, String second) throws IOException {
    createFiles(today, "a/users_20270108_" + first + ".csv");
    createFiles(yesterday, "a/users_20270108_" + second + ".csv");

    assertRefused("a", "and all later parts");
  }

  @Test
  void refusesManyStalePartsAfterDate() throws IOException {
    for (int number = 0; number <= 24; number++) {
      createFiles(number < 2 ? today : yesterday, "a/users_20270108_%02d.csv".formatted(number));
    }

    assertRefused("a", "users_20270108_02.csv and all later parts");
  }

  @Test
  void refusesStalePartWithTwoDigitsAfterDate() throws IOException {
    createFiles(today, "a/users_20270108_00.csv");
    createFiles(yesterday, "a/users_20270108_01.csv");

    assertRefused("a", "earlier export");
  }

  @Test
  void refusesTwoPartCountsWithOnePrefix() throws IOException {
    createFiles(yesterday, "a/users-00000-of-00002.csv", "a/users-00001-of-00002.csv");
    createFiles(today, "a/guests-00000-of-00001.csv", "a/_SUCCESS");
    assertFileCount("a", 3);

    createFiles(today, "a/users-00000-of-00001.csv");
    assertRefused("a", "belong to different exports");
  }

  @Test
  void partPrefixNeedsCommittedOutput() throws IOException {
    createFiles(today, "a/users-00000.csv", "a/_temporary/0/task_1/users-00001.csv");
    createFiles(today, "b/_started_100", "b/part-00000-tid-100-1-c000.csv");
    assertPrefixRefused("a/users-", "failed or is still running");
    assertPrefixRefused("b/part-", "failed or is still running");

    createFiles(today, "a/_SUCCESS", "a/guests-00000.csv", "b/_committed_100");
    assertThat(listFiles("s3://bucket/a/users-")).hasSize(1);
    assertThat(listFiles("s3://bucket/b/part-")).hasSize(1);

    createFiles(today, "b/_committed_200", "b/part-00000-tid-200-1-c000.csv");
    assertPrefixRefused("b/part-", "several Databricks transactions");
  }

  @Test
  void partPrefixNeedsEveryFileOfItsManifest() throws IOException {
    createFiles(today, "a/venue_0000_part_00", "a/sales_0000_part_00");
    createManifest(today, "a/venue_manifest", "venue_0000_part_00", "venue_0010_part_00");
    assertPrefixRefused("a/venue_000", "venue_0010_part_00, which is missing");
    assertThat(listFiles("s3://bucket/a/sales_")).hasSize(1);

    createFiles(today, "a/venue_0010_part_00");
    assertThat(listFiles("s3://bucket/a/venue_000")).hasSize(1);
  }

  @Test
  void namedManifestIsNotData() throws IOException {
    createFiles(today, "a/venue_0000_part_00", "a/venue_0001_part_00", "a/q.csv.metadata", "b/x");
    createManifest(today, "a/venue_manifest", "venue_0000_part_00", "venue_0001_part_00");
    createFiles(today, "a/venue_0002_part_00");

    for (String root : List.of(directory + "/", "s3://bucket/")) {
      String inputs = "a/venue_0000_part_00 a/venue_manifest a/q.csv.metadata b/x";
      assertThat(listInputs(root, inputs + " a/venue_0001_part_00")).hasSize(3);
      assertThatThrownBy(() -> listInputs(root, inputs))
          .hasMessageContaining("venue_0001_part_00, which is missing");
      assertThatThrownBy(
              () -> listInputs(root, inputs + " a/venue_0001_part_00 a/venue_0002_part_00"))
          .hasMessageContainingAll("does not list", "venue_0002_part_00");
    }
  }

  @Test
  void partitionNeedsItsFilesOfTheManifestAboveIt() throws IOException {
    createFiles(today, "a/day=1/h=0/0000_part_00", "a/day=2/h=0/0000_part_00");
    createManifest(
        today,
        "a/manifest",
        "day=1/h=0/0000_part_00",
        "day=2/h=0/0000_part_00",
        "day=2/h=0/0001_part_00");

    assertFileCount("a/day=1", 1);
    assertFileCount("a/day=1/h=0/", 1);
    assertRefused("a/day=2", "0001_part_00, which is missing");
    assertRefused("a/day=2/h=0/", "0001_part_00, which is missing");
  }

  @Test
  void partitionRefusesFileThatTheManifestAboveItOmits() throws IOException {
    createFiles(today, "a/day=1/0000_part_00", "a/day=1/0003_part_00", "a/day=2/0000_part_00");
    createManifest(today, "a/manifest", "day=1/0000_part_00");

    assertRefused("a/day=1", "does not list 0003_part_00");
    assertPrefixRefused("a/day=1/000", "does not list 0003_part_00");
    assertFileCount("a/day=2", 1);
  }

  @Test
  void partPrefixNeedsItsFilesOfTheManifestAboveIt() throws IOException {
    createFiles(today, "a/day=1/0000_part_00");
    createManifest(today, "a/manifest", "day=1/0000_part_00", "day=1/0010_part_00");
    assertPrefixRefused("a/day=1/000", "0010_part_00, which is missing");

    createFiles(today, "a/day=1/0010_part_00");
    assertThat(listFiles("s3://bucket/a/day=1/000")).hasSize(1);
  }

  @Test
  void partitionIgnoresManifestOfDeletedExportIfAnotherListsItsFiles() throws IOException {
    createFiles(today, "a/day=1/run2_0000_part_00");
    createManifest(yesterday, "a/run1_manifest", "day=1/run1_0000_part_00");
    assertRefused("a/day=1", "run1_0000_part_00, which is missing");

    createManifest(today, "a/run2_manifest", "day=1/run2_0000_part_00");
    assertFileCount("a/day=1", 1);
  }

  @Test
  void completePartPrefixIgnoresUncommittedOutputOfAnotherJob() throws IOException {
    createFiles(today, "a/users-00000-of-00002", "a/users-00001-of-00002", "a/.temp-beam-1/0a1b");
    createFiles(today, "a/venue_0000_part_00", "a/_temporary/0/part-00000");
    assertThat(listFiles("s3://bucket/a/users-")).hasSize(2);
    assertPrefixRefused("a/venue_", "failed or is still running");

    createManifest(today, "a/venue_manifest", "venue_0000_part_00");
    assertThat(listFiles("s3://bucket/a/venue_")).hasSize(1);

    createFiles(today, "b/day=1/users-00000-of-00002", "b/day=1/.temp-beam-1/0a1b");
    assertPrefixRefused("b/day=1/users-", "failed or is still running");
  }

  @ParameterizedTest
  @ValueSource(strings = {".lz4", ".csv.bz2", ".2"})
  void numberInExtensionIsNotPartNumber(String extension) throws IOException {
    createFiles(today, "a/part-00000" + extension, "a/part-00001" + extension);

    assertFileCount("a", 2);
  }

  @Test
  @ExpectedToFail("A complete job of two parts without a marker leaves the same files")
  void refusesFailedJobThatLacksOnlyItsLastPart() throws IOException {
    createFiles(today, "a/part-00000", "a/part-00001");

    assertRefused("a", "failed or is still running");
  }

  @Test
  @ExpectedToFail("A job that appends the last part leaves the same files")
  void firstBuildRefusesFailedRerunThatReplacedOnlyItsLastPart() throws IOException {
    createFiles(yesterday, "a/part-00000", "a/_SUCCESS");
    createFiles(today, "a/part-00001");

    assertRefused("a", "earlier export");
  }

  @Test
  void refusesFailedRerunThatReplacedOnlyItsLastPart() throws IOException {
    createFiles(yesterday, "a/part-00000", "a/part-00001", "a/_SUCCESS");
    recordBuild("a");
    createFiles(today, "a/part-00001");

    assertRefused("a", "earlier export");
  }

  @Test
  void refusesStalePartThatIsLessThanAnHourOld() throws IOException {
    createFiles(today.minusSeconds(1), "a/data_0.csv", "a/data_1.csv");
    recordBuild("a");
    createFiles(today, "a/data_0.csv");

    assertRefused("a", "Unchanged: data_1.csv");
  }

  @Test
  @ExpectedToFail("A writer of the same export that finishes early leaves the same files")
  void refusesRecentStalePartThatNoBuildHasRead() throws IOException {
    createFiles(today.minus(Duration.ofMinutes(30)), "a/data_1.csv");
    createFiles(today, "a/data_0.csv");

    assertRefused("a", "earlier export");
  }

  @Test
  void acceptsSlowWriterOfContinuousExport() throws IOException {
    createFiles(today.minus(Duration.ofMinutes(100)), "a/data_1_0_0.csv");
    createFiles(today.minus(Duration.ofMinutes(50)), "a/data_1_0_1.csv");
    createFiles(today, "a/data_0_0_0.csv");

    assertFileCount("a", 3);
  }

  @ParameterizedTest
  @CsvSource({
    "cookies, cookies_2025-03-01.csv",
    "cookies, cookies_01-03-2025.csv",
    "cookies, cookies_0.csv cookies_20250301.csv",
    "cookies, cookies_2025-03-01_0000_part_00",
    "cookies, cookies_0000_part_00 cookies_0000_part_00.bak",
    "cookies_2025, cookies_2025-03-01.csv",
    "run1, run10.csv run11.csv",
    "run1, run100000_part_00",
    "run1, run1000.csv",
    "run1, run1000.csv run1001.csv",
    "run10, run10000_part_00",
    "day20270108, day202701080000.csv day202701081200.csv"
  })
  void similarNamesDoNotReplaceMissingInput(String prefix, String names) throws IOException {
    createFiles(today, names.split(" ", -1));

    assertThatThrownBy(() -> listFiles("s3://bucket/" + prefix))
        .hasMessageContaining("no object or directory has this name");
  }

  @ParameterizedTest
  @CsvSource({
    "venue_, venue_0001_part_00.parquet venue_0003_part_00.parquet",
    "day20270108, day20270108000.gz day20270108001.gz",
    "users, users_0_0_0.csv.gz users_0_1_0.csv.gz",
    "users-, users-000000000000.csv users-000000000001.csv",
    "part-, part-00000" + JOB + " part-00003" + JOB + " _SUCCESS",
    "run1, run10000_part_00 run10001_part_00",
    "run1_, run1_000.gz run1_001.gz",
    "venue_00, venue_0001_part_00 venue_0003_part_00",
    "v2, v2000000000000.csv v2000000000001.csv",
    "part-00, part-00000 part-00001",
    "part-0000, part-00000 part-00001"
  })
  void prefixSelectsPartsOfOneExport(String prefix, String names) throws IOException {
    createFiles(today, names.split(" ", -1));

    assertThat(listFiles("s3://bucket/" + prefix)).hasSize(2);
  }

  @Test
  void refusesLocalNamesThatAreNotUtf8() throws IOException {
    for (String name : List.of("M%FCller.csv", "M%F6ller.csv")) {
      Files.writeString(Path.of(URI.create(directory.toUri() + name)), "key\n");
    }

    assertThatThrownBy(() -> listFiles(directory.toString()))
        .hasMessageContaining("ller.csv: the name is not valid");
  }

  @Test
  void invalidPercentEscapesStayDistinct() {
    assertThat(PartitionPath.parsePath("a=M%FCller/b=M%F6ller/c=M%C3%BCller/").values())
        .containsExactly("M%FCller", "M%F6ller", "M\u00fcller");
  }

  private void createFiles(Instant time, String... names) throws IOException {
    for (String name : names) {
      createFile(time, name, "key\n");
    }
  }

  private void createManifest(Instant time, String name, String... partNames) throws IOException {
    createFile(
        time,
        name,
        Stream.of(partNames)
            .map(partName -> "{\"url\":\"s3://bucket/a/" + partName + "\"}")
            .collect(Collectors.joining(",", "{\"entries\":[", "]}")));
  }

  private void createFile(Instant time, String name, String text) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    store.putFile(name, Files.writeString(file, text));
    Files.setLastModifiedTime(file, FileTime.from(time));
    timesByKey.put(name, time);
  }

  private Map<InputFile, String> listFiles(String input) throws IOException {
    Map<InputFile, String> files = new InputLister(List.of(input), bucket -> store).listFiles();
    history.checkFiles(describeFiles(files.keySet()));
    return files;
  }

  private static List<ListedFile> describeFiles(Set<InputFile> files) throws IOException {
    List<ListedFile> listedFiles = new ArrayList<>();
    for (InputFile file : files) {
      listedFiles.add(file.describeFile().orElseThrow());
    }
    return listedFiles;
  }

  /** Records one finished build of {@code input} on the disk and in the bucket. */
  private void recordBuild(String input) throws IOException {
    List<String> inputs = List.of(directory + "/" + input, "s3://bucket/" + input);
    BuildId buildId = BuildId.createRandom();
    history.recordFiles(
        buildId,
        today,
        describeFiles(new InputLister(inputs, bucket -> store).listFiles().keySet()));
    buildStore.put(BucketLayout.getManifestKey("users", buildId), new byte[0]);
  }

  private Map<InputFile, String> listInputs(String root, String paths) throws IOException {
    List<String> inputs = Stream.of(paths.split(" ", -1)).map(path -> root + path).toList();
    return new InputLister(inputs, bucket -> store).listFiles();
  }

  private void assertRefused(String input, String expectedText) {
    for (String root : List.of(directory + "/", "s3://bucket/")) {
      assertThatThrownBy(() -> listFiles(root + input))
          .isInstanceOf(InputException.class)
          .hasMessageContaining(expectedText);
    }
  }

  private void assertPrefixRefused(String prefix, String expectedText) {
    assertThatThrownBy(() -> listFiles("s3://bucket/" + prefix))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedText);
  }

  private void assertFileCount(String input, int expectedCount) throws IOException {
    for (String root : List.of(directory + "/", "s3://bucket/")) {
      assertThat(listFiles(root + input)).as(root + input).hasSize(expectedCount);
    }
  }
}
