package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.NodeRole;
import io.flipstore.runtime.Json;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Serves what Spark wrote with its default settings, and compares answers with what Spark reads.
 */
class SparkExportTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});
  private static final int KEY_RANGE = 4_000;
  // Coprime to KEY_RANGE, so that every key is read, with present and absent keys interleaved.
  private static final int KEY_STRIDE = 1_531;
  private static final int BATCH_KEY_COUNT = 50;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(20);
  private static final Map<String, List<String>> OPTIONS_BY_TABLE =
      Map.of(
          "parquet",
          List.of(),
          "json",
          List.of(),
          "partitioned",
          List.of(),
          "legacy",
          List.of(),
          "csv",
          List.of("--columns=id,text,count,ratio,day", "--escape=backslash", "--null="));

  @TempDir static Path directory;

  @BeforeAll
  static void runExportJob() throws Exception {
    Path target = TestPaths.PROJECT_DIRECTORY.resolve("ingest/spark/target");
    ProcessBuilder job =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx1g",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
            "-Djava.io.tmpdir=" + directory,
            "-cp",
            target.resolve("test-classes")
                + ":"
                + Files.readString(target.resolve("test-class-path")),
            "io.flipstore.spark.ExportJob",
            directory.toString());
    job.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
    new RunningCommand(job.directory(directory.toFile())).waitForResult().assertSuccess();
  }

  @Test
  void answersMatchSparkThroughSwapAndRollback() throws Exception {
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> results = new ArrayList<>();
      for (String table : OPTIONS_BY_TABLE.keySet()) {
        results.add(
            executor.submit(() -> {
              swapAndRollBack(client, executor, table);
              return null;
            }));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  @Test
  void datasetSurvivesKilledServersThroughSwapAndDownloadedRollback() throws Exception {
    try (TestCluster cluster = TestCluster.start("SparkDataset", options -> options.zoneCount(3));
        ExecutorService executor = Executors.newCachedThreadPool()) {
      LocalCluster nodes = cluster.getLocalCluster();
      cluster.runInProcess("dataset create exports parquet json").assertSuccess();
      List<String> firstBuildIds = publishDataset(cluster, 1);
      try (FlipstoreClient firstClient = cluster.prepareClient("a").build();
          FlipstoreClient secondClient = cluster.prepareClient("b").build();
          CheckedLoad parquetLoad = new CheckedLoad(firstClient, executor, "parquet", 1, 2, 3, 1);
          CheckedLoad jsonLoad = new CheckedLoad(secondClient, executor, "json", 1, 2, 3, 1)) {
        waitUntilAllKeysChecked(1, parquetLoad, jsonLoad);

        nodes.killNode("server-b-0");
        publishDataset(cluster, 2);
        waitUntilAllKeysChecked(2, parquetLoad, jsonLoad);
        nodes.restartNode("server-b-0");

        // Servers keep one earlier version, so a third one removes the files of the first.
        publishDataset(cluster, 3);
        await().atMost(Duration.ofMinutes(2)).until(() -> countFiles(nodes, firstBuildIds) == 0);

        // Zones a and c download while zone b is dead. Zone c alone must then answer every lookup.
        nodes.killNode("server-b-0");
        RunningCommand rollback =
            cluster.startCommand("dataset", "rollback", "exports", "--to=1", "--wait");
        await()
            .atMost(Duration.ofMinutes(2))
            .pollInterval(BATCH_INTERVAL)
            .until(() -> parquetLoad.hasCheckedKeys(4, 1));
        nodes.killNode("server-a-0");
        waitUntilAllKeysChecked(4, parquetLoad);
        nodes.restartNode("server-b-0");
        rollback.waitForResult().assertSuccess();
        waitUntilAllKeysChecked(4, parquetLoad, jsonLoad);
        assertThat(countFiles(nodes, firstBuildIds)).isPositive();
      }
    }
  }

  @Test
  void defaultCsvNamesEachOptionThatItNeeds() throws Exception {
    Path input = directory.resolve("csv/1");
    assertThat(CLUSTER.runCommand("build", "new", input).assertExitCode(1).stderr())
        .contains("--key", "--columns");
    assertThat(
            CLUSTER
                .runCommand("build", "new", input, "--columns=key,a,b,c,d")
                .assertExitCode(1)
                .stderr())
        .contains("--escape backslash");
  }

  private static void swapAndRollBack(
      FlipstoreClient client, ExecutorService executor, String table) throws Exception {
    pushExport(table, 1, "--key=id");
    try (CheckedLoad load = new CheckedLoad(client, executor, table, 1, 2, 1)) {
      waitUntilAllKeysChecked(1, load);
      // The live version supplies the key column.
      pushExport(table, 2);
      waitUntilAllKeysChecked(2, load);
      CLUSTER.runCommand("rollback", table, "--wait").assertSuccess();
      waitUntilAllKeysChecked(3, load);
    }
  }

  private static void waitUntilAllKeysChecked(long version, CheckedLoad... loads) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> Stream.of(loads).allMatch(load -> load.hasCheckedKeys(version, KEY_RANGE)));
  }

  /** Builds and publishes both tables of the dataset, and returns their build ids. */
  private static List<String> publishDataset(TestCluster cluster, int exportNumber) {
    List<String> buildIds =
        Stream.of("parquet", "json")
            .map(table ->
                cluster
                    .runInProcess(
                        "build --key=id --json",
                        table,
                        directory.resolve(table + "/" + exportNumber))
                    .assertSuccess()
                    .parseJson()
                    .required("build_id")
                    .asText())
            .toList();
    cluster
        .runInProcess(
            "dataset publish exports --wait",
            "parquet=" + buildIds.get(0),
            "json=" + buildIds.get(1))
        .assertSuccess();
    return buildIds;
  }

  /** Counts the files of {@code buildIds} on all servers. */
  private static long countFiles(LocalCluster nodes, List<String> buildIds) {
    return nodes.getNodes(NodeRole.SERVER).stream()
        .flatMap(server -> listFiles(nodes.getDataDirectory(server.id()).toFile()))
        .filter(file -> buildIds.stream().anyMatch(file.getPath()::contains))
        .count();
  }

  /** Unlike {@link Files#walk}, this tolerates concurrent deletions. */
  private static Stream<File> listFiles(File path) {
    File[] children = path.listFiles();
    return children == null
        ? Stream.of(path)
        : Stream.of(children).flatMap(SparkExportTest::listFiles);
  }

  private static void pushExport(String table, int version, String... options) throws Exception {
    List<Object> arguments =
        new ArrayList<>(List.of("push", table, directory.resolve(table + "/" + version), "--wait"));
    arguments.addAll(OPTIONS_BY_TABLE.get(table));
    arguments.addAll(List.of(options));
    CLUSTER.runCommand(arguments.toArray()).assertSuccess();
  }

  private static Map<String, JsonNode> readExpectedRows(String table, int version)
      throws IOException {
    Map<String, JsonNode> rows = new HashMap<>();
    for (String line : Files.readAllLines(directory.resolve(table + "/" + version + ".expected"))) {
      ObjectNode row = (ObjectNode) Json.MAPPER.readTree(line);
      rows.put(row.remove("id").asText(), row);
    }
    assertThat(rows).hasSize(3_000);
    return rows;
  }

  /** Looks up every key of a table in turn. Closing it throws if a lookup failed or was wrong. */
  private static final class CheckedLoad implements AutoCloseable {
    private final List<Map<String, JsonNode>> rowsByVersion = new ArrayList<>();
    private final Map<Long, Set<String>> checkedKeys = new ConcurrentHashMap<>();
    private final CompletableFuture<?> task;
    private volatile boolean isStopped;

    /** {@code exportNumbers} are the exports that versions 1, 2 and so on hold. */
    CheckedLoad(
        FlipstoreClient client, ExecutorService executor, String table, int... exportNumbers)
        throws IOException {
      for (int exportNumber : exportNumbers) {
        rowsByVersion.add(readExpectedRows(table, exportNumber));
      }
      task =
          CompletableFuture.runAsync(
              () -> assertDoesNotThrow(() -> runLookups(client, table)), executor);
    }

    /** Also returns true after a failure, which {@link #close} reports. */
    boolean hasCheckedKeys(long version, int keyCount) {
      return task.isDone() || checkedKeys.getOrDefault(version, Set.of()).size() >= keyCount;
    }

    @Override
    public void close() {
      isStopped = true;
      task.join();
    }

    private void runLookups(FlipstoreClient client, String table) throws Exception {
      for (int firstKey = 0; !isStopped; firstKey = (firstKey + BATCH_KEY_COUNT) % KEY_RANGE) {
        List<String> keys =
            IntStream.range(firstKey, firstKey + BATCH_KEY_COUNT)
                .mapToObj(index -> Integer.toString(index * KEY_STRIDE % KEY_RANGE))
                .toList();
        List<CompletableFuture<LookupResult>> lookups =
            keys.stream().map(key -> client.getAsync(table, key)).toList();
        for (int index = 0; index < keys.size(); index++) {
          String key = keys.get(index);
          LookupResult result = lookups.get(index).get();
          Object actual = result.isPresent() ? Json.MAPPER.readTree(result.value()) : null;
          assertThat(actual)
              .as("%s, version %d, key %s", table, result.version(), key)
              .isEqualTo(rowsByVersion.get((int) result.version() - 1).get(key));
          checkedKeys
              .computeIfAbsent(result.version(), _ -> ConcurrentHashMap.newKeySet())
              .add(key);
        }
        Thread.sleep(BATCH_INTERVAL);
      }
    }
  }
}
