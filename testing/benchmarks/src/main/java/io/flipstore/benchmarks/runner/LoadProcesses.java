package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.load.generator.KeyDistribution;
import io.flipstore.load.generator.Skew;
import io.flipstore.load.generator.Workload;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** This host's load processes and echo servers during one pass over a schedule. */
final class LoadProcesses implements AutoCloseable {
  private record Child(Process process, Path logFile) {}

  /** The subdirectories of a pass's history. */
  static final String SHARED_PROCESSES = "shared";

  static final String SINGLE_CLIENT_PROCESSES = "single-client";

  private static final String SMALL_HEAP = "256m";

  private final Host host;
  private final Settings settings;
  private final Cores cores;
  private final List<Child> generators = new ArrayList<>();
  private final List<Child> echoServers = new ArrayList<>();

  LoadProcesses(Host host) {
    this.host = host;
    settings = host.settings();
    cores = Cores.divideCores(settings);
  }

  /** Starts one echo server beside each server, on the servers' cores. */
  void startEchoServers() throws IOException {
    List<String> addresses =
        host.getNodes(Role.SERVER).stream()
            .map(node -> host.getListenHost() + ":" + node.getEchoPort())
            .toList();
    if (!addresses.isEmpty()) {
      echoServers.add(
          startChild(
              "echo-server",
              Commands.createCommand(
                  Cores.getCommandPrefix(cores.server()),
                  Commands.getJavaCommand(SMALL_HEAP, ""),
                  EchoProcess.class.getName(),
                  settings.getText("echo_transport"),
                  addresses)));
      awaitLine(echoServers.getFirst());
    }
  }

  /** Returns once every client is connected. */
  void connectClients(TargetKind kind, Network network, Path historyDirectory) throws IOException {
    int nodeCount = host.topology().getNodes(Role.LOAD).size();
    int sharedProcessCount = nodeCount * settings.getInt("load_processes");
    int singleProcessCount = nodeCount * settings.getInt("single_client_processes");
    int sharedClientCount = settings.getInt("clients") - singleProcessCount;
    Path sharedDirectory = Files.createDirectories(historyDirectory.resolve(SHARED_PROCESSES));
    Path singleDirectory =
        Files.createDirectories(historyDirectory.resolve(SINGLE_CLIENT_PROCESSES));
    Path configFile = writeClientConfig();
    for (Node node : host.getNodes(Role.LOAD)) {
      for (int index = node.index();
          index < Math.min(sharedProcessCount, sharedClientCount);
          index += nodeCount) {
        int clientCount = Math.ceilDiv(sharedClientCount - index, sharedProcessCount);
        startGenerator(
            "generator-" + index,
            network.getCommandPrefix(node),
            settings.getText(
                kind == TargetKind.ECHO && settings.hasValue("echo_heap")
                    ? "echo_heap"
                    : "load_heap"),
            createOptions(kind, node, clientCount, configFile, sharedDirectory));
      }
      for (int index = node.index(); index < singleProcessCount; index += nodeCount) {
        startGenerator(
            "single-client-" + index,
            network.getCommandPrefix(node),
            SMALL_HEAP,
            createOptions(kind, node, 1, configFile, singleDirectory));
      }
    }
    for (Child generator : generators) {
      awaitLine(generator);
    }
  }

  /** Returns the workload of a process with {@code clientCount} clients. */
  static Workload createWorkload(Settings settings, int clientCount) {
    double requestsPerKey =
        (double) clientCount / settings.getInt("clients") / settings.getInt("batch_size");
    return new Workload(
        settings.getInt("rate") * requestsPerKey,
        settings.getInt("concurrency"),
        KeyDistribution.valueOf(settings.getText("distribution").toUpperCase(Locale.ROOT)),
        Double.parseDouble(settings.getText("absent_fraction")),
        settings.getInt("batch_size"),
        Math.max(1, settings.getInt("overload_percent") / 50.0),
        5,
        settings.getInt("rate_increase") * requestsPerKey,
        createSkew(settings));
  }

  private static Skew createSkew(Settings settings) {
    double smallTableFraction = Double.parseDouble(settings.getText("small_table_fraction"));
    if (smallTableFraction > 0 && settings.getInt("small_table_keys") == 0) {
      throw new IllegalArgumentException(
          "small_table_fraction requires a positive small_table_keys");
    }
    return new Skew(
        Double.parseDouble(settings.getText("hot_key_fraction")),
        settings.getInt("hot_key_seconds"),
        smallTableFraction);
  }

