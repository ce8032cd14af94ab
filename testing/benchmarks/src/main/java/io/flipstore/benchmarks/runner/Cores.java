package io.flipstore.benchmarks.runner;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cores of this host, divided among the servers, the load processes and everything else. */
record Cores(List<Integer> all, List<Integer> server, List<Integer> load, List<Integer> control) {
  /** Read before the runner narrows its own affinity. */
  private static final List<Integer> ALLOWED_CORES = readAllowedCores();

  /**
   * Reduces the requested counts in proportion if they leave under a sixth of the cores for the
   * rest.
   */
  static Cores divideCores(Settings settings) {
    List<Integer> all = ALLOWED_CORES;
    int serverCount = settings.getInt("server_cores");
    int loadCount = settings.getInt("load_cores");
    if (serverCount == 0 || loadCount == 0 || all.size() < 3) {
      return new Cores(all, all, all, all);
    }
    int loadEnd = Math.min(serverCount + loadCount, all.size() - Math.ceilDiv(all.size(), 6));
    int serverEnd = Math.max(1, loadEnd * serverCount / (serverCount + loadCount));
    return new Cores(
        all,
        all.subList(0, serverEnd),
        all.subList(serverEnd, loadEnd),
        all.subList(loadEnd, all.size()));
  }

  /** Returns the prefix that runs a command on {@code cores}. */
  static List<String> getCommandPrefix(List<Integer> cores) {
    return List.of("taskset", "-c", joinCores(cores));
  }

  static void pinProcess(long pid, List<Integer> cores) throws IOException, InterruptedException {
    // taskset fails if a thread ends while it runs.
    Tasks.waitUntil(
        "taskset of process " + pid,
        5,
        50,
        () ->
            Commands.createCommand("taskset", "-acp", joinCores(cores), pid)
                    .redirectOutput(Redirect.DISCARD)
                    .start()
                    .waitFor()
                == 0);
  }

  private static String joinCores(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static List<Integer> readAllowedCores() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith("Cpus_allowed_list:"))
          .flatMap(line -> Pattern.compile("([0-9]+)(?:-([0-9]+))?").matcher(line).results())
          .flatMap(range ->
              IntStream.rangeClosed(
                      Integer.parseInt(range.group(1)),
                      Integer.parseInt(Objects.requireNonNullElse(range.group(2), range.group(1))))
                  .boxed())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
