package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.cli.EnumNames;
import io.flipstore.cli.build.ChangeFormatter;
import io.flipstore.runtime.ByteSize;
import java.util.Objects;
import picocli.CommandLine.Command;

@Command(name = "versions", description = "List a table's versions and their outcomes.")
final class VersionsCommand extends TableOrDatasetCommand {
  @Override
  void runCommand(CoordinatorClient client) {
    printReports(
        mapTables(client, client::getTableStatus),
        status ->
            (status.name().equals(name) ? "" : "Table " + status.name() + "\n")
                + formatVersions(status));
  }

  private static String formatVersions(TableStatus status) {
    TextTable text =
        new TextTable(
            "VERSION",
            "BUILD",
            "KIND",
            "STATE",
            "OUTCOME",
            "RECORDS",
            "SIZE",
            "CHANGES",
            "PUBLISHED",
            "P90/P99 BEFORE",
            "P90/P99 DURING",
            "REASON");
    for (VersionStatus version : status.versions()) {
      SwapLatency latency =
          Objects.requireNonNullElse(version.latency(), new SwapLatency(null, null));
      text.addRow(
          version.version(),
          version.buildId(),
          EnumNames.formatName(version.isSuppression() ? VersionKind.SUPPRESSION : version.kind()),
          version.isPurged() ? "purged" : EnumNames.formatName(version.stage()),
          EnumNames.formatName(version.outcome()),
          Formats.formatCount(version.recordCount()),
          ByteSize.format(version.sizeBytes()),
          ChangeFormatter.formatCell(version.changes()),
          Formats.formatTime(version.timings().publishedAtMillis()),
          LatencyFormatter.formatCell(latency.before()),
          LatencyFormatter.formatCell(latency.during()),
          version.replacement() == null ? version.reason() : version.replacement().reason());
    }
    return text
        + (status.dataset() == null ? "" : "\nThe table belongs to dataset " + status.dataset())
        + (status.stagedBuild() == null
            ? ""
            : "\n" + SwapFormatter.formatStagedBuild(status.stagedBuild()))
        + (status.suppression() == null
            ? ""
            : "\n" + SwapFormatter.formatSuppression(status.name(), status.suppression()))
        + (status.isDropped() ? "\nThe table is dropped" : "")
        + (status.isFrozen() ? "\nThe table is frozen" : "");
  }
}
