package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.status.ChangeCounts;
import io.flipstore.adminapi.status.PlannedChanges;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.state.BuildContent;
import io.flipstore.reconciler.state.BuildSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Evaluates what a build changes in the live records, from the counts of its builder. */
final class ContentChecks {
  private static final double MIN_COLLAPSED_RATIO = 0.99;

  /** The gap to {@link #MIN_COLLAPSED_RATIO} is about 20 standard errors of a full sample. */
  private static final double MAX_VARIED_RATIO = 0.9;

  private ContentChecks() {}

  static List<PlannedChanges> describeChanges(
      Cluster cluster, Map<String, BuildDescription> builds) {
    List<PlannedChanges> changes = new ArrayList<>();
    builds.forEach((name, build) -> {
      Table table = cluster.tables.get(name);
      Version live = table == null ? null : table.findCurrentVersion();
      if (live != null) {
        changes.add(new PlannedChanges(name, live.buildId, build.content().changes()));
      }
    });
    return changes;
  }

  /**
   * Returns why {@code build} must not replace {@code live}, or null.
   *
   * @param currentVersions the versions that are served or on their way to it
   */
  static @Nullable String findRejection(
      Version live, List<Version> currentVersions, BuildDescription build) {
    if (build.buildId().equals(live.buildId)
        || (build.contentDigest() != null
            && build.contentDigest().equals(live.publication.build().contentDigest()))) {
      return null;
    }
    String collapse = findCollapse(live, build.content());
    return collapse != null || !live.table.getPolicy().hasChangeLimit()
        ? collapse
        : findExcess(live, currentVersions, build);
  }

  private static @Nullable String findCollapse(Version live, BuildContent content) {
    Double liveRatio = live.publication.build().content().topValueRatio();
    if (liveRatio == null
        && content.changes() != null
        && content.changes().againstBuildId().equals(live.buildId)) {
      liveRatio = content.baseTopValueRatio();
    }
    Double ratio = content.topValueRatio();
    if (ratio == null
        || ratio < MIN_COLLAPSED_RATIO
        || liveRatio == null
        || liveRatio > MAX_VARIED_RATIO) {
      return null;
    }
    return String.format(
        Locale.ROOT,
        "about %.1f%% of the keys have one value, but the most frequent value of version %d has about %.1f%%",
        100 * ratio,
        live.number,
        100 * liveRatio);
  }

  /** A build made during a swap is counted against that swap's build, which has been accepted. */
  private static @Nullable String findExcess(
      Version live, List<Version> currentVersions, BuildDescription build) {
    ChangeCounts counts = build.content().changes();
    if (counts == null) {
      return describeUnknownCounts(live, build, "its builder counted no changes");
    }
    Version base =
        currentVersions.stream()
            .filter(version ->
                version.number >= live.number && version.buildId.equals(counts.againstBuildId()))
            .findFirst()
            .orElse(null);
    if (base == null) {
      return describeUnknownCounts(
          live, build, "its changes were counted against build " + counts.againstBuildId());
    }
    TablePolicy policy = live.table.getPolicy();
    String excess =
        describeExcess(
            base,
            "removes",
            counts.removedCount(),
            "--max-removed-ratio",
            policy.maxRemovedRatio());
    return excess != null
        ? excess
        : describeExcess(
            base,
            "changes the values of",
            counts.changedCount(),
            "--max-changed-ratio",
            policy.maxChangedRatio());
  }

  private static @Nullable String describeExcess(
      Version base, String action, long count, String option, double maxRatio) {
    BuildSummary summary = base.publication.build();
    double ratio = (double) count / Math.max(1, summary.recordCount());
    return ratio <= maxRatio || maxRatio == 1
        ? null
        : String.format(
            Locale.ROOT,
            "it %s %d of the %d keys of version %d (%.2f%%), and the policy's %s is %s",
            action,
            count,
            summary.recordCount(),
            base.number,
            100 * ratio,
            option,
            maxRatio);
  }

  private static String describeUnknownCounts(Version live, BuildDescription build, String cause) {
    return "the policy limits the removed or changed keys, but %s, and the live build is %s. Build it again, or compare it with 'flipstore diff %s %s'"
        .formatted(cause, live.buildId, live.table.name, build.buildId());
  }
}
