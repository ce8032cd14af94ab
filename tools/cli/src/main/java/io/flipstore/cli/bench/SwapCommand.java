package io.flipstore.cli.bench;

import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.UsageException;
import io.flipstore.load.BenchDriver;
import io.flipstore.load.SwapBenchmark;
import io.flipstore.load.SwapStep;
import io.flipstore.load.check.CheckReport;
import io.flipstore.load.data.Dataset;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalClusterOptions;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "swap",
    sortOptions = false,
    description = {
      "Swap tables under checked load, and report latency per window and zone.",
      "Starts its own local cluster unless --config is given. Exits with 1 on a violation, a failed swap, or 0.01%% of errors."
    })
final class SwapCommand implements Callable<Integer> {
  private static final double MAX_ERROR_FRACTION = 0.0001;

  @Mixin private DatasetOptions datasetOptions;
  @Mixin private BuildSettingsOptions buildOptions;
  @Mixin private WorkloadOptions workloadOptions;
  @Mixin private LocalClusterMixin clusterOptions;
  @Mixin private ReportOptions reportOptions;
  @Mixin private OutputOptions output;

  @Option(
      names = "--steps",
      paramLabel = "STEP",
      split = ",",
      defaultValue = "2,3,rollback",
      converter = SwapStepConverter.class,
      description =
          "The swaps after generation 1: generation numbers or 'rollback'. Default: ${DEFAULT-VALUE}.")
  private List<SwapStep> steps;

  @Option(
      names = "--steady",
      paramLabel = "DURATION",
      defaultValue = "15s",
      description =
          "Minimum time without a swap before and after each step. Default: ${DEFAULT-VALUE}.")
  private Duration steadyTime;

  @Option(
      names = "--echo",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description =
          "Length of the loopback echo baseline; omitted with 0s or --config. Default: ${DEFAULT-VALUE}.")
  private Duration echoTime;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Keep the history and the cluster's files in DIR. Default: a temporary directory.")
  private @Nullable Path outputDirectory;

  @Option(names = "--config", paramLabel = "FILE", description = "Use this running cluster.")
  private @Nullable Path configFile;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting for the clients and the local cluster's nodes. Repeatable.")
  private List<String> overrides = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Dataset dataset = datasetOptions.createDataset();
    SwapBenchmark benchmark =
        new SwapBenchmark(
            steps,
            workloadOptions.createWorkload(),
            workloadOptions.getClientsPerZone(),
            workloadOptions.getWarmUp(),
            steadyTime,
            configFile == null ? echoTime : Duration.ZERO,
            reportOptions.getWindowSeconds());
    try (ResourceScope scope = new ResourceScope()) {
      Path directory = scope.addResource(OutputDirectory.create(outputDirectory)).path();
      Path historyDirectory = directory.resolve("history");
      if (Files.exists(historyDirectory)) {
        throw new UsageException(
            historyDirectory + " is from an earlier run: choose another --dir");
      }
      Configuration configuration =
          configFile == null
              ? scope.addResource(startCluster(directory)).loadConfiguration()
              : Configuration.load(configFile).withOverrides(overrides);
      BenchDriver driver =
          scope.addResource(
              new BenchDriver(
                  configuration, dataset, buildOptions.createSettings(), historyDirectory));
      boolean isEverySwapLive = benchmark.runBenchmark(driver, output::printProgress);
      CheckReport report = reportOptions.printReport(driver.readHistory(), output);
      boolean isErrorRateLow =
          report.errorCount() <= MAX_ERROR_FRACTION * report.lookups().totals().requestCount();
      return report.isCorrect() && isEverySwapLive && isErrorRateLow ? 0 : 1;
    }
  }

  private LocalCluster startCluster(Path directory) throws IOException, InterruptedException {
    LocalClusterOptions options = clusterOptions.createOptions(directory.resolve("cluster"));
    overrides.forEach(options::addOverrides);
    return LocalCluster.start(options.progressListener(output::printProgress));
  }
}
