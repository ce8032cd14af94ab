package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.protocol.Durations;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "policy", description = "Show or change a table's checks, soak time and retention.")
final class PolicyCommand extends TableCommand {
  @Option(
      names = "--min-record-count-ratio",
      paramLabel = "RATIO",
      description = "Refuse a version with fewer records than this share of the previous one's.")
  private @Nullable Double minRecordCountRatio;

  @Option(
      names = "--max-removed-ratio",
      paramLabel = "RATIO",
      description = "Refuse a version that removes more than this share of the live keys. 1: off.")
  private @Nullable Double maxRemovedRatio;

  @Option(
      names = "--max-changed-ratio",
      paramLabel = "RATIO",
      description =
          "Refuse a version that changes more than this share of the live values. 1: off.")
  private @Nullable Double maxChangedRatio;

  @Option(
      names = "--soak-time",
      paramLabel = "DURATION",
      description = "How long the first flipped zone is observed, if it has traffic.")
  private @Nullable Duration soakTime;

  @Option(
      names = "--min-lookup-count",
      paramLabel = "COUNT",
      description = "Do not evaluate error and hit rates on fewer lookups.")
  private @Nullable Long minLookupCount;

  @Option(
      names = "--max-error-rate-increase",
      paramLabel = "RATIO",
      description = "Roll back if the share of failed lookups grows by more than this.")
  private @Nullable Double maxErrorRateIncrease;

  @Option(
      names = "--min-hit-rate-ratio",
      paramLabel = "RATIO",
      description = "Roll back if the hit rate falls below this share of the previous version's.")
  private @Nullable Double minHitRateRatio;

  @Option(
      names = "--prefer-errors-to-stale-data",
      arity = "1",
      paramLabel = "BOOLEAN",
      description = "Activate a version that misses its deadline, instead of rolling it back.")
  private @Nullable Boolean prefersErrorsToStaleData;

  @Option(
      names = "--retained-build-count",
      paramLabel = "COUNT",
      description = "Keep at most this many builds in the bucket.")
  private @Nullable Integer retainedBuildCount;

  @Option(
      names = "--retained-build-age",
      paramLabel = "DURATION",
      description = "Keep a build in the bucket for at most this long after its publish.")
  private @Nullable Duration retainedBuildAge;

  @Override
  void runCommand(CoordinatorClient client) {
    Map<String, Object> changes = new TreeMap<>();
    addChange(changes, "min_record_count_ratio", minRecordCountRatio);
    addChange(changes, "max_removed_ratio", maxRemovedRatio);
    addChange(changes, "max_changed_ratio", maxChangedRatio);
    addChange(changes, "soak_millis", soakTime);
    addChange(changes, "min_lookup_count", minLookupCount);
    addChange(changes, "max_error_rate_increase", maxErrorRateIncrease);
    addChange(changes, "min_hit_rate_ratio", minHitRateRatio);
    addChange(changes, "prefers_errors_to_stale_data", prefersErrorsToStaleData);
    addChange(changes, "retained_build_count", retainedBuildCount);
    addChange(changes, "retained_build_age_millis", retainedBuildAge);
    TablePolicy policy =
        changes.isEmpty()
            ? client.getTableStatus(table.getName()).policy()
            : client.updatePolicy(table.getName(), changes);
    output.printResult(policy, () -> formatPolicy(policy));
  }

  private static void addChange(Map<String, Object> changes, String name, @Nullable Object value) {
    if (value != null) {
      changes.put(name, value instanceof Duration duration ? duration.toMillis() : value);
    }
  }

  private static String formatPolicy(TablePolicy policy) {
    TextTable text = new TextTable("SETTING", "VALUE");
    text.addRow("min-record-count-ratio", policy.minRecordCountRatio());
    text.addRow("max-removed-ratio", policy.maxRemovedRatio());
    text.addRow("max-changed-ratio", policy.maxChangedRatio());
    text.addRow("soak-time", Durations.format(Duration.ofMillis(policy.soakMillis())));
    text.addRow("min-lookup-count", policy.minLookupCount());
    text.addRow("max-error-rate-increase", policy.maxErrorRateIncrease());
    text.addRow("min-hit-rate-ratio", policy.minHitRateRatio());
    text.addRow("prefer-errors-to-stale-data", policy.prefersErrorsToStaleData());
    text.addRow("retained-build-count", policy.retainedBuildCount());
    text.addRow("retained-build-age", Formats.formatMillis(policy.retainedBuildAgeMillis()));
    return text.toString();
  }
}
