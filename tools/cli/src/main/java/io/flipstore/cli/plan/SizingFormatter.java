package io.flipstore.cli.plan;

import io.flipstore.cli.EnumNames;
import io.flipstore.reconciler.sizing.FleetSizing;
import io.flipstore.reconciler.sizing.Limit;
import io.flipstore.reconciler.sizing.MonthlyCost;
import io.flipstore.reconciler.sizing.ServerCapacity;
import io.flipstore.reconciler.sizing.SizingChange;
import io.flipstore.runtime.ByteSize;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Formats two fleets side by side, and the advice for the first. */
final class SizingFormatter {
  private final StringBuilder text = new StringBuilder();
  private final FleetSizing first;
  private final FleetSizing second;

  private SizingFormatter(FleetSizing first, FleetSizing second) {
    this.first = first;
    this.second = second;
  }

  static String formatSizings(
      FleetSizing first,
      FleetSizing second,
      ServerCapacity server,
      List<Advice> advice,
      Optional<Function<FleetSizing, MonthlyCost>> costs) {
    SizingFormatter formatter = new SizingFormatter(first, second);
    formatter.addRows();
    costs.ifPresent(formatter::addCosts);
    formatter.addAdvice(server, advice);
    return formatter.text + "\nAll figures are extrapolated from the given sizes and rates.";
  }

  private void addAdvice(ServerCapacity server, List<Advice> advice) {
    text.append(
        "\nWith %d %s per zone, the limit is the %s.\n%s\n\n"
            .formatted(
                first.groupsPerZone(),
                first.groupsPerZone() == 1 ? "group" : "groups",
                EnumNames.formatName(first.limit()),
                describeLimit(first.limit(), server)));
    addAdviceRow("Change", "Servers", "Limit", "Swap time", "Bucket/s");
    for (Advice row : advice) {
      addAdviceRow(
          row.changes().size() == 1 ? describeChange(row.changes().getFirst()) : "All of these",
          row.serverCount(),
          EnumNames.formatName(row.limit()),
          formatSeconds(row.swapSeconds()),
          ByteSize.format(row.blobStoreBytesPerSecond()));
    }
  }

  private void addAdviceRow(Object... cells) {
    text.append("%-36s%8s  %-16s%13s%10s\n".formatted(cells));
  }

  private static String describeLimit(Limit limit, ServerCapacity server) {
    return switch (limit) {
      case DISK_SPACE ->
          "Fewer servers of %s (--server-disk) cannot hold the live, rollback and new versions."
              .formatted(ByteSize.format(server.diskBytes()));
      case LOOKUP_RATE ->
          "At %d lookups/s each (--server-rate), fewer servers cannot carry the peak in a swap with a zone down."
              .formatted(server.lookupsPerSecond());
      case DOWNLOAD_RATE ->
          "At %s/s each (--transfer-rate), fewer servers cannot download a swap before its deadline."
              .formatted(ByteSize.format(server.downloadBytesPerSecond()));
      case DISK_WRITE_RATE ->
          "At %s/s each (--staging-rate), fewer servers cannot write a swap before its deadline."
              .formatted(ByteSize.format(server.writeBytesPerSecond()));
      case REBUILD_RATE ->
          "Fewer servers cannot transfer a day's rebuilds (--rebuilds-per-day) in a day.";
    };
  }

  private static String describeChange(SizingChange change) {
    return switch (change) {
      case PATCHES -> "Patches, if " + SizingChange.PATCHED_PERCENT + "% of the rows change";
      case STAGE -> "'stage' before each publish";
      case HALF_SWAP_BYTES -> "Half as many bytes swap at once";
      case DOUBLE_WRITE_RATE -> "Disks that write twice as fast";
      case DOUBLE_DOWNLOAD_RATE -> "A network that is twice as fast";
      case DOUBLE_DISK_SPACE -> "Twice the disk space per server";
      case DOUBLE_LOOKUP_RATE -> "Twice the lookups per server";
    };
  }

  private static String formatSeconds(long seconds) {
    return seconds / 60 + " min " + seconds % 60 + " s";
  }

  private void addRows() {
    addRow("Groups per zone", FleetSizing::groupsPerZone);
    addRow("Servers", FleetSizing::serverCount);
    for (FleetSizing.Resource resource : FleetSizing.Resource.values()) {
      addRow(
          "  Minimum for " + EnumNames.formatName(resource),
          sizing -> sizing.minServerCounts().getOrDefault(resource, 0L));
    }
    addRow("Swap time", sizing -> formatSeconds(sizing.swapSeconds()));
    addSizeRow("Bucket output per second", FleetSizing::blobStoreBytesPerSecond);
    text.append("Per server\n");
    addSizeRow("  Live data", FleetSizing::liveBytesPerServer);
    addSizeRow("  Disk, recommended", FleetSizing::recommendedDiskBytesPerServer);
    addSizeRow("  Disk without rollback files", FleetSizing::minDiskBytesPerServer);
    addSizeRow("  Index memory", FleetSizing::indexMemoryBytesPerServer);
    addRow("  Lookups/s at peak", FleetSizing::lookupsPerSecondPerServer);
    addRow("  In a swap with a zone down", FleetSizing::worstLookupsPerSecondPerServer);
    addSizeRow("  Written in a swap", FleetSizing::swapBytesPerServer);
    addSizeRow("  Written per second", FleetSizing::writeBytesPerSecond);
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

  private void addCosts(Function<FleetSizing, MonthlyCost> computeCost) {
    text.append("Cost per month\n");
    addCostRow("  Servers", computeCost.andThen(MonthlyCost::servers));
    addCostRow("  Bucket storage", computeCost.andThen(MonthlyCost::storage));
    addCostRow("  Bucket requests", computeCost.andThen(MonthlyCost::requests));
    addCostRow("  Cross-zone traffic", computeCost.andThen(MonthlyCost::crossZone));
    addCostRow("  Total", computeCost.andThen(MonthlyCost::total));
  }

  private void addCostRow(String label, Function<FleetSizing, Double> getAmount) {
    addRow(label, sizing -> String.format(Locale.ROOT, "%,.2f", getAmount.apply(sizing)));
  }

  private void addSizeRow(String label, ToLongFunction<FleetSizing> getBytes) {
    addRow(label, sizing -> ByteSize.format(getBytes.applyAsLong(sizing)));
  }

  private void addRow(String label, Function<FleetSizing, Object> getValue) {
    text.append("%-30s%14s%14s\n".formatted(label, getValue.apply(first), getValue.apply(second)));
  }
}
