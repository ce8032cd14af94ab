package io.flipstore.benchmarks.runner;

import io.flipstore.cli.Main;
import io.flipstore.runtime.Logging;
import java.util.List;

/**
 * The main class of a process with several servers. Its arguments are {@code flipstore server}
 * command lines, separated by "--". The process exits if any server fails to start.
 */
final class MultiServerProcess {
  private MultiServerProcess() {}

  public static void main(String[] arguments) {
    Logging.configure("info");
    for (List<String> group : Settings.splitGroups(List.of(arguments))) {
      String[] serverArguments = group.toArray(String[]::new);
      Thread.ofPlatform()
          .start(
              () -> System.exit(Main.createCommandLine(serverArguments).execute(serverArguments)));
    }
  }
}
