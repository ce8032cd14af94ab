package io.flipstore.integration.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.builder.BuildSettings;
import io.flipstore.integration.support.CheckedTables;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.load.BenchDriver;
import io.flipstore.load.check.CheckReport;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.generator.LoadGenerator;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.localcluster.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;

/**
 * Four servers that hold two copies of each table, in two groups of one zone or in two zones of one
 * group. Each reaches the blob service through a proxy. Each test loads and checks a table of its
 * own.
 */
final class LoadedCluster implements AutoCloseable {
  static final String BLOB_SERVICE = "blob-service";
  static final int COPY_COUNT = 2;
  static final int PARTITION_COUNT = 12;

  /** Enough that a server's share needs a transfer turn. */
  private static final int KEY_COUNT = 250_000;

  private static final int LOOKUPS_PER_SECOND = 500;

  final TestCluster testCluster;
  final LocalCluster nodes;
  final CoordinatorClient coordinator;
  private final Map<String, FaultyProxy> blobProxiesByServer = new ConcurrentHashMap<>();
  private volatile int blobServicePort;
  private final CheckedTables tables;
  private LoadGenerator load;

  LoadedCluster(int groupsPerZone, String... settings) throws IOException, InterruptedException {
    testCluster =
        TestCluster.start(
            "server-faults",
            options ->
                options
                    .zoneCount(COPY_COUNT / groupsPerZone)
                    .groupsPerZone(groupsPerZone)
                    .serversPerZone(2 * groupsPerZone)
                    .addOverrides(
                        "lookup.cache_size=0",
                        "lookup.warm_up_lookups=0",
                        "swap.heartbeat_interval=200ms",
                        "swap.server_timeout=2s",
                        "swap.settle_time=300ms",
                        "swap.drain_time=100ms")
                    .addOverrides(settings)
                    .addJavaOptions("-XX:TieredStopAtLevel=1")
                    .addServerJavaOptions(
                        "-Xms64m",
                        "-Xmx64m",
                        "-XX:+AlwaysPreTouch",
                        "-XX:NativeMemoryTracking=summary")
                    .processCustomizer(this::connectToProxy));
    nodes = testCluster.getLocalCluster();
    tables =
        new CheckedTables(
            nodes, KEY_COUNT, BuildSettings.DEFAULTS.withPartitionCount(PARTITION_COUNT));
    blobServicePort = nodes.getNode(BLOB_SERVICE).port();
    coordinator = CoordinatorClient.create(nodes.loadConfiguration());
  }

  static void waitUntil(ThrowingRunnable assertion) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsMatching(
            e -> e instanceof IOException || e instanceof UncheckedIOException)
        .untilAsserted(assertion);
  }

  FaultyProxy getBlobProxy(String serverId) {
    return blobProxiesByServer.computeIfAbsent(
        serverId, _ -> new FaultyProxy(() -> blobServicePort));
  }

  void setBlobFault(FaultyProxy.Fault fault) {
    blobProxiesByServer.values().forEach(proxy -> proxy.setFault(fault));
  }

  /** Pushes generation 1 of a new table, and starts checked lookups of it in every zone. */
  BenchDriver startTable() throws IOException {
    return pushAndStartLoad(tables.createTable());
  }

  /** Like {@link #startTable}, but downloads the files before the swap's deadline starts. */
  BenchDriver startStagedTable() throws IOException {
    BenchDriver driver = tables.createTable();
    stageGeneration(driver, 1);
    return pushAndStartLoad(driver);
  }

  private void stageGeneration(BenchDriver driver, int generation) throws IOException {
    String buildId = driver.buildGeneration(generation).getFirst().buildId();
    testCluster.runInProcess("stage --wait", getTable(), buildId).assertSuccess();
  }

  private BenchDriver pushAndStartLoad(BenchDriver driver) throws IOException {
    driver.pushGeneration(1);
    waitForAllCopies();
    load = driver.startLoad(nodes.getZones(), LOOKUPS_PER_SECOND);
    return driver;
  }

  /** Stops the lookups, asserts that every answer was right, and drops the table. */
  CheckReport finishTable() throws IOException {
    CheckReport report = tables.stopAndCheck();
    coordinator.dropTable(getTable());
    assertThat(report.answerCount()).isPositive();
    return report;
  }

  CheckReport finishTableWithoutErrors() throws IOException {
    CheckReport report = finishTable();
    assertThat(report.errorCount()).as("%s", report).isZero();
    return report;
  }

  String getTable() {
    return tables.getDataset().name();
  }

  Dataset getDataset() {
    return tables.getDataset();
  }

  List<String> getServerIds() {
    return nodes.getNodes(NodeRole.SERVER).stream().map(LocalNode::id).toList();
  }

  long readMetric(String id, String name) throws IOException {
    return (long) testCluster.fetchMetric(id, "flipstore_server_" + name);
  }

  long sumMetric(String name) throws IOException {
    long sum = 0;
    for (String id : getServerIds()) {
      sum += readMetric(id, name);
    }
    return sum;
  }

  /** Returns a server's complete partition files of the current table. */
  List<Path> listPartitionFiles(String id) throws IOException {
    try (Stream<Path> paths =
        Files.walk(nodes.getDataDirectory(id).resolve("tables/" + getTable()))) {
      return paths.filter(path -> path.toString().endsWith(".partition")).sorted().toList();
    }
  }

  /** Waits until every partition has a serving replica in each group. */
  void waitForAllCopies() {
    waitUntil(() ->
        assertThat(coordinator.getTableStatus(getTable()).coverage())
            .hasSameSizeAs(nodes.getZones())
            .allMatch(zone -> zone.minReplicaCount() >= COPY_COUNT / nodes.getZones().size()));
  }

  void waitForHealth(String id, ServerHealth... expected) {
    waitUntil(() -> assertThat(coordinator.getServerStatus(id).health()).isIn(List.of(expected)));
  }

  void waitForAnswers() {
    long answerCount = load.getAnswerCount();
    waitUntil(() -> assertThat(load.getAnswerCount()).isGreaterThan(answerCount));
  }

  @Override
  public void close() throws IOException {
    try (testCluster) {
      for (FaultyProxy proxy : blobProxiesByServer.values()) {
        proxy.close();
      }
      tables.close();
    }
  }

  private void connectToProxy(LocalNode node, ProcessBuilder process) {
    if (node.role() == NodeRole.SERVER) {
      process
          .command()
          .addAll(
              List.of(
                  "--set", "blob_store.endpoints=http://" + getBlobProxy(node.id()).getAddress()));
    }
  }
}
