package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Limits the disk reads of servers with a control group, until it is closed. Needs root. */
final class DiskLimit implements AutoCloseable {
  private static final Path VERSION_1_ROOT = Path.of("/sys/fs/cgroup/blkio");

  private final Map<Long, Path> originalGroups = new HashMap<>();
  private @Nullable Path group;

  /** Does nothing if {@code readsPerSecond} is 0 or there are no servers. */
  DiskLimit(NodeProcesses processes, List<Node> servers, int readsPerSecond)
      throws IOException, InterruptedException {
    if (readsPerSecond == 0 || servers.isEmpty()) {
      return;
    }
    String device =
        Commands.runCommand(
            "findmnt",
            "--noheadings",
            "--first-only",
            "--raw",
            "--output=MAJ:MIN",
            "--target",
            processes.getDataDirectory(servers.getFirst()));
    if (device.startsWith("0:")) {
      throw new IOException(
          servers.getFirst().id() + " has no block device to limit; see the setting disk_servers");
    }
    boolean isVersion1 = Files.isDirectory(VERSION_1_ROOT);
    Path root = isVersion1 ? VERSION_1_ROOT : Path.of("/sys/fs/cgroup");
    Pattern membership = Pattern.compile(isVersion1 ? ":blkio:/(.*)" : "0::/(.*)");
    for (long pid : processes.findPids(servers)) {
      membership
          .matcher(ProcFiles.readFile(pid + "/cgroup"))
          .results()
          .forEach(match -> originalGroups.put(pid, root.resolve(match.group(1))));
    }
    // Version 2 allows no controller below a group that has processes.
    group =
        Files.createTempDirectory(
            isVersion1 ? originalGroups.values().stream().findAny().orElse(root) : root,
            "flipstore");
    Files.writeString(
        group.resolve(isVersion1 ? "blkio.throttle.read_iops_device" : "io.max"),
        device + (isVersion1 ? " " : " riops=") + readsPerSecond);
    for (long pid : originalGroups.keySet()) {
      Files.writeString(group.resolve("cgroup.procs"), Long.toString(pid));
    }
  }

  @Override
  public void close() throws IOException {
    for (Map.Entry<Long, Path> original : originalGroups.entrySet()) {
      if (ProcessHandle.of(original.getKey()).isPresent()) {
        Files.writeString(
            original.getValue().resolve("cgroup.procs"), original.getKey().toString());
      }
    }
    if (group != null) {
      Files.delete(group);
    }
  }
}
