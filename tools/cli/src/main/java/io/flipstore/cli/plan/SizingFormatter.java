package io.flipstore.cli.plan;

import io.flipstore.cli.EnumNames;
import io.flipstore.reconciler.FleetSizing;
import io.flipstore.runtime.ByteSize;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Formats two fleets side by side. */
final class SizingFormatter {
  private final StringBuilder text = new StringBuilder();
  private final FleetSizing first;
  private final FleetSizing second;

  private SizingFormatter(FleetSizing first, FleetSizing second) {
    this.first = first;
    this.second = second;
  }

  static String formatSizings(FleetSizing first, FleetSizing second) {
    SizingFormatter formatter = new SizingFormatter(first, second);
    formatter.addRows();
    return formatter.text + "All figures are extrapolated from the given sizes and rates.";
  }

  private void addRows() {
    addRow("Groups per zone", FleetSizing::groupsPerZone);
    addRow("Servers", FleetSizing::serverCount);
    for (FleetSizing.Resource resource : FleetSizing.Resource.values()) {
      addRow(
          "  Minimum for " + EnumNames.formatName(resource),
          sizing -> sizing.minServerCounts().getOrDefault(resource, 0L));
    }
    addRow(
        "Swap time",
        sizing -> sizing.swapSeconds() / 60 + " min " + sizing.swapSeconds() % 60 + " s");
    addSizeRow("Bucket output per second", FleetSizing::blobStoreBytesPerSecond);
    text.append("Per server\n");
    addSizeRow("  Live data", FleetSizing::liveBytesPerServer);
    addSizeRow("  Disk, recommended", FleetSizing::recommendedDiskBytesPerServer);
    addSizeRow("  Disk without rollback files", FleetSizing::minDiskBytesPerServer);
    addSizeRow("  Index memory", FleetSizing::indexMemoryBytesPerServer);
    addRow("  Lookups/s at peak", FleetSizing::lookupsPerSecondPerServer);
    addRow("  In a swap with a zone down", FleetSizing::worstLookupsPerSecondPerServer);
    addSizeRow("  Staged in a swap", FleetSizing::swapBytesPerServer);
    addSizeRow("  Downloaded in a swap", FleetSizing::downloadBytesPerServer);
    text.append("Per day\n");
    addSizeRow("  Disk writes per server", sizing -> sizing.perDay().diskBytesPerServer());
    addRow(
        "  Drive writes (DWPD)",
        sizing -> String.format(Locale.ROOT, "%.2f", sizing.perDay().driveWrites()));
    addSizeRow("  Bucket uploads", sizing -> sizing.perDay().bucketUploadBytes());
    addSizeRow("  Bucket downloads", sizing -> sizing.perDay().bucketDownloadBytes());
    addSizeRow("  Cross-zone hedges, at most", sizing -> sizing.perDay().maxCrossZoneBytes());
  }

  private void addSizeRow(String label, ToLongFunction<FleetSizing> getBytes) {
    addRow(label, sizing -> ByteSize.format(getBytes.applyAsLong(sizing)));
  }

  private void addRow(String label, Function<FleetSizing, Object> getValue) {
    text.append("%-30s%14s%14s\n".formatted(label, getValue.apply(first), getValue.apply(second)));
  }
}
