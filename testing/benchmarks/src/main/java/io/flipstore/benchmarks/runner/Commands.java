package io.flipstore.benchmarks.runner;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Runs programs on this host. An argument that is a collection stands for its elements. */
final class Commands {
  private Commands() {}

  static ProcessBuilder createCommand(Object... arguments) {
    return new ProcessBuilder(flattenArguments(Arrays.asList(arguments)).toList());
  }

  /** Returns the standard output, or throws with the end of the standard error. */
  static String runCommand(Object... arguments) throws IOException, InterruptedException {
    Path errorFile = Files.createTempFile("flipstore-runner", ".log");
    try {
      ProcessBuilder command = createCommand(arguments).redirectError(errorFile.toFile());
      Process process = command.start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.waitFor() != 0) {
        throw new IOException(
            "'%s' exited with %d: %s"
                .formatted(
                    String.join(" ", command.command()), process.exitValue(), readTail(errorFile)));
      }
      return output.strip();
    } finally {
      Files.delete(errorFile);
    }
  }

  static String readTail(Path logFile) throws IOException {
    String text = Files.readString(logFile).strip();
    return text.substring(Math.max(0, text.length() - 1200));
  }

  /** Returns the command of a JVM with a fixed, pre-touched heap, up to its main class. */
  static List<String> getJavaCommand(String heapSize, String classPathPrefix) {
    return List.of(
        System.getProperty("java.home") + "/bin/java",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:-UsePerfData",
        "-XX:+UseZGC",
        "-Xms" + heapSize,
        "-Xmx" + heapSize,
        "-XX:+AlwaysPreTouch",
        "-XX:+ExitOnOutOfMemoryError",
        "-cp",
        classPathPrefix + System.getProperty("java.class.path"));
  }

  /** Returns the JVM options in the setting {@code name}, after those of the compiler setting. */
  static List<String> getJavaOptions(Settings settings, String name) {
    List<String> options = new ArrayList<>();
    if (settings.isEnabled("limit_c2_to_cryptography")) {
      options.add("-XX:+UnlockDiagnosticVMOptions");
      options.add("-XX:CompilerDirectivesFile=" + RunDirectory.resolvePath("c1-directives"));
    }
    options.addAll(settings.getList(name));
    return options;
  }

  static Stream<String> flattenArguments(Object argument) {
    return argument instanceof Collection<?> elements
        ? elements.stream().flatMap(Commands::flattenArguments)
        : Stream.of(argument.toString());
  }
}
