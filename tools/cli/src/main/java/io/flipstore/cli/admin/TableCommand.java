package io.flipstore.cli.admin;

import io.flipstore.cli.TableNameConverter;
import picocli.CommandLine.Parameters;

/** A command whose first parameter is a table. */
abstract class TableCommand extends AdminCommand {
  @Parameters(
      index = "0",
      paramLabel = "TABLE",
      converter = TableNameConverter.class,
      description = "Table name.")
  String table;
}
