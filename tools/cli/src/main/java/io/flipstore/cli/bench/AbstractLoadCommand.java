package io.flipstore.cli.bench;

import io.flipstore.cli.OutputOptions;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.generator.LoadGenerator;
import io.flipstore.load.generator.LoadTarget;
import io.flipstore.load.generator.Workload;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one load generator for a fixed time, or until SIGTERM, and reports its own history. */
abstract class AbstractLoadCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions workloadOptions;
  @Mixin private ReportOptions reportOptions;
  @Mixin private OutputOptions output;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "Time after warm-up. Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECOND",
      description =
          "Warm up until this time, so that several machines measure the same period. A time that has passed means no warm-up.")
  private @Nullable Long startSecond;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description = "Keep the history in DIR, for 'bench check'.")
  private @Nullable Path historyDirectory;

  abstract TargetKind getKind();

  abstract Dataset createDataset();

  abstract List<LoadTarget> connectTargets(int clientsPerZone) throws IOException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Dataset dataset = createDataset();
    Workload workload = workloadOptions.createWorkload();
    try (ResourceScope scope = new ResourceScope()) {
      Path directory = scope.addResource(OutputDirectory.create(historyDirectory)).path();
      List<LoadTarget> targets = connectTargets(workloadOptions.getClientsPerZone());
      Duration warmUp =
          startSecond == null
              ? workloadOptions.getWarmUp()
              : Duration.between(Instant.now(), Instant.ofEpochSecond(startSecond));
      LoadGenerator load =
          scope.addResource(
              LoadGenerator.start(getKind(), targets, dataset, workload, warmUp, directory));
      load.awaitMeasuredTime(duration);
      load.close();
      return reportOptions
              .printReport(History.readFiles(List.of(load.getHistoryFile())), output)
              .isCorrect()
          ? 0
          : 1;
    }
  }
}
