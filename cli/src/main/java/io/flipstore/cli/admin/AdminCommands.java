package io.flipstore.cli.admin;

import java.util.List;

/** The top-level commands of this package. */
public final class AdminCommands {
  public static final List<Class<?>> COMMANDS = List.of();

  private AdminCommands() {}
}
