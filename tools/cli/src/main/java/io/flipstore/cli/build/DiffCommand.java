package io.flipstore.cli.build;

import io.flipstore.builder.BuildComparer;
import io.flipstore.builder.BuildDiff;
import io.flipstore.builder.BuildSettings;
import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.TableParameter;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "diff",
    description = "Count and show the rows that a build adds, removes and changes.")
final class DiffCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private TableParameter table;

  @Parameters(index = "1", paramLabel = "BUILD_ID", description = "The new build.")
  private BuildId buildId;

  @Option(
      names = "--against",
      paramLabel = "BUILD_ID",
      description = "The old build. Default: the live build.")
  private @Nullable BuildId againstBuildId;

  @Option(names = "--sample", description = "Estimate the counts from a sample of the keys.")
  private boolean isSampled;

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      description =
          "Directory for sorting the old build if the hash seeds differ. Default: ${DEFAULT-VALUE}.")
  private Path temporaryDirectory = BuildSettings.DEFAULTS.temporaryDirectory();

  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    BuildDiff diff = compareBuilds();
    output.printResult(diff, () -> DiffFormatter.formatDiff(diff));
    return ExitCode.OK;
  }

  private BuildDiff compareBuilds() throws IOException {
    try (BlobStore store = BlobStore.open(config.loadStoreSettings());
        ProgressPrinter progress = ProgressPrinter.create(command)) {
      BuildRepository repository = new BuildRepository(store);
      BuildComparer comparer =
          new BuildComparer(
              store,
              BuildSelection.readManifest(repository, table.getName(), againstBuildId),
              BuildSelection.readManifest(repository, table.getName(), buildId),
              BuildSettings.DEFAULTS.withTemporaryDirectory(temporaryDirectory),
              progress);
      return isSampled ? comparer.compareSample() : comparer.compareAll();
    }
  }
}
