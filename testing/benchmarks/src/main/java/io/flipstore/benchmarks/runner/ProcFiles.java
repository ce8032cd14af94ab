package io.flipstore.benchmarks.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads files under {@code /proc}. */
final class ProcFiles {
  /** A process or thread, and its CPU time in ticks of 10 ms. */
  record Task(String name, long ticks) {}

  // Fields of a task's stat file, counted from the one after its name.
  private static final int USER_TICKS_FIELD = 11;
  private static final int SYSTEM_TICKS_FIELD = 12;

  private ProcFiles() {}

  /** Returns an empty text if the process or thread has ended. */
  static String readFile(String path) {
    try {
      return Files.readString(Path.of("/proc", path));
    } catch (IOException e) {
      return "";
    }
  }

  /** Returns the state of a process or thread that has not ended. */
  static Optional<Task> readTask(String directory) {
    String text = readFile(directory + "/stat");
    int nameEnd = text.lastIndexOf(')');
    if (nameEnd < 0) {
      return Optional.empty();
    }
    String[] fields = text.substring(nameEnd + 2).split(" ", SYSTEM_TICKS_FIELD + 2);
    return Optional.of(
        new Task(
            text.substring(text.indexOf('(') + 1, nameEnd),
            Long.parseLong(fields[USER_TICKS_FIELD]) + Long.parseLong(fields[SYSTEM_TICKS_FIELD])));
  }

  /** Returns the directories of a process's threads. */
  static List<String> listThreads(long pid) {
    return Stream.ofNullable(new File("/proc/" + pid + "/task").list())
        .flatMap(Arrays::stream)
        .map(id -> pid + "/task/" + id)
        .toList();
  }

  /** Returns the rows of {@code /proc/stat} for {@code cores}. */
  static List<List<String>> readCoreRows(List<Integer> cores) {
    return readFile("stat")
        .lines()
        .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
        .map(Settings::splitWords)
        .filter(row -> cores.contains(Integer.valueOf(row.getFirst().substring("cpu".length()))))
        .toList();
  }
}