  List<Long> getGeneratorPids() {
    return generators.stream().map(child -> child.process().pid()).toList();
  }

  List<Long> getAllPids() {
    return Stream.concat(generators.stream(), echoServers.stream())
        .map(child -> child.process().pid())
        .toList();
  }

  /** Starts the warm-up, which lasts until {@code startSecond}. */
  void startLoad(long startSecond) throws IOException {
    for (Child generator : generators) {
      generator.process().outputWriter(StandardCharsets.UTF_8).append(startSecond + "\n").flush();
    }
  }

  /**
   * Waits until the histories are complete, and returns the lines that the generators printed. Adds
   * a line to {@code errors} for each one that has failed.
   */
  List<String> stopLoad(List<String> errors) throws IOException, InterruptedException {
    for (Child generator : generators) {
      generator.process().getOutputStream().close();
    }
    List<String> lines = new ArrayList<>();
    for (Child generator : generators) {
      lines.addAll(generator.process().inputReader(StandardCharsets.UTF_8).lines().toList());
      if (generator.process().waitFor() != 0) {
        errors.add(host.name() + ": " + createFailure(generator).getMessage());
      }
    }
    return lines;
  }

  @Override
  public void close() {
    Stream.concat(generators.stream(), echoServers.stream())
        .forEach(child -> child.process().destroyForcibly());
  }

  private LoadProcess.Options createOptions(
      TargetKind kind, Node node, int clientCount, Path configFile, Path historyDirectory) {
    return new LoadProcess.Options(
        node.zone(),
        clientCount,
        settings.getInt("connect_threads"),
        configFile,
        kind == TargetKind.ECHO
            ? host.topology().getServers(node.zone()).stream()
                .map(server -> server.host() + ":" + server.getEchoPort())
                .toList()
            : List.of(),
        settings.getText("echo_transport"),
        getGatewayUrl(node),
        settings.getText("bulk_readers"),
        host.getDataset(),
        createWorkload(settings, clientCount),
        historyDirectory);
  }

  private void startGenerator(
      String name, List<String> commandPrefix, String heapSize, LoadProcess.Options options)
      throws IOException {
    boolean usesClient = options.echoAddresses().isEmpty() && options.gatewayUrl().isEmpty();
    generators.add(
        startChild(
            name,
            Commands.createCommand(
                commandPrefix,
                Cores.getCommandPrefix(cores.load()),
                Commands.getJavaCommand(
                    heapSize,
                    usesClient ? host.getClientRelease().directory() + "/lib/client/*:" : ""),
                Commands.getJavaOptions(settings, "load_java_options"),
                LoadProcess.class.getName(),
                Json.toText(options))));
  }

  private String getGatewayUrl(Node load) {
    String scheme = settings.getText("gateway");
    return scheme.isEmpty()
        ? ""
        : scheme
            + "://"
            + load.host()
            + ":"
            + (scheme.equals("redis") ? load.port() + 1 : load.port());
  }

  private Path writeClientConfig() throws IOException {
    Path directory = Files.createDirectories(host.dataDirectory().resolve("client"));
    for (String name : List.of("client.token", "ca.pem")) {
      Path source = RunDirectory.resolvePath("config/" + name);
      if (Files.exists(source)) {
        Files.copy(source, directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    List<String> clientSettings = new ArrayList<>(settings.getList("client_settings"));
    if (!settings.isEnabled("client_cache") && host.getClientRelease().hasClientCache()) {
      clientSettings.add("cache_size=0");
    }
    String section = String.join(", ", clientSettings).replace("=", ": ");
    return Files.writeString(
        directory.resolve("client.yaml"),
        Files.readString(RunDirectory.resolvePath("config/client.yaml"))
            + (section.isEmpty() ? "" : "client: {" + section + "}\n"));
  }

  private Child startChild(String name, ProcessBuilder command) throws IOException {
    Path logFile = host.getLogFile(name);
    return new Child(command.redirectError(Redirect.appendTo(logFile.toFile())).start(), logFile);
  }

  private static void awaitLine(Child child) throws IOException {
    if (child
        .process()
        .inputReader(StandardCharsets.UTF_8)
        .lines()
        .noneMatch(LoadProcess.READY_LINE::equals)) {
      throw createFailure(child);
    }
  }

  private static IOException createFailure(Child child) throws IOException {
    return new IOException(
        "The process of " + child.logFile() + " failed: " + Commands.readTail(child.logFile()));
  }
}
