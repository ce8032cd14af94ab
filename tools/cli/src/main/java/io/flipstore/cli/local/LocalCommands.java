package io.flipstore.cli.local;

import io.flipstore.cli.doctor.DoctorCommand;
import java.util.List;

/** The top-level commands of this package. */
public final class LocalCommands {
  public static final List<Class<?>> COMMANDS =
      List.of(
          LocalCommand.class,
          InitCommand.class,
          AddHostCommand.class,
          AddClientCommand.class,
          TokenCommand.class,
          DoctorCommand.class,
          ClasspathCommand.class);

  private LocalCommands() {}
}
