package io.flipstore.cli.lookup;

import java.util.List;

/** The top-level commands of this package. */
public final class LookupCommands {
  public static final List<Class<?>> COMMANDS = List.of(GetCommand.class, GatewayCommand.class);

  private LookupCommands() {}
}
