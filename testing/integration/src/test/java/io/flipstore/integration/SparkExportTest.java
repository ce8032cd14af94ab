package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.runtime.Json;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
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
    Map<String, JsonNode> firstRows = readExpectedRows(table, 1);
    Map<Long, Map<String, JsonNode>> rowsByVersion =
        Map.of(1L, firstRows, 2L, readExpectedRows(table, 2), 3L, firstRows);
    Map<Long, Set<String>> checkedKeys = new ConcurrentHashMap<>();
    AtomicBoolean isStopped = new AtomicBoolean();
    pushExport(table, 1, "--key=id");
    Future<?> load =
        executor.submit(() -> {
          for (int firstKey = 0;
              !isStopped.get();
              firstKey = (firstKey + BATCH_KEY_COUNT) % KEY_RANGE) {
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
                  .isEqualTo(rowsByVersion.get(result.version()).get(key));
              checkedKeys
                  .computeIfAbsent(result.version(), _ -> ConcurrentHashMap.newKeySet())
                  .add(key);
            }
            Thread.sleep(BATCH_INTERVAL);
          }
          return null;
        });
    try {
      waitUntilAllKeysChecked(checkedKeys, 1, load);
      // The live version supplies the key column.
      pushExport(table, 2);
      waitUntilAllKeysChecked(checkedKeys, 2, load);
      CLUSTER.runCommand("rollback", table, "--wait").assertSuccess();
      waitUntilAllKeysChecked(checkedKeys, 3, load);
    } finally {
      isStopped.set(true);
    }
    load.get();
  }

  private static void waitUntilAllKeysChecked(
      Map<Long, Set<String>> checkedKeys, long version, Future<?> load) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> load.isDone() || checkedKeys.getOrDefault(version, Set.of()).size() == KEY_RANGE);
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
}
