package io.flipstore.cli.admin;

import io.flipstore.adminapi.status.StagedBuildStatus;
import io.flipstore.adminapi.status.SuppressionStatus;
import io.flipstore.adminapi.status.SwapBlocker;
import io.flipstore.adminapi.status.SwapStall;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.VersionTimings;
import io.flipstore.adminapi.status.ZoneProgress;
import io.flipstore.cli.EnumNames;
import io.flipstore.runtime.ByteSize;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes a pending swap: progress per zone, the estimated finish and what holds it back. */
final class SwapFormatter {
  private static final int MAX_BLOCKER_COUNT = 3;

  private SwapFormatter() {}

  static String formatProgress(VersionStatus version) {
    List<String> parts = new ArrayList<>();
    if (!version.zones().isEmpty()) {
      parts.add(formatZones(version.zones()));
    }
    if (version.phase() != null) {
      parts.add("phase: " + version.phase());
    }
    SwapStall stall = version.stall();
    if (stall != null) {
      parts.add("stalled: " + stall.reason());
      parts.add(
          EnumNames.formatName(stall.action())
              + " in "
              + Formats.formatMillis(stall.actionRemainingMillis()));
    }
    VersionTimings timings = version.timings();
    Long estimatedMillis = timings.estimatedRemainingMillis();
    if (estimatedMillis != null) {
      parts.add(
          estimatedMillis.equals(timings.deadlineRemainingMillis())
              ? "too slow to finish before the deadline"
              : "about " + Formats.formatMillis(estimatedMillis) + " left");
    }
    if (timings.deadlineRemainingMillis() != null) {
      parts.add("deadline in " + Formats.formatMillis(timings.deadlineRemainingMillis()));
    }
    String reason = version.reason();
    if (reason != null
        && version.blockers().stream().noneMatch(blocker -> reason.endsWith(blocker.reason()))) {
      parts.add(reason);
    }
    return "%s version %d: %s%s"
        .formatted(
            version.table(),
            version.version(),
            String.join("; ", parts),
            formatBlockers(version.blockers()));
  }

  static String formatStagedBuild(StagedBuildStatus staged) {
    return "%s staged build %s (%s, since %s): %s"
        .formatted(
            staged.table(),
            staged.buildId(),
            ByteSize.format(staged.sizeBytes()),
            Formats.formatTime(staged.requestedAtMillis()),
            staged.isReady()
                ? "ready to publish" + formatIncompleteZones(staged.incompleteZones())
                : formatZones(staged.zones()) + formatBlockers(staged.blockers()));
  }

  static String formatIncompleteZones(List<String> zones) {
    return zones.isEmpty() ? "" : ", except in zone " + String.join(", ", zones) + " (unreachable)";
  }

  private static String formatZones(List<ZoneProgress> zones) {
    return zones.stream().map(SwapFormatter::formatZone).collect(Collectors.joining(", "));
  }

  private static String formatBlockers(List<SwapBlocker> blockers) {
    List<SwapBlocker> faulty = blockers.stream().filter(SwapBlocker::isFaulty).toList();
    Stream<SwapBlocker> shown =
        faulty.isEmpty() ? blockers.stream().limit(1) : faulty.stream().limit(MAX_BLOCKER_COUNT);
    return shown.map(SwapFormatter::formatBlocker).collect(Collectors.joining());
  }

  private static String formatZone(ZoneProgress zone) {
    long percent = zone.downloadedBytes() * 100 / Math.max(1, zone.totalBytes());
    return "zone "
        + zone.zone()
        + " "
        + (zone.isActive() ? "flipped" : zone.isProgressUnknown() ? "unknown" : percent + "%");
  }

  private static String formatBlocker(SwapBlocker blocker) {
    return "\n  %s %s (%s): %s"
        .formatted(
            blocker.isFaulty() ? "held back by" : "waiting for",
            blocker.serverId(),
            blocker.isProgressUnknown()
                ? "progress unknown"
                : ByteSize.format(blocker.remainingBytes()) + " left",
            blocker.reason());
  }

  static String formatSuppression(String table, SuppressionStatus status) {
    return "Suppressed keys in table %s: %s"
            .formatted(table, Formats.formatCount(status.list().keyCount()))
        + (status.waitReason() == null
            ? ""
            : "; the last change is not in effect everywhere: " + status.waitReason());
  }
}
