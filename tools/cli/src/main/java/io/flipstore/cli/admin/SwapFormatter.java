package io.flipstore.cli.admin;

import io.flipstore.control.status.SwapBlocker;
import io.flipstore.control.status.VersionStatus;
import io.flipstore.control.status.VersionTimings;
import io.flipstore.control.status.ZoneProgress;
import io.flipstore.service.ByteSize;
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
      parts.add(
          version.zones().stream()
              .map(SwapFormatter::formatZone)
              .collect(Collectors.joining(", ")));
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
    List<SwapBlocker> faulty = version.blockers().stream().filter(SwapBlocker::isFaulty).toList();
    Stream<SwapBlocker> blockers =
        faulty.isEmpty()
            ? version.blockers().stream().limit(1)
            : faulty.stream().limit(MAX_BLOCKER_COUNT);
    return "%s version %d: %s%s"
        .formatted(
            version.table(),
            version.version(),
            String.join("; ", parts),
            blockers.map(SwapFormatter::formatBlocker).collect(Collectors.joining()));
  }

  private static String formatZone(ZoneProgress zone) {
    long percent = zone.downloadedBytes() * 100 / Math.max(1, zone.totalBytes());
    return "zone " + zone.zone() + " " + (zone.isActive() ? "flipped" : percent + "%");
  }

  private static String formatBlocker(SwapBlocker blocker) {
    return "\n  %s %s (%s left): %s"
        .formatted(
            blocker.isFaulty() ? "held back by" : "waiting for",
            blocker.serverId(),
            ByteSize.format(blocker.remainingBytes()),
            blocker.reason());
  }
}
