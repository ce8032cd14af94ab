package io.flipstore.cli.build;

import java.util.List;

/** The top-level commands of this package. */
public final class BuildCommands {
  public static final List<Class<?>> COMMANDS =
      List.of(
          BuildCommand.class,
          VerifyCommand.class,
          InspectCommand.class,
          DiffCommand.class,
          ExportCommand.class,
          CopyCommand.class);

  private BuildCommands() {}
}
