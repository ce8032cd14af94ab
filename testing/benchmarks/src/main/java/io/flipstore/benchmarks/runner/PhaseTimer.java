package io.flipstore.benchmarks.runner;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.flipstore.load.history.HistoryEvent.Publish;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Divides the time of one table's swap into phases, from samples of the cluster status. */
final class PhaseTimer {
  private final String table;
  private final long previousVersion;
  private final Map<String, Double> phaseSeconds = new LinkedHashMap<>();
  private JsonNode version = MissingNode.getInstance();
  private String phase = "checks";
  private long sampleMillis;

  /** {@code status} is from before the publish, which starts at {@code startMillis}. */
  PhaseTimer(String table, JsonNode status, long startMillis) {
    this.table = table;
    previousVersion =
        streamVersions(status).mapToLong(entry -> entry.path("version").asLong()).max().orElse(0);
    sampleMillis = startMillis;
  }

  void addSample(JsonNode status, long nowMillis) {
    if (!isFinished()) {
      phaseSeconds.merge(phase, (nowMillis - sampleMillis) / 1000.0, Double::sum);
      sampleMillis = nowMillis;
      version =
          streamVersions(status)
              .filter(entry -> entry.path("version").asLong() > previousVersion)
              .findFirst()
              .orElse(version);
      phase = findPhase(status);
    }
  }

  boolean isFinished() {
    return !version.path("outcome").asText("pending").equals("pending");
  }

  Map<String, Double> getPhaseSeconds() {
    return phaseSeconds;
  }

  long getSizeBytes() {
    return version.path("size_bytes").asLong();
  }

  Publish toPublish() {
    JsonNode timings = version.path("timings");
    Map<String, Long> activations = new TreeMap<>();
    timings
        .path("activated_at_millis")
        .forEachEntry((zone, millis) -> activations.put(zone, millis.asLong()));
    // The status omits a version that was rolled back, and shows the rollback in its place.
    boolean isRollback = version.path("kind").asText().contains("rollback");
    return new Publish(
        table,
        version.path("version").asLong(),
        version.path("build_id").asText(),
        isRollback ? "rolled_back" : version.path("outcome").asText(),
        timings.path("requested_at_millis").asLong(),
        timings.path("deadline_at_millis").asLong(Long.MAX_VALUE),
        activations,
        timings.path("finished_at_millis").asLong());
  }

  /** Takes the phase that the status names, and infers it for a release that names none. */
  private String findPhase(JsonNode status) {
    JsonNode waiting =
        status
            .path("waiting_publishes")
            .valueStream()
            .filter(entry -> entry.path("table").asText().equals(table))
            .findAny()
            .orElse(MissingNode.getInstance());
    JsonNode namedPhase = (version.isMissingNode() ? waiting : version).path("phase");
    if (namedPhase.isTextual()) {
      return namedPhase.asText();
    }
    if (version.isMissingNode()) {
      return waiting.path("reason").asText("checked").contains("checked") ? "checks" : "admission";
    }
    JsonNode timings = version.path("timings");
    if (!timings.hasNonNull("published_at_millis")) {
      return "admission";
    }
    List<JsonNode> inactiveZones =
        version
            .path("zones")
            .valueStream()
            .filter(zone -> !zone.path("is_active").asBoolean())
            .toList();
    if (inactiveZones.isEmpty()) {
      return "drain";
    }
    if (inactiveZones.stream()
        .anyMatch(
            zone -> zone.path("downloaded_bytes").asLong() < zone.path("total_bytes").asLong())) {
      return "download";
    }
    if (inactiveZones.stream().anyMatch(zone -> isWarming(status, zone.path("zone").asText()))) {
      return "warming";
    }
    return timings.path("activated_at_millis").isEmpty() ? "flip" : "canary";
  }

  private boolean isWarming(JsonNode status, String zone) {
    return status
        .path("events")
        .valueStream()
        .filter(event ->
            event.path("occurred_at_millis").asLong()
                >= version.at("/timings/published_at_millis").asLong())
        .map(event -> event.path("message").asText())
        .anyMatch(message ->
            message.startsWith("Zone " + zone + " is warming") && message.contains(table));
  }

  private Stream<JsonNode> streamVersions(JsonNode status) {
    return status
        .path("tables")
        .valueStream()
        .filter(entry -> entry.path("name").asText().equals(table))
        .flatMap(entry -> entry.path("versions").valueStream());
  }
}
