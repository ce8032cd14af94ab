package io.flipstore.cli.bench;

import io.flipstore.cli.OutputOptions;
import io.flipstore.load.check.CheckReport;
import io.flipstore.load.check.LatencyPlot;
import io.flipstore.load.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of the commands that check a history and print the report. */
final class ReportOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--plot", paramLabel = "FILE", description = "Write the latency plot as SVG.")
  private @Nullable Path plotFile;

  private int windowSeconds = CheckReport.DEFAULT_WINDOW_SECONDS;

  @Option(
      names = "--window",
      paramLabel = "DURATION",
      description = "Length of the latency windows. Default: 10s.")
  void setWindow(Duration window) {
    if (window.isZero() || window.toMillisPart() != 0 || window.toDays() > 0) {
      throw new ParameterException(
          command.commandLine(),
          "Invalid --window: expected whole seconds, from 1s to under a day");
    }
    windowSeconds = (int) window.toSeconds();
  }

  int getWindowSeconds() {
    return windowSeconds;
  }

  CheckReport printReport(History history, OutputOptions output) throws IOException {
    CheckReport report = CheckReport.checkHistory(history, windowSeconds);
    output.printResult(report, () -> report.toString().stripTrailing());
    if (report.answerCount() == 0 && report.echo().totals().counts().answers() == 0) {
      throw new IOException("The history has no answered request to check");
    }
    if (plotFile != null) {
      LatencyPlot.writePlot(report, plotFile);
    }
    return report;
  }
}
