package io.flipstore.cli.local;

import java.util.List;

/** The top-level commands of this package. */
public final class LocalCommands {
  public static final List<Class<?>> COMMANDS = List.of(LocalCommand.class, ClasspathCommand.class);

  private LocalCommands() {}
}
