package io.flipstore.reconciler.state;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.SuppressionListId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The versions, the staged build and the request ids of a {@link TableRecord}, as the bucket stores
 * them for a restore. Its size is bounded: reasons are truncated, and columns are left to the
 * manifests.
 */
public record TableHistory(
    long highestVersion,
    List<VersionRecord> versions,
    @Nullable StagedBuildRecord stagedBuild,
    boolean hasDiscardedStagedBuild,
    List<String> appliedRequestIds,
    List<BuildId> requestedBuildIds,
    SuppressionListId suppressionList) {
  private static final int MAX_REASON_LENGTH = 600;

  public TableHistory {
    versions = List.copyOf(versions);
    appliedRequestIds = Objects.requireNonNullElse(appliedRequestIds, List.of());
    requestedBuildIds = Objects.requireNonNullElse(requestedBuildIds, List.of());
    suppressionList = Objects.requireNonNullElse(suppressionList, SuppressionListId.NONE);
  }

  public static TableHistory fromRecord(TableRecord table) {
    StagedBuildRecord staged = table.stagedBuild();
    return new TableHistory(
        table.highestVersion(),
        table.versions().stream().map(TableHistory::shortenVersion).toList(),
        staged == null
            ? null
            : new StagedBuildRecord(
                removeColumns(staged.build()),
                staged.requestedAtMillis(),
                staged.replacedBuildId()),
        table.hasDiscardedStagedBuild(),
        table.appliedRequestIds(),
        table.requestedBuildIds(),
        table.suppressionList());
  }

  static String truncateReason(String reason) {
    return reason.length() <= MAX_REASON_LENGTH
        ? reason
        : reason.substring(0, reason.offsetByCodePoints(MAX_REASON_LENGTH, -1)) + "...";
  }

  private static VersionRecord shortenVersion(VersionRecord version) {
    String reason = version.reason();
    return new VersionRecord(
        version.publication().withBuild(removeColumns(version.publication().build())),
        version.stage(),
        version.outcome(),
        reason == null ? null : truncateReason(reason),
        version.flags(),
        version.publishedAtMillis(),
        version.activatedAtMillis(),
        version.finishedAtMillis(),
        version.latency(),
        version.aliasKeys(),
        List.of(),
        version.hasPassedCanary());
  }

  private static BuildSummary removeColumns(BuildSummary build) {
    return new BuildSummary(
        build.buildId(),
        build.hashSeed(),
        build.formatVersion(),
        build.recordCount(),
        build.sizeBytes(),
        build.partitionCount(),
        build.builtAtMillis(),
        "",
        List.of(),
        build.contentDigest(),
        Map.of(),
        List.of(),
        build.savedBytes(),
        build.content());
  }
}
