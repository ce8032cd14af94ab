package io.flipstore.cli.admin;

import picocli.CommandLine.Command;

@Command(
    name = "unsuppress",
    description = "Serve suppressed keys again, if the table's builds still have them.")
final class UnsuppressCommand extends SuppressionCommand {
  @Override
  boolean isRemoval() {
    return true;
  }
}
