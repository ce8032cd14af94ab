package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The processes of this host's nodes. They outlive the runner, so files hold their ids. */
final class NodeProcesses {
  private record Launch(long pid, List<String> command) {}

  private static final int READY_TIMEOUT_SECONDS = 300;

  private final Host host;
  private final Settings settings;
  private final List<String> transferSettings;

  /** {@code transferSettings} are added to the command line of each server. */
  NodeProcesses(Host host, List<String> transferSettings) {
    this.host = host;
    this.transferSettings = transferSettings;
    settings = host.settings();
  }

  /**
   * Starts the nodes that are down, restarts those whose command line differs, and waits for all.
   */
  void startNodes() throws IOException, InterruptedException {
    List<Node> nodes =
        getNodes().stream()
            .filter(node -> node.role() != Role.LOAD || settings.hasValue("gateway"))
            .toList();
    Tasks.mapConcurrently(nodes, nodes.size(), this::startNode);
    ClusterApi api = new ClusterApi(host.topology());
    for (Node node : nodes) {
      Tasks.waitUntil(
          "the readiness of " + node.id(),
          READY_TIMEOUT_SECONDS,
          200,
          () -> {
            for (Node other : nodes) {
              if (findProcess(other).isEmpty()) {
                throw new IOException(
                    other.id() + " has exited: " + Commands.readTail(host.getLogFile(other.id())));
              }
            }
            return api.isReady(node);
          });
    }
  }

  /**
   * Returns the process of {@code node}, which is new unless it already runs with the same command
   * line.
   */
  ProcessHandle startNode(Node node) throws IOException, InterruptedException {
    ProcessBuilder command = createCommand(node);
    Optional<ProcessHandle> running = findProcess(node);
    if (running.isPresent() && readLaunch(node).command().equals(command.command())) {
      return running.get();
    }
    stopNode(node);
    Process process =
        command
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(host.getLogFile(node.id()).toFile()))
            .start();
    SharedRecords.writeAtomically(
        getLaunchFile(node), Json.toBytes(new Launch(process.pid(), command.command())));
    return process.toHandle();
  }

  void stopNode(Node node) throws IOException, InterruptedException {
    findProcess(node).ifPresent(ProcessHandle::destroy);
    Tasks.waitUntil("the exit of " + node.id(), 60, 20, () -> findProcess(node).isEmpty());
  }

  void killNodes(List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      findProcess(node).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  List<Node> getNodes() {
    return Stream.of(Role.BLOB, Role.COORDINATOR, Role.SERVER, Role.LOAD)
        .flatMap(role -> host.getNodes(role).stream())
        .toList();
  }

  /** Returns the process ids of those of {@code nodes} that are running. */
  List<Long> findPids(List<Node> nodes) throws IOException {
    List<Long> pids = new ArrayList<>();
    for (Node node : nodes) {
      findProcess(node).ifPresent(process -> pids.add(process.pid()));
    }
    return pids;
  }

  /** On one machine, "disk" is a link from the data directory, which is in memory, to the disk. */
  Path getDataDirectory(Node node) {
    boolean isOnDisk =
        node.role() == Role.SERVER && node.id().matches(settings.getText("disk_servers"));
    return host.dataDirectory().resolve(isOnDisk ? "disk" : "nodes").resolve(node.id());
  }

  private Optional<ProcessHandle> findProcess(Node node) throws IOException {
    if (!Files.exists(getLaunchFile(node))) {
      return Optional.empty();
    }
    // The command line of a child is empty during exec. For other processes it reveals a reused id.
    return ProcessHandle.of(readLaunch(node).pid())
        .filter(process ->
            process.parent().equals(Optional.of(ProcessHandle.current()))
                || ProcFiles.readFile(process.pid() + "/cmdline")
                    .contains("--data-dir=" + getDataDirectory(node) + "\0"));
  }

  private Launch readLaunch(Node node) throws IOException {
    return Json.parse(Files.readAllBytes(getLaunchFile(node)), Launch.class);
  }

  private Path getLaunchFile(Node node) {
    return host.dataDirectory().resolve("processes").resolve(node.id());
  }

  private ProcessBuilder createCommand(Node node) {
    String listen = "--listen=" + host.getListenHost();
    List<String> arguments =
        switch (node.role()) {
          case BLOB -> List.of("blob-service", listen + ":" + node.port());
          case COORDINATOR -> List.of("coordinator", listen);
          case SERVER ->
              List.of(
                  "server",
                  listen + ":" + node.port(),
                  "--zone=" + node.zone(),
                  "--advertise=" + node.host());
          case LOAD -> List.of("gateway", listen + ":" + node.port(), "--zone=" + node.zone());
          case BUILDER -> throw new IllegalArgumentException("A builder has no long-lived process");
        };
    boolean isServer = node.role() == Role.SERVER;
    Cores cores = Cores.divideCores(settings);
    return Commands.createCommand(
        "setsid",
        "env",
        "FLIPSTORE_JAVA_OPTIONS=" + (isServer ? settings.getText("server_java_options") : ""),
        Cores.getCommandPrefix(
            isServer ? cores.server() : node.role() == Role.LOAD ? cores.load() : cores.all()),
        (node.role() == Role.LOAD ? host.getClientRelease() : host.getServerRelease())
            .getLauncher(),
        arguments,
        "--id=" + node.id(),
        "--data-dir=" + getDataDirectory(node),
        "--config="
            + RunDirectory.resolvePath(
                node.role() == Role.LOAD
                    ? "config/client.yaml"
                    : "config/nodes/" + node.host() + "/node.yaml"),
        settings.isEnabled("tls") ? List.of() : List.of("--insecure"),
        getOverrides(node.role()).stream().map(override -> "--set=" + override).toList());
  }

  private List<String> getOverrides(Role role) {
    List<String> overrides = new ArrayList<>();
    if (role == Role.SERVER) {
      overrides.addAll(transferSettings);
      if (settings.hasValue("cache_size")) {
        overrides.add("lookup.cache_size=" + settings.getText("cache_size"));
      }
    }
    if (role == Role.SERVER || role == Role.COORDINATOR) {
      if (settings.hasValue("deadline")) {
        overrides.add("swap.deadline=" + settings.getText("deadline"));
      }
      overrides.addAll(settings.getList("node_settings"));
    }
    return overrides;
  }
}
