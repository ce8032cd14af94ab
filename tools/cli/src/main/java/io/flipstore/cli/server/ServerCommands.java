package io.flipstore.cli.server;

import java.util.List;

/** The top-level commands of this package. */
public final class ServerCommands {
  public static final List<Class<?>> COMMANDS =
      List.of(ServerCommand.class, ForgetDiskCommand.class, OverrideLeasesCommand.class);

  private ServerCommands() {}
}
