package io.flipstore.cli;

import picocli.CommandLine.Parameters;

/** The first parameter of a command that acts on one table. */
public final class TableParameter {
  @Parameters(
      index = "0",
      paramLabel = "TABLE",
      converter = TableNameConverter.class,
      description = "Table name.")
  private String name;

  public String getName() {
    return name;
  }
}
