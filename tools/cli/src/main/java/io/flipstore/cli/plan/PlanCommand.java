package io.flipstore.cli.plan;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.UsageException;
import io.flipstore.localcluster.init.ClusterFiles;
import io.flipstore.reconciler.sizing.FleetSizing;
import io.flipstore.reconciler.sizing.Measurements;
import io.flipstore.reconciler.sizing.MonthlyCost;
import io.flipstore.reconciler.sizing.ServerCapacity;
import io.flipstore.reconciler.sizing.SizingInput;
import io.flipstore.reconciler.sizing.Workload;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.Json;
import io.flipstore.server.config.ServerSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "plan",
    description = "Estimate the servers, disk, memory, bandwidth and swap time for a workload.",
    showDefaultValues = true,
    sortOptions = false)
final class PlanCommand implements Callable<Integer> {

  @Option(
      names = "--keys",
      paramLabel = "COUNT",
      converter = CountConverter.class,
      description = "Keys in all tables, such as 400B.")
  private @Nullable Long keyCount;

  @Option(
      names = "--record-bytes",
      paramLabel = "SIZE",
      defaultValue = "50",
      description = "Mean length of a key and its value.")
  private ByteSize recordSize;

  @Option(
      names = "--bytes",
      paramLabel = "SIZE",
      description = "Size of all tables before replication, in place of keys times record bytes.")
  private @Nullable ByteSize totalSize;

  @Option(
      names = "--swap-bytes",
      paramLabel = "SIZE",
      description = "Size of the tables that swap at the same time. By default, all of them.")
  private @Nullable ByteSize swapSize;

  @Option(
      names = "--rate",
      paramLabel = "COUNT",
      required = true,
      converter = CountConverter.class,
      description = "Peak lookups per second, such as 500k.")
  private Long lookupRate;

  @Option(names = "--zones", paramLabel = "COUNT", defaultValue = "3", description = "Zones.")
  private int zoneCount;

  @Option(
      names = "--groups-per-zone",
      paramLabel = "COUNT",
      defaultValue = "" + ClusterFiles.DEFAULT_GROUPS_PER_ZONE,
      description = "Copies in each zone.")
  private int groupsPerZone;

  @Option(
      names = "--server-disk",
      paramLabel = "SIZE",
      defaultValue = "1.9TB",
      description = "Disk capacity of one server.")
  private ByteSize serverDisk;

  @Option(
      names = "--server-rate",
      paramLabel = "COUNT",
      defaultValue = "" + Measurements.LOOKUPS_PER_SECOND,
      converter = CountConverter.class,
      description =
          "Most lookups per second for one server. The default is about half of the measured limit of a four-core server.")
  private Long serverRate;

  @Option(
      names = "--transfer-rate",
      paramLabel = "SIZE",
      description =
          "Highest download rate of one server, per second. Patches need less of it. Default: "
              + Measurements.MAX_DOWNLOAD_BYTES_PER_SECOND / 1_000_000
              + "MB.")
  private @Nullable ByteSize transferRate;

  @Option(
      names = "--staging-rate",
      paramLabel = "SIZE",
      description =
          "Highest rate at which one server writes new files, per second. Default: --transfer-rate if it is given, else "
              + Measurements.MAX_WRITE_BYTES_PER_SECOND / 1_000_000
              + "MB.")
  private @Nullable ByteSize writeRate;

  @Option(
      names = "--changed-percent",
      paramLabel = "PERCENT",
      defaultValue = "100",
      description = "Rows that a rebuild changes, adds or removes.")
  private double changedPercent;

  @Option(
      names = "--staged",
      description =
          "Assume that 'flipstore stage' precedes each publish, so that transfers have no deadline.")
  private boolean isStaged;

  @Option(
      names = "--rebuilds-per-day",
      paramLabel = "COUNT",
      defaultValue = "2",
      description = "Rebuilds of each table in a day.")
  private double rebuildsPerDay;

  @Option(
      names = "--swap-deadline",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description = "The swap deadline.")
  private Duration deadline;

  @Option(
      names = "--servers",
      paramLabel = "COUNT",
      description = "Evaluate this fleet size, and exit with 1 if it is too small.")
  private @Nullable Integer serverCount;

