package io.flipstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.builder.BuildProgress;
import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.format.ColumnStatistics;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.PartitionReader;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputSettings;
import io.flipstore.input.reader.FileSource;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandaloneClusterTest {
  private static final String TARGET_DIRECTORY =
      StandaloneCluster.PROJECT_DIRECTORY + "/ingest/spark/target";
  private static final String SHADED_JAR = TARGET_DIRECTORY + "/flipstore-spark.jar";

  @TempDir static Path directory;
  private static StandaloneCluster cluster;
  private static BlobStore store;
  private static String driverLog;

  @BeforeAll
  static void runScenarios() throws Exception {
    cluster = new StandaloneCluster(directory);
    store = BlobStore.open(cluster.startProcesses());
    String jobJar = directory.resolve("job.jar").toString();
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "cf", jobJar, "-C", TARGET_DIRECTORY + "/test-classes", ".");
    driverLog =
        cluster.submitJob(
            "scenarios",
            "--jars",
            SHADED_JAR,
            "--class",
            ScenarioJob.class.getName(),
            jobJar,
            cluster.getConfigurationFile().toString());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    if (store != null) {
      store.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "repeated, Finished task",
    "retry, Injected task failure",
    "stall, as speculatable",
    "kill, Lost executor"
  })
  void filesEqualThoseOfOneMachineBuildDespiteFault(String table, String expectedLogText)
      throws IOException {
    assertThat(driverLog.contains(expectedLogText)).as(expectedLogText).isTrue();
    assertThat(directory.resolve(table)).as("unused fault file").doesNotExist();
    assertSameAsLocalBuild(readManifest(table, readResult(table)), List.of());
  }

  @Test
  void mainClassBuildsFromFiles() throws Exception {
    List<String> flatColumns =
        List.of(
            "text",
            "bytes",
            "optional",
            "flag",
            "large",
            "fraction",
            "price",
            "total",
            "day",
            "instant",
            "local_time");
    String[] arguments =
        Stream.concat(
                Stream.of(
                    SHADED_JAR,
                    "flat",
                    directory.resolve("input").toString(),
                    "--key=id",
                    "--expect-rows=" + ScenarioJob.ROW_COUNT,
                    "--config=" + cluster.getConfigurationFile()),
                flatColumns.stream().map(column -> "--value=" + column))
            .toArray(String[]::new);
    Matcher result =
        Pattern.compile("\"build_id\":\"(\\w+)\"").matcher(cluster.submitJob("main", arguments));
    assertThat(result.find()).isTrue();
    assertSameAsLocalBuild(readManifest("flat", result.group(1)), flatColumns);
  }

  @Test
  void refusesPartlyRewrittenDirectoryAndUnexpectedRowCount() throws IOException {
    assertThat(readResult("rewritten"))
        .contains("Unchanged: data_1.csv", "--allow-partial-rewrite");
    assertThat(readResult("row_count")).contains("3 rows, but --expect-rows is 2");
  }

  @Test
  void storesEveryTypeAsDocumented() throws IOException {
    Manifest manifest = readManifest("repeated", readResult("repeated"));
    byte[] key = "9223372036854775806".getBytes(UTF_8);
    int partition =
        KeyHasher.getPartition(
            new KeyHasher(manifest.hashSeed()).hashKey(key), manifest.getPartitionCount());
    Path file =
        Files.write(
            directory.resolve("partition"),
            store
                .get(BucketLayout.getPartitionKey("repeated", manifest.buildId(), partition))
                .orElseThrow());
    try (PartitionReader reader = PartitionReader.open(file, manifest.buildId(), partition)) {
      assertThat(new String(reader.get(key), UTF_8))
          .isEqualTo(
              """
              {"text":"é\\"1","bytes":"/wA=","optional":1,"flag":false,"dotted.name":-1,"large":2.0E23,\
              "fraction":0.1,"price":0.25,"total":1.0,"day":"1970-01-02",\
              "instant":"1970-01-01T00:00:00.000001Z","local_time":"1970-01-01T00:01:00",\
              "lists":[[1,null],[],null],"map":{"1":null,"2":{"day":"1970-01-02"}},\
              "struct":{"b":[{"c":"x"}],"a":{"k":[1.5]}}}\
              """);
    }
  }

  @Test
  void secondBuildHasThePatchesOfOneMachineBuild() throws IOException {
    Manifest manifest = readManifest("patched", readResult("patched"));

    assertThat(manifest.partitions()).allMatch(PartitionInfo::hasPatch);
    assertThat(manifest.content().changes().addedCount()).isEqualTo(ScenarioJob.ROW_COUNT / 50);
    assertThat(manifest.getTransferBytes()).isLessThan(manifest.getSizeBytes() / 10);
    assertSameAsLocalBuild(manifest, List.of());
  }

  @Test
  void dataFrameIsEvaluatedOnce() throws IOException {
    assertThat(readManifest("random", readResult("random")).getRecordCount())
        .isBetween(1L, ScenarioJob.ROW_COUNT - 1L);
  }

  @Test
  void emptyDataFrameGivesEmptyFiles() throws IOException {
    assertThat(readManifest("empty", readResult("empty")).getRecordCount()).isZero();
    assertThat(store.list(BucketLayout.getBuildsPrefix("empty")))
        .hasSize(ScenarioJob.PARTITION_COUNT + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "conflict, 3 keys have",
    "null, 10000 malformed rows",
    "changing, changed during the build"
  })
  void invalidDataFailsAndLeavesNoManifest(String table, String expectedMessage)
      throws IOException {
    assertThat(readResult(table)).contains(expectedMessage);
    assertThat(new BuildRepository(store).listBuilds(table)).noneMatch(StoredBuild::hasManifest);
  }

  private static void assertSameAsLocalBuild(Manifest manifest, List<String> valueColumns)
      throws IOException {
    BlobStore localStore = new InMemoryBlobStore();
    if (manifest.baseBuildId() != null) {
      for (BlobInfo object :
          store.list(BucketLayout.getBuildPrefix(manifest.table(), manifest.baseBuildId()))) {
        localStore.put(
            object.key(), store.get(object.key(), /* maxBytes= */ 1 << 30).orElseThrow());
      }
    }
    BuildSettings settings =
        BuildSettings.DEFAULTS
            .withThreadCount(2)
            .withBuildId(manifest.buildId())
            .withPartitionCount(manifest.getPartitionCount());
    try (FileSource source =
        FileSource.open(
            List.of(directory.resolve("input").toString()),
            new InputSettings("id", valueColumns, null, UTF_8, 0, CsvSettings.DEFAULTS),
            BlobStoreSettings.DEFAULTS)) {
      Manifest expected =
          new TableBuilder(localStore, settings, BuildProgress.NONE)
              .build(manifest.table(), source);
      assertThat(manifest)
          .usingRecursiveComparison()
          .ignoringFields("createdAt", "statistics")
          .isEqualTo(expected);
      long copyCount = manifest.table().equals("repeated") ? 2 : 1;
      assertThat(manifest.statistics().keyFormCounts())
          .isNotEmpty()
          .isEqualTo(multiplyCounts(expected.statistics().keyFormCounts(), copyCount));
      assertThat(manifest.statistics().values())
          .contains(
              new ColumnStatistics(
                  "optional",
                  "integer",
                  copyCount * ScenarioJob.ROW_COUNT / 2,
                  copyCount * ScenarioJob.ROW_COUNT,
                  multiplyCounts(
                      Map.of("integer", 1L, "missing", 1L), copyCount * ScenarioJob.ROW_COUNT / 2)))
          .isEqualTo(
              expected.statistics().values().stream()
                  .map(column ->
                      new ColumnStatistics(
                          column.name(),
                          column.type(),
                          copyCount * column.nullCount(),
                          copyCount * column.rowCount(),
                          multiplyCounts(column.formCounts(), copyCount)))
                  .toList());
    }
    assertThat(manifest.getRecordCount()).isEqualTo(ScenarioJob.ROW_COUNT);
    for (int partition = 0; partition < manifest.getPartitionCount(); partition++) {
      String key = BucketLayout.getPartitionKey(manifest.table(), manifest.buildId(), partition);
      assertThat(store.get(key, /* maxBytes= */ 1 << 30).orElseThrow())
          .isEqualTo(localStore.get(key, /* maxBytes= */ 1 << 30).orElseThrow());
      String patchKey = BucketLayout.getPatchKey(manifest.table(), manifest.buildId(), partition);
      assertThat(store.get(patchKey, /* maxBytes= */ 1 << 30).orElse(null))
          .isEqualTo(localStore.get(patchKey, /* maxBytes= */ 1 << 30).orElse(null));
    }
  }

  private static Manifest readManifest(String table, String buildId) throws IOException {
    return new BuildRepository(store).readManifest(table, BuildId.parse(buildId)).orElseThrow();
  }

  private static String readResult(String table) throws IOException {
    return Files.readString(directory.resolve(table + ".result"));
  }

  private static Map<String, Long> multiplyCounts(Map<String, Long> counts, long factor) {
    Map<String, Long> products = new TreeMap<>(counts);
    products.replaceAll((form, count) -> count * factor);
    return products;
  }
}
