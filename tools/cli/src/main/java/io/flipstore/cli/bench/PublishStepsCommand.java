package io.flipstore.cli.bench;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.load.BenchDriver;
import io.flipstore.load.SwapStep;
import io.flipstore.load.data.Dataset;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "publish",
    description =
        "Swap all generated tables, step by step, and record their versions for 'bench check'.")
final class PublishStepsCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "STEP",
      converter = SwapStepConverter.class,
      description =
          "A generation number, which is built unless the bucket has it, or 'rollback'. With no step, the command only records the existing versions.")
  private List<SwapStep> steps = new ArrayList<>();

  @Option(names = "--pause", paramLabel = "DURATION", description = "Time between two steps.")
  private Duration pause = Duration.ZERO;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description = "Keep the records in DIR, for 'bench check'.")
  private @Nullable Path historyDirectory;

  @Mixin private ConfigOptions configOptions;
  @Mixin private DatasetOptions datasetOptions;
  @Mixin private BuildSettingsOptions buildOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Dataset dataset = datasetOptions.createDataset();
    List<VersionStatus> versions = new ArrayList<>();
    try (OutputDirectory directory = OutputDirectory.create(historyDirectory);
        BenchDriver driver =
            new BenchDriver(
                configOptions.loadConfiguration(),
                dataset,
                buildOptions.createSettings(),
                directory.path())) {
      driver.recordStoredBuilds();
      driver.recordClusterState();
      for (SwapStep step : steps) {
        Thread.sleep(versions.isEmpty() ? Duration.ZERO : pause);
        output.printProgress(Instant.now() + " Swapping: " + step);
        for (VersionStatus version : driver.runStep(step)) {
          output.printProgress(Instant.now() + " " + BenchDriver.describeOutcome(version));
          versions.add(version);
        }
        driver.recordClusterState();
        driver.awaitDeletion();
      }
    }
    long liveCount =
        versions.stream().filter(version -> version.outcome() == SwapOutcome.LIVE).count();
    output.printResult(
        versions, () -> liveCount + " of " + versions.size() + " versions went live");
    return liveCount == versions.size() ? 0 : 1;
  }
}
