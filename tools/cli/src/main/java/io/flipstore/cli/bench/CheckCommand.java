package io.flipstore.cli.bench;

import io.flipstore.cli.OutputOptions;
import io.flipstore.load.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description =
        "Merge the histories of a run, check P1 to P3, and report latency. Exits with 1 on a violation.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "HISTORY",
      arity = "1..*",
      description = "History files, or directories that are searched recursively.")
  private List<Path> paths;

  @Mixin private ReportOptions reportOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    return reportOptions.printReport(History.readFiles(paths), output).isCorrect() ? 0 : 1;
  }
}
