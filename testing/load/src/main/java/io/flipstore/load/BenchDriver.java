package io.flipstore.load;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapBlocker;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.builder.BuildSettings;
import io.flipstore.load.check.CheckReport;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.generator.ClientTarget;
import io.flipstore.load.generator.LoadGenerator;
import io.flipstore.load.generator.LoadTarget;
import io.flipstore.load.generator.Workload;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent.Build;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.load.history.HistoryWriter;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds, publishes and looks up a dataset on a running cluster, and records all of it in one
 * history directory. Not thread-safe.
 *
 * {@snippet :
 * try (BenchDriver driver = new BenchDriver(configuration, Dataset.ofTable("t", 10_000), directory)) {
 *   driver.pushGeneration(1);
 *   driver.startLoad(List.of("a", "b"), 500);
 *   driver.pushGeneration(2);
 *   CheckReport report = driver.stopAndCheck();
 * }
 * }
 */
public final class BenchDriver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BenchDriver.class);

  /** Longer than a wait for admission plus the default swap deadline. */
  private static final Duration SWAP_TIMEOUT = Duration.ofHours(2);

  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration COVERAGE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration WAIT_MESSAGE_INTERVAL = Duration.ofMinutes(1);

  private final Configuration configuration;
  private final Dataset dataset;
  private final Path historyDirectory;
  private final CoordinatorClient coordinator;
  private final GeneratedBuilds builds;
  private final HistoryWriter history;
  private final Map<Integer, List<Build>> buildsByGeneration = new HashMap<>();
  private final List<LoadGenerator> loads = new ArrayList<>();
  private long nextCoverageNanos = System.nanoTime();
  private volatile long nextWaitMessageNanos;

  public BenchDriver(Configuration configuration, Dataset dataset, Path historyDirectory)
      throws IOException {
    this(configuration, dataset, BuildSettings.DEFAULTS, historyDirectory);
  }

  public BenchDriver(
      Configuration configuration,
      Dataset dataset,
      BuildSettings buildSettings,
      Path historyDirectory)
      throws IOException {
    this.configuration = configuration;
    this.dataset = dataset;
    this.historyDirectory = historyDirectory;
    coordinator = CoordinatorClient.create(configuration, LEADER_TIMEOUT);
    builds = new GeneratedBuilds(configuration, buildSettings);
    history = new HistoryWriter(historyDirectory, "versions");
  }

  /** Returns one build per table, building those that the bucket does not have. */
  public List<Build> buildGeneration(int generation) throws IOException {
    List<Build> results = buildsByGeneration.get(generation);
    if (results == null) {
      results = new ArrayList<>();
      for (GeneratedTable table : dataset.getTables()) {
        results.add(builds.findOrBuildGeneration(table, generation));
      }
      history.writeEvents(results);
      buildsByGeneration.put(generation, results);
    }
    return List.copyOf(results);
  }

  /** Publishes {@code generation} of every table, and does not wait for the swaps. */
  public List<PublishResult> publishGeneration(int generation) throws IOException {
    List<Build> generationBuilds = buildGeneration(generation);
    List<PublishResult> results =
        generationBuilds.stream()
            .gather(
                Gatherers.mapConcurrent(
                    generationBuilds.size(), build -> createWaiter().publish(createRequest(build))))
            .toList();
    for (PublishResult result : results) {
      checkPublished(result);
    }
    return results;
  }

  /** Rolls every table back, and does not wait for the swaps. */
  public List<PublishResult> rollBackTables() throws IOException {
    SwapWaiter waiter = createWaiter();
    List<PublishResult> results = new ArrayList<>();
    for (GeneratedTable table : dataset.getTables()) {
      results.add(checkPublished(waiter.rollBack(RollbackRequest.create(table.getName()))));
    }
    return results;
  }

  /** Waits until the swap of each of {@code publishes} has an outcome. */
  public List<VersionStatus> awaitSwaps(List<PublishResult> publishes) {
    SwapWaiter waiter = createWaiter();
    return publishes.stream()
        .map(publish ->
            waiter.waitForOutcome(
                publish.table(), requireNonNull(publish.version()), this::recordProgress))
        .toList();
  }

  /** Publishes {@code generation}, waits, and fails unless it goes live in every table. */
  public void pushGeneration(int generation) throws IOException {
    for (VersionStatus version : awaitSwaps(publishGeneration(generation))) {
      if (version.outcome() != SwapOutcome.LIVE) {
        throw new IOException(describeOutcome(version));
      }
    }
  }

  /** Starts the swaps of {@code step} and waits for their outcomes. */
  public List<VersionStatus> runStep(SwapStep step) throws IOException {
    return awaitSwaps(
        switch (step) {
          case SwapStep.PublishGeneration(int generation) -> publishGeneration(generation);
          case SwapStep.Rollback() -> rollBackTables();
        });
  }

  /** Waits for, and records, the deletion of old files that follows a swap. */
  public void awaitDeletion() throws InterruptedException {
    history.writeEvents(List.of(DeletionWaiter.awaitDeletion(coordinator)));
  }

  /** Starts one client per zone, without warm-up, sending {@code requestsPerSecond} in all. */
  public LoadGenerator startLoad(List<String> zones, double requestsPerSecond) throws IOException {
    return startLoad(zones, 1, Workload.ofRate(requestsPerSecond), Duration.ZERO);
  }

  public LoadGenerator startLoad(
      List<String> zones, int clientsPerZone, Workload workload, Duration warmUp)
      throws IOException {
    List<LoadTarget> targets = ClientTarget.connectClients(configuration, zones, clientsPerZone);
    loads.add(
        LoadGenerator.start(
            TargetKind.LOOKUP, targets, dataset, workload, warmUp, historyDirectory));
    return loads.getLast();
  }

  /** Stops all loads and checks the history. Needs a coordinator leader, but no blob store. */
  public CheckReport stopAndCheck() throws IOException {
    stopLoads();
    recordClusterState();
    return CheckReport.checkHistory(readHistory(), CheckReport.DEFAULT_WINDOW_SECONDS);
  }

  /** Records the published versions and the servers' download counters. */
  public void recordClusterState() {
    history.writeEvents(ClusterRecorder.readEvents(coordinator, dataset.getTables()));
  }

  /** Records the generation of every build that any process has made of the dataset. */
  public void recordStoredBuilds() throws IOException {
    for (GeneratedTable table : dataset.getTables()) {
      history.writeEvents(builds.listBuilds(table));
    }
  }

  public History readHistory() throws IOException {
    return History.readFiles(List.of(historyDirectory));
  }

  public static String describeOutcome(VersionStatus version) {
    return "Version %d of %s: %s%s"
        .formatted(
            version.version(),
            version.table(),
            version.outcome(),
            version.reason() == null ? "" : ": " + version.reason());
  }

  @Override
  public void close() throws IOException {
    try (history;
        builds) {
      stopLoads();
    }
  }

  Dataset getDataset() {
    return dataset;
  }

  Path getHistoryDirectory() {
    return historyDirectory;
  }

  Map<String, Integer> getServerCountsByZone() {
    Map<String, Integer> counts = new TreeMap<>();
    coordinator.getStatus().zones().forEach(zone -> counts.put(zone.name(), zone.serverCount()));
    return counts;
  }

  private void recordProgress(VersionStatus version) {
    logLongWait(
        describeOutcome(version)
            + version.blockers().stream()
                .max(Comparator.comparing(SwapBlocker::isFaulty))
                .map(blocker -> " (" + blocker.serverId() + ": " + blocker.reason() + ")")
                .orElse(""));
    if (System.nanoTime() - nextCoverageNanos >= 0) {
      history.writeEvents(List.of(ClusterRecorder.readCoverage(coordinator)));
      nextCoverageNanos = System.nanoTime() + COVERAGE_INTERVAL.toNanos();
    }
  }

  private void stopLoads() throws IOException {
    for (LoadGenerator load : loads) {
      load.close();
    }
  }

  private SwapWaiter createWaiter() {
    nextWaitMessageNanos = System.nanoTime() + WAIT_MESSAGE_INTERVAL.toNanos();
    return new SwapWaiter(coordinator, SWAP_TIMEOUT, this::logLongWait);
  }

  private void logLongWait(String reason) {
    if (System.nanoTime() - nextWaitMessageNanos >= 0) {
      LOG.warn("Still waiting: {}", reason);
      nextWaitMessageNanos = System.nanoTime() + WAIT_MESSAGE_INTERVAL.toNanos();
    }
  }

  private static PublishResult checkPublished(PublishResult result) throws IOException {
    if (result.state() != PublishResult.State.PUBLISHED) {
      throw new IOException("Cannot publish table " + result.table() + ": " + result.reason());
    }
    return result;
  }

  /**
   * Generations are built and published in any order, so each gets the present as its data time.
   */
  private static PublishRequest createRequest(Build build) {
    return new PublishRequest(
        build.table(),
        BuildId.parse(build.buildId()),
        false,
        UUID.randomUUID().toString(),
        System.currentTimeMillis());
  }
}
