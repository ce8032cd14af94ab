package io.flipstore.cli.bench;

import java.util.List;

/** The top-level commands of this package. */
public final class BenchCommands {
  public static final List<Class<?>> COMMANDS = List.of();

  private BenchCommands() {}
}
