package io.flipstore.localcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** An installation directory, with {@code bin/} and {@code lib/}. */
public record Installation(Path home) {
  static final String JAVA_OPTIONS_VARIABLE = "FLIPSTORE_JAVA_OPTIONS";

  private static final String HOME_PROPERTY = "flipstore.home";

  /** Returns the installation whose launcher started this process. */
  public static Installation getCurrent() {
    String home = System.getProperty(HOME_PROPERTY);
    if (home == null) {
      throw new IllegalStateException(
          "System property "
              + HOME_PROPERTY
              + " is not set. Run this command through bin/flipstore");
    }
    return new Installation(Path.of(home).toAbsolutePath().normalize());
  }

  /** Returns the jars in {@code lib/SUBDIRECTORY}, sorted by name. */
  public List<Path> listJars(String subdirectory) throws IOException {
    try (Stream<Path> files = Files.list(home.resolve("lib").resolve(subdirectory))) {
      return files.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
    }
  }

  /** Prepares {@code flipstore ARGUMENTS} on the JDK of this process. */
  public ProcessBuilder createProcessBuilder(List<String> arguments) {
    List<String> command = new ArrayList<>(arguments);
    command.addFirst(home.resolve("bin/flipstore").toString());
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }
}
