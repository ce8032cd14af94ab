package io.flipstore.integration.support;

import io.flipstore.localcluster.Installation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Runs commands as real processes. Arguments are converted with {@code toString}. */
public final class Commands {
  private Commands() {}

  public static ProcessBuilder prepareFlipstore(Object... arguments) {
    ProcessBuilder builder = Installation.getCurrent().createProcessBuilder(toStrings(arguments));
    // No test may reach the developer's own cluster through a default.
    builder.environment().remove("FLIPSTORE_CONFIG");
    builder.environment().put("HOME", TestPaths.OUTPUT_DIRECTORY.resolve("home").toString());
    return builder;
  }

  public static CommandResult runFlipstore(Object... arguments)
      throws IOException, InterruptedException {
    return new RunningCommand(prepareFlipstore(arguments)).waitForResult();
  }

  public static CommandResult runProgram(Object... command)
      throws IOException, InterruptedException {
    return new RunningCommand(new ProcessBuilder(toStrings(command))).waitForResult();
  }

  private static List<String> toStrings(Object[] arguments) {
    return Arrays.stream(arguments).map(Object::toString).toList();
  }

  /** Unpacks the release tarball so that {@code directory} is the installation's home. */
  public static void unpackTarball(Path directory) throws Exception {
    runProgram(
            "tar",
            "-xzf",
            System.getProperty("flipstore.tarball"),
            "--strip-components=1",
            "-C",
            directory)
        .assertSuccess();
  }
}
