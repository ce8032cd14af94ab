package io.flipstore.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks that the canary evaluates the build, and not the leader, the traffic or one server. */
class CanaryTest {
  private static final int KEY_COUNT = 10_000;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          options -> options.coordinatorCount(3).zoneCount(2).serversPerZone(2).groupsPerZone(1));

  private final AtomicLong highestVersion = new AtomicLong();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private String table;
  private FlipstoreClient client;

  @BeforeEach
  void pushFirstVersion(TestInfo test) throws Exception {
    table = test.getTestMethod().orElseThrow().getName();
    startPush(1, 4).waitForResult().assertSuccess();
    client = CLUSTER.prepareClient("a").build();
  }

  @AfterEach
  void stopTraffic() {
    executor.close();
    client.close();
  }

  @Test
  void buildWithoutTheQueriedKeysIsRolledBackWhenTheLeaderDiesAtTheFirstFlip() throws Exception {
    CoordinatorClient coordinator =
        CoordinatorClient.create(CLUSTER.getLocalCluster().loadConfiguration());
    // A coordinator whose reply takes over a second is listed as unreachable.
    String leaderId =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    coordinator.getCoordinators().stream()
                        .filter(status -> status.role() == CoordinatorRole.LEADER)
                        .findAny(),
                Optional::isPresent)
            .orElseThrow()
            .id();
    startTraffic(800);
    // The server of the one new partition must ask its peer for half of the old version's keys.
    RunningCommand push = startPush(20, 1);
    waitForVersion(2);

    CLUSTER.getLocalCluster().killNode(leaderId);

    JsonNode result = push.waitForResult().assertExitCode(1).parseJson();
    assertThat(result.get("reason").asText()).contains("hit rate fell from 100.0%");
    assertThat(coordinator.getVersionStatus(table, 2).timings().activatedAtMillis())
        .containsOnlyKeys("a");
    waitForVersion(3);
    assertThat(client.get(table, "key-1").isPresent()).isTrue();
  }

  @Test
  void batchOfAbsentKeysDoesNotRollBackAGoodBuild() throws Exception {
    startTraffic(200);
    client.getAll(table, createKeys("key-"));
    RunningCommand push = startPush(1, 4);
    waitForVersion(2);

    client.getAll(table, createKeys("absent-"));

    push.waitForResult().assertSuccess();
  }

  @Test
  void damagedFilesOfOneServerDoNotRollBackAGoodBuild() throws Exception {
    List<Path> oldFiles = listPartitionFiles();
    startTraffic(800);
    RunningCommand push = startPush(1, 64);
    waitForVersion(2);

    List<Path> newFiles =
        listPartitionFiles().stream().filter(file -> !oldFiles.contains(file)).toList();
    assertThat(newFiles).isNotEmpty();
    for (Path file : newFiles) {
      Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
    }
    assertThat(client.getAll(table, createKeys("key-"))).allMatch(result -> result.isPresent());

    push.waitForResult().assertSuccess();
  }

  /** Pushes a build that holds one in {@code keyInterval} of the queried keys, and others. */
  private RunningCommand startPush(int keyInterval, int partitionCount) throws IOException {
    String value = "partitions-" + partitionCount + "-after-" + highestVersion;
    Path rows =
        CLUSTER.writeCsv(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> (index % keyInterval == 0 ? "key-" : "other-") + index)
                .collect(Collectors.toMap(key -> key, key -> value)));
    return CLUSTER.startCommand(
        "push", table, rows, "--partitions", partitionCount, "--wait", "--json");
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the executor.
  private void startTraffic(int lookupsPerSecond) {
    AtomicLong lookupCount = new AtomicLong();
    executor.scheduleAtFixedRate(
        () ->
            client
                .getAsync(table, "key-" + lookupCount.incrementAndGet() % KEY_COUNT)
                .thenAccept(result -> highestVersion.accumulateAndGet(result.version(), Math::max)),
        0,
        1_000_000 / lookupsPerSecond,
        TimeUnit.MICROSECONDS);
  }

  private void waitForVersion(long version) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(2))
        .until(() -> highestVersion.get() >= version);
  }

  private List<Path> listPartitionFiles() throws IOException {
    Path directory =
        CLUSTER.getLocalCluster().getDataDirectory("server-a-0").resolve("tables/" + table);
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.toString().endsWith(".partition")).toList();
    }
  }

  private static List<byte[]> createKeys(String prefix) {
    return IntStream.range(0, 2000).mapToObj(index -> (prefix + index).getBytes(UTF_8)).toList();
  }
}
