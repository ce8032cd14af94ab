package io.flipstore.cli.admin;

import io.flipstore.cli.TableParameter;
import picocli.CommandLine.Mixin;

/** A command whose first parameter is a table. */
abstract class TableCommand extends AdminCommand {
  @Mixin TableParameter table;
}
