package io.flipstore.cli.plan;

import java.util.List;

/** The top-level commands of this package. */
public final class PlanCommands {
  public static final List<Class<?>> COMMANDS = List.of(PlanCommand.class);

  private PlanCommands() {}
}
