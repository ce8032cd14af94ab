package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.cli.TableNameConverter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Parameters;

/** A command whose first parameter is a table, or a dataset that stands for all of its tables. */
abstract class TableOrDatasetCommand extends AdminCommand {
  private record DatasetReport(String dataset, List<?> tables) {}

  @Parameters(
      index = "0",
      paramLabel = "NAME",
      converter = TableNameConverter.class,
      description = "Table or dataset name.")
  String name;

  /** A name that a dataset shares with one of its tables means that table. */
  static List<String> resolveTables(CoordinatorClient client, String name) {
    return client
        .findDataset(name)
        .map(DatasetDefinition::tables)
        .filter(tables -> !tables.contains(name))
        .orElse(List.of(name));
  }

  /** Prints the report of the named table, or those of the dataset's tables. */
  <T> void printReports(Map<String, T> reportsByTable, Function<T, String> formatter) {
    List<T> reports = List.copyOf(reportsByTable.values());
    output.printResult(
        reportsByTable.containsKey(name) ? reports.getFirst() : new DatasetReport(name, reports),
        () -> reports.stream().map(formatter).collect(Collectors.joining("\n\n")));
  }

  /** Runs {@code action} for each table that the name stands for. */
  <T> Map<String, T> mapTables(CoordinatorClient client, Function<String, T> action) {
    Map<String, T> resultsByTable = new TreeMap<>();
    resolveTables(client, name).forEach(table -> resultsByTable.put(table, action.apply(table)));
    return resultsByTable;
  }
}
