package io.flipstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.builder.BuildProgress;
import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.format.Manifest;
import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.reader.FileSource;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.SuppressionEditor;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.SuppressionListId;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives valid inputs, invalid inputs and the samples, if they are present, to the shaded jar on a
 * cluster and to the one-machine builder. Spark must write the same files, or refuse.
 */
class BuilderParityTest {
  private static final String TARGET_DIRECTORY =
      StandaloneCluster.PROJECT_DIRECTORY + "/ingest/spark/target";

  @TempDir static Path directory;
  private static StandaloneCluster cluster;
  private static BlobStore store;
  private static List<ParityCases.Expectation> expectations;
  private static String driverLog;

  @BeforeAll
  static void runCases() throws Exception {
    expectations =
        new ParityCases(directory.resolve("inputs"))
            .createCases(Path.of(System.getProperty("flipstore.samples.directory")));
    Path casesFile = directory.resolve("cases");
    try (ObjectOutputStream output = new ObjectOutputStream(Files.newOutputStream(casesFile))) {
      output.writeObject(
          expectations.stream().map(ParityCases.Expectation::test).toArray(ParityJob.Case[]::new));
    }
    cluster = new StandaloneCluster(directory);
    store = BlobStore.open(cluster.startProcesses());
    SuppressionStore lists = new SuppressionStore(store, ParityCases.SUPPRESSED_TABLE);
    SuppressionEditor.UploadedList list =
        new SuppressionEditor(lists)
            .uploadChange(
                SuppressionListId.NONE,
                keys -> keys.accept(ParityCases.SUPPRESSED_KEY.getBytes(UTF_8)),
                false);
    lists.writeCommitRecord(new SuppressionListId(1, list.keyCount(), list.digest()));
    String jobJar = directory.resolve("job.jar").toString();
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "cf", jobJar, "-C", TARGET_DIRECTORY + "/test-classes", ".");
    driverLog =
        cluster.submitJob(
            "parity",
            "--jars",
            TARGET_DIRECTORY + "/flipstore-spark.jar",
            "--class",
            ParityJob.class.getName(),
            jobJar,
            cluster.getConfigurationFile().toString(),
            casesFile.toString());
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
    if (store != null) {
      store.close();
    }
  }

  @TestFactory
  Stream<DynamicTest> sparkGivesSameRecordsOrRefuses() {
    return expectations.stream()
        .map(expectation ->
            DynamicTest.dynamicTest(expectation.test().table(), () -> checkCase(expectation)));
  }

  @Test
  void executorWasLost() {
    assertThat(driverLog.contains("Lost executor")).isTrue();
  }

  private static void checkCase(ParityCases.Expectation expectation) throws IOException {
    ParityJob.Case test = expectation.test();
    String result = Files.readString(directory.resolve(test.table() + ".result"));
    boolean isSample = expectation.expectedError().equals(ParityCases.SAMPLE);
    if (!isSample && !expectation.expectedError().isEmpty()) {
      assertThat(result)
          .as(test.input())
          .startsWith("error: ")
          .contains(expectation.expectedError());
    } else if (isSample && result.startsWith("error: ")) {
      // Only Spark's own Parquet reader may refuse more than the one-machine builder.
      if (!test.format().equals("parquet")) {
        assertThatThrownBy(() -> buildLocally(expectation, BuildId.createRandom()), "%s", result)
            .isInstanceOf(InputException.class);
      }
    } else {
      assertThat(result).as(test.input()).doesNotStartWith("error: ");
      Manifest actual =
          new BuildRepository(store)
              .readManifest(test.table(), BuildId.parse(result))
              .orElseThrow();
      Manifest expected = buildLocally(expectation, actual.buildId());
      assertThat(actual.partitions()).as(test.input()).isEqualTo(expected.partitions());
      assertThat(actual.valueColumns()).as(test.input()).isEqualTo(expected.valueColumns());
    }
  }

  private static Manifest buildLocally(ParityCases.Expectation expectation, BuildId buildId)
      throws IOException {
    ParityJob.Case test = expectation.test();
    InputSettings input =
        new InputSettings(test.keyColumn(), test.valueColumns(), null, UTF_8, 0, expectation.csv());
    try (FileSource source =
        FileSource.open(
            List.of(expectation.localInput().toString()), input, BlobStoreSettings.DEFAULTS)) {
      BuildSettings settings = BuildSettings.DEFAULTS.withThreadCount(2).withBuildId(buildId);
      return new TableBuilder(new InMemoryBlobStore(), settings, BuildProgress.NONE)
          .build(test.table(), source);
    }
  }
}
