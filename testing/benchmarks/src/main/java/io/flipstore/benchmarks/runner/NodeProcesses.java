package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The processes of this host's nodes. They outlive the runner, so files hold their ids. Servers may
 * share a process, and an operation on one of them then affects all.
 */
final class NodeProcesses {
  private record Launch(long pid, List<String> command) {}

  private static final int READY_TIMEOUT_SECONDS = 300;
  private static final int READINESS_THREAD_COUNT = 4;

  private final Host host;
  private final Settings settings;
  private final List<String> transferSettings;

  /** For each node, all nodes of its process. The first names the log file and the launch file. */
  private final Map<Node, List<Node>> processNodes = new HashMap<>();

  /** {@code transferSettings} are added to the command line of each server. */
  NodeProcesses(Host host, List<String> transferSettings) {
    this.host = host;
    this.transferSettings = transferSettings;
    settings = host.settings();
    List<Node> group = new ArrayList<>();
    for (Node node : getNodes()) {
      if (!group.isEmpty() && !canJoinProcess(node, group)) {
        group = new ArrayList<>();
      }
      group.add(node);
      processNodes.put(node, group);
    }
  }

  /**
   * Starts the nodes that are down, restarts those whose command line differs, and waits until the
   * first node of each process is ready.
   */
  void startNodes() throws IOException, InterruptedException {
    List<Node> nodes =
        getNodes().stream()
            .filter(node -> node.role() != Role.LOAD || settings.hasValue("gateway"))
            .toList();
    List<Node> firstNodes = selectFirstNodes(nodes);
    startProcesses(firstNodes);
    ClusterApi api = new ClusterApi(host.topology());
    Tasks.mapConcurrently(
        firstNodes,
        READINESS_THREAD_COUNT,
        node -> {
          Tasks.waitUntil(
              "the readiness of " + node.id(),
              READY_TIMEOUT_SECONDS,
              200,
              () -> {
                checkRunning(firstNodes);
                return api.isReady(node);
              });
          return node;
        });
  }

  /** Starts the processes of {@code nodes} concurrently, and does not wait for their readiness. */
  void startProcesses(List<Node> nodes) throws IOException, InterruptedException {
    List<Node> firstNodes = selectFirstNodes(nodes);
    Tasks.mapConcurrently(firstNodes, firstNodes.size(), this::startNode);
  }

  /** Returns the first node of each process that runs any of {@code nodes}. */
  List<Node> selectFirstNodes(List<Node> nodes) {
    return nodes.stream().map(this::getFirstNode).distinct().toList();
  }

  /** Returns the first node of the process that runs {@code node}. */
  Node getFirstNode(Node node) {
    return getProcessNodes(node).getFirst();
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
            .redirectOutput(Redirect.appendTo(host.getLogFile(getFirstNode(node).id()).toFile()))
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
    for (Node node : selectFirstNodes(nodes)) {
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
    for (Node node : selectFirstNodes(nodes)) {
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

  /**
   * If servers share processes, each zone of this host has its own part of the server cores, so
   * that the restart of one zone does not starve the others.
   */
  List<Integer> getServerCores(Node server) {
    List<Integer> cores = Cores.divideCores(settings).server();
    List<String> zones = host.getNodes(Role.SERVER).stream().map(Node::zone).distinct().toList();
    if (settings.getInt("servers_per_process") == 1 || cores.size() < zones.size()) {
      return cores;
    }
    int zoneIndex = zones.indexOf(server.zone());
    return cores.subList(
        cores.size() * zoneIndex / zones.size(), cores.size() * (zoneIndex + 1) / zones.size());
  }

  private boolean canJoinProcess(Node node, List<Node> group) {
    return node.role() == Role.SERVER
        && group.getFirst().role() == Role.SERVER
        && group.getFirst().zone().equals(node.zone())
        && group.size() < settings.getInt("servers_per_process");
  }

  private List<Node> getProcessNodes(Node node) {
    return processNodes.getOrDefault(node, List.of(node));
  }

  private void checkRunning(List<Node> firstNodes) throws IOException {
    for (Node node : firstNodes) {
      if (findProcess(node).isEmpty()) {
        throw new IOException(
            node.id() + " has exited: " + Commands.readTail(host.getLogFile(node.id())));
      }
    }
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
    return host.dataDirectory().resolve("processes").resolve(getFirstNode(node).id());
  }

  private ProcessBuilder createCommand(Node node) {
    boolean isServer = node.role() == Role.SERVER;
    Cores cores = Cores.divideCores(settings);
    if (isServer && settings.getInt("servers_per_process") > 1) {
      return createMultiServerCommand(getProcessNodes(node));
    }
    // Linux applies nice values only within a session's autogroup. In separate sessions, one
    // server's transfers and compilers would delay the lookups of another on the same cores.
    boolean sharesSession = isServer && host.isOnlyHost() && !cores.server().equals(cores.all());
    return Commands.createCommand(
        sharesSession ? List.of() : List.of("setsid"),
        "env",
        "FLIPSTORE_JAVA_OPTIONS="
            + (isServer
                ? String.join(" ", Commands.getJavaOptions(settings, "server_java_options"))
                : ""),
        Cores.getCommandPrefix(
            isServer ? cores.server() : node.role() == Role.LOAD ? cores.load() : cores.all()),
        (node.role() == Role.LOAD ? host.getClientRelease() : host.getServerRelease())
            .getLauncher(),
        createArguments(node));
  }

  /** The JVM options are those of the release's launcher, without its choice of collector. */
  private ProcessBuilder createMultiServerCommand(List<Node> servers) {
    Path libraries = host.getServerRelease().directory().resolve("lib");
    // Releases up to 0.4.0 have no such file.
    Path compileCommands = libraries.resolveSibling("libexec/server-compile-commands");
    return Commands.createCommand(
        // Linux autogroups give each session an equal CPU share, so one session per server process
        // would starve the coordinator, the blob service and the load processes.
        host.isOnlyHost() ? List.of() : List.of("setsid"),
        Cores.getCommandPrefix(getServerCores(servers.getFirst())),
        System.getProperty("java.home") + "/bin/java",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:-UsePerfData",
        "-XX:+ExitOnOutOfMemoryError",
        "-Dio.netty.leakDetection.level=disabled",
        Files.exists(compileCommands)
            ? List.of("-XX:CompileCommandFile=" + compileCommands)
            : List.of(),
        Commands.getJavaOptions(settings, "server_java_options"),
        "-cp",
        libraries + "/client/*:" + libraries + "/*:" + RunDirectory.resolvePath("classes"),
        MultiServerProcess.class.getName(),
        servers.stream()
            .flatMap(server -> Stream.of(List.of("--"), createArguments(server)))
            .skip(1)
            .toList());
  }

  private List<Object> createArguments(Node node) {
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
          case LOAD -> {
            List<String> gatewayArguments =
                new ArrayList<>(
                    List.of("gateway", listen + ":" + node.port(), "--zone=" + node.zone()));
            if (!settings.isEnabled("client_cache") && host.getServerRelease().hasClientCache()) {
              gatewayArguments.add("--set=client.cache_size=0");
            }
            yield gatewayArguments;
          }
          case BUILDER -> throw new IllegalArgumentException("A builder has no long-lived process");
        };
    return List.of(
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
