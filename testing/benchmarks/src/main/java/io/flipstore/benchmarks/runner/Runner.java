package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** The command line of {@code run-scenario}. */
final class Runner {
  private static final String USAGE =
      """
      Usage on one machine:
        run-scenario SCENARIO [NAME=VALUE...] [-- NAME=VALUE...]...
          Each "--" starts a variant. Variants are measured in turn on one cluster.
      Usage on several machines:
        run-scenario prepare SCENARIO NEW_RUN_DIRECTORY hosts=... [NAME=VALUE...]
          Then copy that directory to every host, and run each action on all hosts at once:
        RUN_DIRECTORY/run-scenario host HOST DATA_DIRECTORY OUTPUT_DIRECTORY ACTION
          start                         start the nodes, build the tables and publish them
          measure NAME [NAME=VALUE...]  measure; the first host prints the summary of all hosts
          report NAME [NAME=VALUE...]   wait for a measurement and print it; a load host prints its own part
          stop                          kill the nodes
      NAME+=VALUE adds to a list.
      SCENARIO is a name in scenarios/ or a .properties file. scenarios/defaults.properties describes every setting.
      The exit code is 1 if an answer was wrong, a swap did not go live or a result is missing. Failed lookups do not affect it.\
      """;

  private static final List<String> CLUSTER_SETTINGS =
      List.of(
          "hosts",
          "servers_per_host",
          "servers_per_process",
          "groups_per_zone",
          "other_releases",
          "tls",
          "base_port",
          "keys",
          "tables",
          "small_table_keys",
          "partitions",
          "seed",
          "changed_percent",
          "generations",
          "preloaded_generations",
          "bulk_tables",
          "disk_servers",
          "zone_round_trip_micros");

  /** The result of a host without load has only samples, and is ready when the schedule ends. */
  private static final int SAMPLE_TIMEOUT_SECONDS = 3;

  private static final long START_SECOND = Tasks.getEpochSecond();

  private Runner() {}

  public static void main(String[] arguments) throws InterruptedException {
    Locale.setDefault(Locale.ROOT);
    try {
      System.exit(runCommand(List.of(arguments)) ? 0 : 1);
    } catch (IllegalArgumentException | IOException e) {
      System.err.println(
          "error: " + (e instanceof FileSystemException ? e.toString() : e.getMessage()));
      System.exit(e instanceof IOException ? 1 : 2);
    }
  }

  static void printProgress(String message) {
    System.err.printf("[%d s] %s%n", Tasks.getEpochSecond() - START_SECOND, message);
  }

  private static boolean runCommand(List<String> arguments)
      throws IOException, InterruptedException {
    if (arguments.isEmpty() || arguments.getFirst().equals("--help")) {
      System.out.println(USAGE);
      return true;
    }
    if (arguments.getFirst().equals("prepare")) {
      RunDirectory.prepareRun(
          readScenario(arguments.get(1), arguments.subList(3, arguments.size())));
      return true;
    }
    return arguments.getFirst().equals("host")
        ? runHostAction(arguments)
        : runOnOneMachine(arguments);
  }