  @Mixin private PriceOptions prices;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() {
    FleetSizing sizing;
    FleetSizing alternative;
    SizingInput input = createInput();
    try {
      sizing = FleetSizing.computeSizing(input);
      alternative = FleetSizing.computeSizing(input.withGroupsPerZone(groupsPerZone == 1 ? 2 : 1));
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
    ObjectNode json = Json.MAPPER.valueToTree(sizing);
    ObjectNode alternativeJson = Json.MAPPER.valueToTree(alternative);
    json.set("alternative", alternativeJson);
    Optional<Function<FleetSizing, MonthlyCost>> costs =
        prices
            .findPrices()
            .map(given ->
                fleet ->
                    MonthlyCost.computeCost(
                        input.withGroupsPerZone(fleet.groupsPerZone()), fleet, given));
    costs.ifPresent(computeCost -> {
      json.set("per_month", Json.MAPPER.valueToTree(computeCost.apply(sizing)));
      alternativeJson.set("per_month", Json.MAPPER.valueToTree(computeCost.apply(alternative)));
    });
    List<Advice> advice = Advice.computeAdvice(input);
    json.set("advice", Json.MAPPER.valueToTree(advice));
    output.printResult(
        json,
        () -> SizingFormatter.formatSizings(sizing, alternative, input.server(), advice, costs));
    long minServerCount = Collections.max(sizing.minServerCounts().values());
    if (sizing.serverCount() < minServerCount) {
      output.printProgress(
          "error: --servers is "
              + sizing.serverCount()
              + ", but the workload needs "
              + minServerCount);
      return 1;
    }
    return 0;
  }

  private SizingInput createInput() {
    long rawBytes = getRawBytes();
    long swapBytes = swapSize == null ? rawBytes : checkPositive("--swap-bytes", swapSize.bytes());
    if (swapBytes > rawBytes) {
      throw new UsageException(
          "--swap-bytes is "
              + ByteSize.format(swapBytes)
              + ", more than all tables ("
              + ByteSize.format(rawBytes)
              + ")");
    }
    checkPositive("--zones", zoneCount);
    checkPositive("--groups-per-zone", groupsPerZone);
    if (serverCount != null) {
      checkPositive("--servers", serverCount);
    }
    if (!(changedPercent >= 0 && changedPercent <= 100)) {
      throw new UsageException("--changed-percent must be 0 to 100, but is " + changedPercent);
    }
    if (!Double.isFinite(rebuildsPerDay) || rebuildsPerDay <= 0) {
      throw new UsageException("--rebuilds-per-day must be positive, but is " + rebuildsPerDay);
    }
    Workload workload =
        new Workload(
            rawBytes,
            recordSize.bytes(),
            lookupRate,
            rebuildsPerDay,
            swapBytes,
            changedPercent / 100,
            isStaged);
    return new SizingInput(
        workload, createServerCapacity(), zoneCount, groupsPerZone, deadline, serverCount);
  }

  private ServerCapacity createServerCapacity() {
    long downloadBytesPerSecond = Measurements.MAX_DOWNLOAD_BYTES_PER_SECOND;
    long writeBytesPerSecond = Measurements.MAX_WRITE_BYTES_PER_SECOND;
    if (transferRate != null) {
      downloadBytesPerSecond = checkPositive("--transfer-rate", transferRate.bytes());
      writeBytesPerSecond = downloadBytesPerSecond;
    }
    if (writeRate != null) {
      writeBytesPerSecond = checkPositive("--staging-rate", writeRate.bytes());
    }
    return new ServerCapacity(
        checkPositive("--server-disk", serverDisk.bytes()),
        checkPositive("--server-rate", serverRate),
        downloadBytesPerSecond,
        writeBytesPerSecond,
        ServerSettings.DEFAULTS.baseNetworkRate().bytes(),
        ServerSettings.DEFAULTS.baseDiskRate().bytes());
  }

  private long getRawBytes() {
    if (totalSize != null) {
      return checkPositive("--bytes", totalSize.bytes());
    }
    if (keyCount == null) {
      throw new UsageException("Expected --keys or --bytes");
    }
    if (checkPositive("--keys", keyCount)
        > Long.MAX_VALUE / checkPositive("--record-bytes", recordSize.bytes())) {
      throw new UsageException("--keys times --record-bytes exceeds " + Long.MAX_VALUE + " bytes");
    }
    return keyCount * recordSize.bytes();
  }

  private static long checkPositive(String option, long value) {
    if (value < 1) {
      throw new UsageException(option + " must be positive, but is " + value);
    }
    return value;
  }
}
