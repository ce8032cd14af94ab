package io.flipstore.cli.build;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.objectstore.BlobStoreSettings;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "build", description = "Build a table into the blob store, without publishing it.")
final class BuildCommand implements Callable<Integer> {
  @Mixin private BuildOptions build;
  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "If the table has a finished build with this key, return it and read no input.")
  private @Nullable String idempotencyKey;

  @Override
  public Integer call() throws IOException {
    BlobStoreSettings settings = config.loadStoreSettings();
    BuildSummary summary =
        BuildSummary.of(
            idempotencyKey == null
                ? build.runBuild(settings)
                : build.findOrRunBuild(settings, idempotencyKey));
    output.printResult(summary, summary::formatText);
    return ExitCode.OK;
  }
}
