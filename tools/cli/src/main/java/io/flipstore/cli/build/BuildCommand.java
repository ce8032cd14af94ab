package io.flipstore.cli.build;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "build", description = "Build a table into the blob store, without publishing it.")
final class BuildCommand implements Callable<Integer> {
  @Mixin private BuildOptions build;
  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    BuildSummary summary = BuildSummary.of(build.runBuild(config.loadStoreSettings()));
    output.printResult(summary, summary::formatText);
    return ExitCode.OK;
  }
}