  private static boolean runHostAction(List<String> arguments)
      throws IOException, InterruptedException {
    String action = arguments.size() < 5 ? "" : arguments.get(4);
    if (!action.matches(arguments.size() > 5 ? "measure|report" : "start|stop")) {
      throw new IllegalArgumentException("Invalid action or arguments\n" + USAGE);
    }
    Settings settings = RunDirectory.readSettings();
    Host host =
        new Host(
            arguments.get(1),
            settings,
            new Topology(settings),
            Files.createDirectories(Path.of(arguments.get(2))).toRealPath(),
            Files.createDirectories(Path.of(arguments.get(3))).toRealPath());
    if (action.equals("start")) {
      new ClusterSetup(host).startCluster();
      return true;
    }
    if (action.equals("stop")) {
      NodeProcesses processes = new NodeProcesses(host, List.of());
      processes.killNodes(processes.getNodes());
      return true;
    }
    String name = arguments.get(5);
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.-]*")) {
      throw new IllegalArgumentException(
          "Invalid measurement name '" + name + "': expected letters, digits, '_', '.' and '-'");
    }
    List<String> overrides = arguments.subList(6, arguments.size());
    if (action.equals("report")) {
      return (!host.isPublisher() && host.getNodes(Role.LOAD).isEmpty())
          || isSuccessful(reportResult(host, name, name, overrides, Set.of()));
    }
    Set<String> missingHosts =
        runMeasurement(host.withSettings(createVariant(settings, overrides)), name, new Network());
    return !host.isPublisher()
        || isSuccessful(reportResult(host, name, name, List.of(), missingHosts));
  }

  private static boolean runOnOneMachine(List<String> arguments)
      throws IOException, InterruptedException {
    String scenario = arguments.getFirst();
    List<List<String>> groups = Settings.splitGroups(arguments.subList(1, arguments.size()));
    Settings requested = readScenario(scenario, groups.getFirst());
    List<List<String>> variants =
        groups.size() > 1
            ? groups.subList(1, groups.size())
            : Settings.splitGroups(requested.getList("variants"));
    variants.forEach(variant -> createVariant(requested, variant));
    RunDirectory.prepareRun(requested);
    Network network = new Network();
    Host host = createTemporaryHost(RunDirectory.readSettings());
    printProgress("Starting; results and logs go to " + host.outputDirectory());
    new ClusterSetup(host).startCluster();
    List<Result> results = new ArrayList<>();
    for (List<String> variant : variants) {
      String name = variants.size() == 1 ? "result" : "result-" + (results.size() + 1);
      runMeasurement(host.withSettings(createVariant(host.settings(), variant)), name, network);
      results.add(
          reportResult(
              host,
              name,
              variant.isEmpty() ? scenario : String.join(" ", variant),
              List.of(),
              Set.of()));
    }
    if (results.size() > 1) {
      System.out.println("\n" + Summary.formatComparison(results));
    }
    return results.stream().allMatch(Runner::isSuccessful);
  }

  /** Returns a host whose processes and disk files are removed when this process ends. */
  private static Host createTemporaryHost(Settings settings) throws IOException {
    Topology topology = new Topology(settings);
    if (topology.getHosts().size() > 1) {
      throw new IllegalArgumentException("The setting hosts names several hosts: use 'prepare'");
    }
    Path dataDirectory = Files.createDirectory(RunDirectory.resolvePath("data"));
    Path diskDirectory =
        Files.createTempDirectory(
            Path.of(settings.getText("disk_directory")).toAbsolutePath(), "flipstore-run");
    Files.createSymbolicLink(dataDirectory.resolve("disk"), diskDirectory);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              List<ProcessHandle> children = ProcessHandle.current().descendants().toList();
              children.forEach(ProcessHandle::destroyForcibly);
              children.forEach(child -> child.onExit().join());
              try {
                Commands.runCommand("rm", "-rf", diskDirectory);
              } catch (IOException | InterruptedException e) {
                System.err.println("Cannot delete " + diskDirectory + ": " + e.getMessage());
              }
            }));
    Path outputDirectory =
        settings.hasValue("output_directory")
            ? Files.createDirectories(Path.of(settings.getText("output_directory")))
            : Files.createTempDirectory("flipstore-results");
    return new Host(
        topology.getHosts().getFirst(), settings, topology, dataDirectory, outputDirectory);
  }

  /** Returns, on the publisher, the hosts that missed a barrier. */
  private static Set<String> runMeasurement(Host host, String name, Network network)
      throws IOException, InterruptedException {
    try (SharedRecords records = SharedRecords.openScope(host, "measurements/" + name)) {
      Measurement measurement = new Measurement(host, name, network, records);
      try {
        network.prepareLinks(host, Step.parseSteps(host.settings().getList("steps")));
        records.putRecord("result/" + host.name(), measurement.runMeasurement());
      } catch (IOException | RuntimeException e) {
        records.reportFailure(e, /* endsRun= */ host.isPublisher());
        throw e;
      }
      return measurement.getMissingHosts();
    }
  }

  /**
   * Prints and writes the result of all hosts on the publisher, and elsewhere that of this host's
   * load. It does not wait for {@code missingHosts}.
   */
  private static Result reportResult(
      Host host, String name, String title, List<String> overrides, Set<String> missingHosts)
      throws IOException, InterruptedException {
    if (!Files.exists(host.getHistoryDirectory(name))) {
      throw new IllegalArgumentException("This host has no measurement named '" + name + "'");
    }
    List<HostRecord> hostRecords;
    List<String> errors = new ArrayList<>();
    Settings settings;
    try (SharedRecords records = SharedRecords.openScope(host, "measurements/" + name)) {
      HostRecord own = records.awaitRecord("result/" + host.name(), HostRecord.class);
      settings = own.settings().withOverrides(overrides);
      if (host.isPublisher()) {
        hostRecords = collectResults(host.withSettings(settings), records, missingHosts, errors);
      } else {
        String publisher = host.topology().getHosts().getFirst();
        hostRecords =
            List.of(
                own.withSwaps(
                    records.awaitRecord("result/" + publisher, HostRecord.class).swaps()));
      }
    }
    Result result = Result.mergeRecords(title, settings, hostRecords, errors);
    Files.write(host.outputDirectory().resolve(name + ".json"), Json.toBytes(result));
    String tables =
        new FullSummary(result, new Breakdown(host.topology(), hostRecords)).formatResult();
    Files.writeString(host.outputDirectory().resolve(name + ".md"), tables + "\n");
    System.out.println(settings.isEnabled("print_tables") ? tables : Summary.formatResult(result));
    return result;
  }

  /** Returns the results that arrive in time, and adds to {@code errors} if some do not. */
  static List<HostRecord> collectResults(
      Host host, SharedRecords records, Set<String> missingHosts, List<String> errors)
      throws IOException, InterruptedException {
    List<String> hosts = host.topology().getHosts();
    List<String> loadHosts =
        host.topology().getHosts(Role.LOAD).stream()
            .filter(other -> !missingHosts.contains(other))
            .toList();
    int timeoutSeconds = host.settings().getInt("host_timeout");
    records.awaitHosts("result", loadHosts, timeoutSeconds, timeoutSeconds);
    int sampleTimeoutSeconds = Math.min(timeoutSeconds, SAMPLE_TIMEOUT_SECONDS);
    List<String> absentHosts =
        records.awaitHosts("result", hosts, sampleTimeoutSeconds, sampleTimeoutSeconds);
    if (!absentHosts.isEmpty()) {
      errors.add("No result from " + records.describeMissingHosts(absentHosts));
    }
    return records.awaitHostRecords(
        "result",
        hosts.stream().filter(other -> !absentHosts.contains(other)).toList(),
        HostRecord.class);
  }

  private static boolean isSuccessful(Result result) {
    return result.violations().isEmpty()
        && result.errors().isEmpty()
        && result.swaps().stream().allMatch(Swap::isLive);
  }

  private static Settings readScenario(String scenario, List<String> overrides) throws IOException {
    return createVariant(
        Settings.readScenario(RunDirectory.resolvePath("scenarios"), scenario)
            .withOverrides(overrides),
        List.of());
  }

  /** Applies the overrides of one measurement, and rejects invalid ones before anything starts. */
  static Settings createVariant(Settings base, List<String> overrides) {
    Settings settings = base.withOverrides(overrides);
    for (String name : CLUSTER_SETTINGS) {
      if (!settings.getText(name).equals(base.getText(name))) {
        throw new IllegalArgumentException(
            "The setting " + name + " is fixed when the cluster is created");
      }
    }
    for (String name :
        List.of(
            "window",
            "warm_up",
            "clients",
            "load_processes",
            "servers_per_process",
            "generations",
            "preloaded_generations")) {
      if (settings.getInt(name) == 0) {
        throw new IllegalArgumentException("Invalid " + name + " 0: expected at least 1");
      }
    }
    if (!settings.getText("echo_transport").matches("tcp|udp")) {
      throw new IllegalArgumentException(
          "Invalid echo_transport '"
              + settings.getText("echo_transport")
              + "': expected tcp or udp");
    }
    long singleClientCount =
        (long) settings.getInt("single_client_processes")
            * new Topology(settings).getNodes(Role.LOAD).size();
    if (singleClientCount > settings.getInt("clients")) {
      throw new IllegalArgumentException(
          "Invalid clients %d: expected at least the %d of single_client_processes"
              .formatted(settings.getInt("clients"), singleClientCount));
    }
    Step.parseSteps(settings.getList("steps"));
    Step.parseSteps(settings.getList("echo_steps"));
    LoadProcesses.createWorkload(settings, settings.getInt("clients"));
    Stream.of("servers", "client")
        .filter(settings::hasValue)
        .map(settings::getText)
        .forEach(RunDirectory::findRelease);
    return settings;
  }
}
