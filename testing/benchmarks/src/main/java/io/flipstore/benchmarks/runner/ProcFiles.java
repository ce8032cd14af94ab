package io.flipstore.benchmarks.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;

/** Reads files under {@code /proc}. */
final class ProcFiles {
  private ProcFiles() {}

  /** Returns an empty text if the process or thread has ended. */
  static String readFile(String path) {
    try {
      return Files.readString(Path.of("/proc", path));
    } catch (IOException e) {
      return "";
    }
  }

  /** Returns the CPU time, in ticks of 10 ms, of a process or thread that has not ended. */
  static OptionalLong readCpuTicks(String directory) {
    String text = readFile(directory + "/stat");
    List<String> fields = Settings.splitWords(text.substring(text.lastIndexOf(')') + 1));
    return fields.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(Long.parseLong(fields.get(11)) + Long.parseLong(fields.get(12)));
  }
}
