package io.flipstore.benchmarks.runner;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Build;
import io.flipstore.load.history.HistoryEvent.Publish;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Swaps all tables to the next generation, and times the swap. */
final class Swapper {
  /** What the publisher keeps between its actions. */
  private record State(List<Build> builds, List<Publish> publishes, int swapCount) {}

  private interface Gauge {
    long fetchValue() throws IOException, InterruptedException;
  }

  private static final long NEGLIGIBLE_SURPLUS_BYTES = 16 << 20;

  private final Host host;
  private final List<String> publishOptions;
  private final ClusterApi api;

  Swapper(Host host, List<String> publishOptions) {
    this.host = host;
    this.publishOptions = publishOptions;
    api = new ClusterApi(host.topology());
  }

  static void saveBuilds(Host host, List<Build> builds) throws IOException {
    Files.write(getStateFile(host), Json.toBytes(new State(builds, List.of(), 0)));
  }

  /** Returns the records that say which generation each version must answer with. */
  List<HistoryEvent> readVersionEvents() throws IOException {
    State state = readState();
    return Stream.<HistoryEvent>concat(state.builds().stream(), state.publishes().stream())
        .toList();
  }

  /**
   * Waits until all servers are serving, or their number has not risen for {@code timeoutSeconds}.
   * Returns the number of those that are not.
   */
  long awaitServers(int timeoutSeconds) throws IOException, InterruptedException {
    int serverCount = host.topology().getNodes(Role.SERVER).size();
    return awaitZero(
        () -> serverCount - streamServingServers(api.fetchStatus()).count(), timeoutSeconds);
  }

  Swap swapTables() throws IOException, InterruptedException {
    State state = readState();
    int generation = state.swapCount() % host.settings().getInt("generations") + 1;
    List<Build> builds =
        state.builds().stream().filter(build -> build.generation() == generation).toList();
    JsonNode before = api.fetchStatus();
    long startMillis = System.currentTimeMillis();
    List<PhaseTimer> timers =
        builds.stream().map(build -> new PhaseTimer(build.table(), before, startMillis)).toList();
    Future<List<?>> commands = Tasks.startTask(() -> publishBuilds(builds));
    DownloadTimer downloads = new DownloadTimer(before);
    long deadlineMillis = startMillis + host.settings().getInt("swap_timeout") * 1000L;
    while (!timers.stream().allMatch(PhaseTimer::isFinished)
        && System.currentTimeMillis() < deadlineMillis) {
      Thread.sleep(host.settings().getInt("status_interval_millis"));
      if (commands.isDone()) {
        Tasks.awaitResult(commands);
      }
      JsonNode status = api.fetchStatus();
      timers.forEach(timer -> timer.addSample(status, System.currentTimeMillis()));
      downloads.addSample(status, System.currentTimeMillis());
    }
    long finishedMillis = System.currentTimeMillis();
    List<Publish> publishes = timers.stream().map(PhaseTimer::toPublish).toList();
    Files.write(
        getStateFile(host),
        Json.toBytes(
            new State(
                state.builds(),
                Stream.concat(state.publishes().stream(), publishes.stream()).toList(),
                state.swapCount() + 1)));
    awaitZero(this::fetchSurplusBytes, host.settings().getInt("deletion_timeout"));

    JsonNode after = api.fetchStatus();
    downloads.addSample(after, System.currentTimeMillis());
    double writtenBytes =
        timers.stream().mapToDouble(timer -> (double) timer.getSizeBytes()).sum()
            * after.path("zones").size()
            * host.settings().getInt("groups_per_zone");
    Map<String, Map<String, Double>> phases = new TreeMap<>();
    timers.forEach(timer -> phases.put(timer.toPublish().table(), timer.getPhaseSeconds()));
    PhaseTimer last =
        Collections.max(
            timers, Comparator.comparingLong(timer -> timer.toPublish().finishedMillis()));
    double transferSeconds = sumIncrease(before, after, "download_millis") / 1000;
    return new Swap(
        startMillis,
        finishedMillis,
        System.currentTimeMillis(),
        last.getPhaseSeconds(),
        phases,
        transferSeconds == 0 ? 0 : writtenBytes / transferSeconds,
        sumIncrease(before, after, "downloaded_bytes") / Math.max(1, writtenBytes),
        publishes,
        downloads.getDownloads());
  }

  /** Generations are published in rotation, so each gets the present as its data time. */
  private List<?> publishBuilds(List<Build> builds) throws IOException, InterruptedException {
    if (!host.settings().isEnabled("publish_through_api")) {
      return Tasks.mapConcurrently(builds, builds.size(), this::runPublishCommand);
    }
    ApiPublisher publisher =
        new ApiPublisher(publishOptions, Duration.ofSeconds(host.settings().getInt("timeout")));
    return Tasks.mapConcurrently(builds, builds.size(), publisher::publishBuild);
  }

  private String runPublishCommand(Build build) throws IOException, InterruptedException {
    return Commands.runCommand(
        host.getServerRelease().getLauncher(),
        "publish",
        build.table(),
        build.buildId(),
        "--config=" + RunDirectory.getAdminConfigFile(),
        "--data-time=" + Instant.now(),
        publishOptions);
  }

  /** Returns the last value, once it is 0 or has not fallen for {@code timeoutSeconds}. */
  private long awaitZero(Gauge gauge, int timeoutSeconds) throws IOException, InterruptedException {
    long lowestValue = Long.MAX_VALUE;
    long deadlineMillis = Long.MAX_VALUE;
    long value;
    while ((value = gauge.fetchValue()) > 0 && System.currentTimeMillis() < deadlineMillis) {
      if (value < lowestValue) {
        lowestValue = value;
        deadlineMillis = System.currentTimeMillis() + timeoutSeconds * 1000L;
      }
      Thread.sleep(host.settings().getInt("status_interval_millis"));
    }
    return value;
  }

  private long fetchSurplusBytes() throws IOException, InterruptedException {
    return streamServingServers(api.fetchStatus())
        .mapToLong(server ->
            server.at("/resources/disk_used_bytes").asLong()
                - server.path("assigned_bytes").asLong())
        .filter(bytes -> bytes > NEGLIGIBLE_SURPLUS_BYTES)
        .sum();
  }

  private State readState() throws IOException {
    return Json.parse(Files.readAllBytes(getStateFile(host)), State.class);
  }

  private static Path getStateFile(Host host) {
    return host.dataDirectory().resolve("versions.json");
  }

  private static Stream<JsonNode> streamServingServers(JsonNode status) {
    return status
        .path("servers")
        .valueStream()
        .filter(server -> server.path("health").asText().equals("serving"));
  }

  /** Sums the increase of a counter over all servers. A restart resets a server's counters. */
  private static double sumIncrease(JsonNode before, JsonNode after, String counter) {
    Map<String, Double> initialValues = new HashMap<>();
    before
        .path("servers")
        .forEach(server ->
            initialValues.put(
                server.path("id").asText(), server.path("resources").path(counter).asDouble()));
    double sum = 0;
    for (JsonNode server : after.path("servers")) {
      double value = server.path("resources").path(counter).asDouble();
      double initialValue = initialValues.getOrDefault(server.path("id").asText(), 0.0);
      sum += value < initialValue ? value : value - initialValue;
    }
    return sum;
  }
}
