package io.flipstore.cli.admin;

import java.util.List;

/** The top-level commands of this package. */
public final class AdminCommands {
  public static final List<Class<?>> COMMANDS =
      List.of(
          PushCommand.class,
          PublishCommand.class,
          StageCommand.class,
          UnstageCommand.class,
          RollbackCommand.class,
          DatasetCommand.class,
          WaitCommand.class,
          StatusCommand.class,
          TopCommand.class,
          VersionsCommand.class,
          PolicyCommand.class,
          FreezeCommand.class,
          UnfreezeCommand.class,
          SuppressCommand.class,
          UnsuppressCommand.class,
          DropCommand.class,
          PurgeCommand.class,
          DrainCommand.class,
          UndrainCommand.class,
          DecommissionCommand.class,
          ZoneCommand.class,
          FinalizeUpgradeCommand.class,
          CoordinatorCommand.class);

  private AdminCommands() {}
}
