package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.load.generator.KeyDistribution;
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
                  Commands.getJavaCommand("256m", ""),
                  EchoProcess.class.getName(),
                  addresses)));
      awaitLine(echoServers.getFirst());
    }
  }

  /** Returns once every client is connected. */
  void connectClients(TargetKind kind, Network network, Path historyDirectory) throws IOException {
    int processCount = settings.getInt("load_processes");
    int nodeCount = host.topology().getNodes(Role.LOAD).size();
    int totalProcessCount = nodeCount * processCount;
    boolean isEcho = kind == TargetKind.ECHO;
    boolean usesClient = !isEcho && !settings.hasValue("gateway");
    Path configFile = writeClientConfig();
    for (Node node : host.getNodes(Role.LOAD)) {
      for (int index = node.index();
          index < Math.min(totalProcessCount, settings.getInt("clients"));
          index += nodeCount) {
        int clientCount = Math.ceilDiv(settings.getInt("clients") - index, totalProcessCount);
        LoadProcess.Options options =
            new LoadProcess.Options(
                node.zone(),
                clientCount,
                settings.getInt("connect_threads"),
                configFile,
                isEcho
                    ? host.topology().getServers(node.zone()).stream()
                        .map(server -> server.host() + ":" + server.getEchoPort())
                        .toList()
                    : List.of(),
                getGatewayUrl(node),
                settings.getText("bulk_readers"),
                host.getDataset(),
                createWorkload(settings, clientCount),
                historyDirectory);
        generators.add(
            startChild(
                "generator-" + index,
                Commands.createCommand(
                    network.getCommandPrefix(node),
                    Cores.getCommandPrefix(cores.load()),
                    Commands.getJavaCommand(
                        settings.getText("load_heap"),
                        usesClient ? host.getClientRelease().directory() + "/lib/client/*:" : ""),
                    Commands.getJavaOptions(settings, "load_java_options"),
                    LoadProcess.class.getName(),
                    Json.toText(options))));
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
        settings.getInt("rate_increase") * requestsPerKey);
  }

  List<Long> getGeneratorPids() {
    return generators.stream().map(child -> child.process().pid()).toList();
  }

  /** Starts the warm-up, which lasts until {@code startSecond}. */
  void startLoad(long startSecond) throws IOException {
    for (Child generator : generators) {
      generator.process().outputWriter(StandardCharsets.UTF_8).append(startSecond + "\n").flush();
    }
  }

  /** Waits until the histories are complete, and returns the lines that the generators printed. */
  List<String> stopLoad() throws IOException, InterruptedException {
    for (Child generator : generators) {
      generator.process().getOutputStream().close();
    }
    List<String> lines = new ArrayList<>();
    for (Child generator : generators) {
      lines.addAll(generator.process().inputReader(StandardCharsets.UTF_8).lines().toList());
      if (generator.process().waitFor() != 0) {
        throw createFailure(generator);
      }
    }
    return lines;
  }

  @Override
  public void close() {
    Stream.concat(generators.stream(), echoServers.stream())
        .forEach(child -> child.process().destroyForcibly());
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
    String section = String.join(", ", settings.getList("client_settings")).replace("=", ": ");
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
