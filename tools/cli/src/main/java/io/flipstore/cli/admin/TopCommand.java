package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.TopDimension;
import io.flipstore.adminapi.status.TopReport;
import io.flipstore.cli.UsageException;
import io.flipstore.protocol.PrintableText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "top",
    description = "Show the fleet's busiest callers, tables, keys or servers of the last minute.")
final class TopCommand extends AdminCommand {
  private static final int MAX_ROW_COUNT = 100;

  @Option(
      names = "--by",
      paramLabel = "WHAT",
      description = "caller (the default), table, key or server. Keys need an admin token.")
  private TopDimension by = TopDimension.CALLER;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Rows to show, at most 100. Default: 20.")
  private int maxRowCount = 20;

  @Override
  void runCommand(CoordinatorClient client) {
    if (maxRowCount < 1 || maxRowCount > MAX_ROW_COUNT) {
      throw new UsageException(
          "Invalid --limit " + maxRowCount + ": expected 1 to " + MAX_ROW_COUNT);
    }
    TopReport all = client.getTop(by);
    TopReport report =
        new TopReport(
            all.by(),
            all.windowSeconds(),
            all.keysPerSecond(),
            all.recentKeysPerSecond(),
            all.rows().stream().limit(maxRowCount).toList());
    output.printResult(report, () -> formatReport(report));
  }

  static String formatReport(TopReport report) {
    String summary =
        "Servers received %s keys/s in the last 5 s, and %s in the last %d s."
            .formatted(
                formatRate(report.recentKeysPerSecond()),
                formatRate(report.keysPerSecond()),
                report.windowSeconds());
    if (report.rows().isEmpty()) {
      return summary + (report.by() == TopDimension.KEY ? " No key is frequent." : "");
    }
    TextTable table =
        new TextTable(
            report.by().name(),
            "KEYS/S 5S",
            "KEYS/S " + report.windowSeconds() + "S",
            switch (report.by()) {
              case CALLER -> "REFUSED/S";
              case KEY -> "TABLE";
              case TABLE, SERVER -> "";
            });
    for (TopReport.Row row : report.rows()) {
      table.addRow(
          (row.encoding() == null ? "" : "(base64) ") + PrintableText.escapeControls(row.name()),
          formatRate(row.recentKeysPerSecond()),
          formatRate(row.keysPerSecond()),
          report.by() == TopDimension.CALLER
              ? formatRate(row.refusedKeysPerSecond())
              : row.table());
    }
    return summary + "\n\n" + table;
  }

  private static String formatRate(double rate) {
    return rate > 0 && rate < 1 ? "<1" : Formats.formatCount(Math.round(rate));
  }
}
