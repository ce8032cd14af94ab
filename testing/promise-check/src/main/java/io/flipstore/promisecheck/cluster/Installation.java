package io.flipstore.promisecheck.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A directory with {@code bin/flipstore}. */
public record Installation(Path directory) {
  /** Trades peak speed for start time and memory, so that many clusters fit on one machine. */
  private static final String JAVA_OPTIONS =
      "-Xms16m -Xmx192m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2";

  public Path getLauncher() {
    return directory.resolve("bin/flipstore");
  }

  public List<String> createCommandLine(List<String> arguments) {
    List<String> commandLine =
        new ArrayList<>(
            List.of(
                "env",
                "MALLOC_ARENA_MAX=1",
                "AWS_EC2_METADATA_DISABLED=true",
                "FLIPSTORE_JAVA_OPTIONS=" + JAVA_OPTIONS,
                getLauncher().toString()));
    commandLine.addAll(arguments);
    return commandLine;
  }

  /** Returns whether its manual has {@code client.cache_size}, which older releases refuse. */
  boolean hasClientCache() {
    Path page = directory.resolve("docs/reference/client.md");
    try {
      return Files.exists(page) && Files.readString(page).contains("client.cache_size");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a command that must succeed, and returns its standard output. */
  public String runCommand(String... arguments) {
    return Command.runProgram(createCommandLine(List.of(arguments)).toArray(String[]::new));
  }
}
