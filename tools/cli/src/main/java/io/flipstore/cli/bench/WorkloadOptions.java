package io.flipstore.cli.bench;

import io.flipstore.cli.UsageException;
import io.flipstore.load.generator.KeyDistribution;
import io.flipstore.load.generator.Workload;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options that define the traffic of one load process. */
final class WorkloadOptions {
  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Requests per second over all clients of this process. Default: 20000.")
  private double rate = 20_000;

  @Option(
      names = "--rate-increase",
      paramLabel = "N",
      description = "Add N to the rate every 10 seconds.")
  private double rateIncrease;

  @Option(
      names = "--burst-factor",
      paramLabel = "X",
      description = "Multiply the rate by X at the start of every ten seconds.")
  private double burstFactor = 1;

  @Option(
      names = "--burst-seconds",
      paramLabel = "N",
      description = "Length of each burst. Default: 1.")
  private int burstSeconds = 1;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Measure throughput: keep N requests in flight instead of sending at a rate.")
  private int concurrency;

  @Option(
      names = "--distribution",
      paramLabel = "NAME",
      description = "zipf (the default), uniform, or hot (8 keys get 90%% of the lookups).")
  private KeyDistribution distribution = KeyDistribution.ZIPF;

  @Option(
      names = "--absent-fraction",
      paramLabel = "X",
      description =
          "Fraction of lookups for absent keys; about 0.06 are always absent. Default: ${DEFAULT-VALUE}.")
  private double absentFraction = 0.3;

  @Option(
      names = "--batch-size",
      paramLabel = "N",
      description = "Keys per request; above 1, requests use getAll. Default: ${DEFAULT-VALUE}.")
  private int batchSize = 1;

  @Option(
      names = "--clients-per-zone",
      paramLabel = "N",
      description = "Client instances in each zone. Default: ${DEFAULT-VALUE}.")
  private int clientsPerZone = 1;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description =
          "Initial time whose answers are checked but not timed. Default: ${DEFAULT-VALUE}.")
  private Duration warmUp;

  Workload createWorkload() {
    if (clientsPerZone < 1) {
      throw new UsageException(
          "Invalid --clients-per-zone " + clientsPerZone + ": expected at least 1");
    }
    try {
      return new Workload(
          rate,
          concurrency,
          distribution,
          absentFraction,
          batchSize,
          burstFactor,
          burstSeconds,
          rateIncrease);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }

  int getClientsPerZone() {
    return clientsPerZone;
  }

  Duration getWarmUp() {
    return warmUp;
  }
}
