package io.flipstore.promisecheck.cluster;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;

import io.flipstore.promisecheck.history.History;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A deployment with one process per host, and the faults that a scenario injects into it.
 *
 * <p>A <i>selector</i> is a prefix of node ids ({@code server-a-0}, {@code server-a}, {@code
 * coordinator}, {@code gateway-c}, {@code blob-service}), or {@code zone-c} for a whole zone.
 */
public final class Cluster {
  /** The selector of every node. */
  public static final String ALL_NODES = "";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterShape shape;
  private final Path directory;
  private final Installation testedInstallation;
  private final Network network = new Network();
  private final List<Node> nodes = new ArrayList<>();
  private final Installation initialInstallation;
  private final Set<Node> upgradedNodes = new HashSet<>();

  /** The installation of commands. */
  private Installation installation;

  private Configuration configuration;

  /**
   * Creates the hosts and the configuration with {@code initialInstallation}, and starts nothing.
   */
  public Cluster(
      ClusterShape shape,
      Path directory,
      Installation initialInstallation,
      Installation testedInstallation) {
    this.shape = shape;
    this.directory = directory;
    this.testedInstallation = testedInstallation;
    this.initialInstallation = initialInstallation;
    installation = initialInstallation;
    configuration = new Configuration(directory.resolve("config"), shape.hasTls());
    addNode("blob-service", Role.BLOB_SERVICE, "none");
    for (int index = 0; index < shape.coordinatorCount(); index++) {
      addNode("coordinator-" + index, Role.COORDINATOR, ClusterShape.ZONES.get(index));
    }
    for (String zone : ClusterShape.ZONES) {
      for (int index = 0; index < shape.groupsPerZone() * shape.serversPerGroup(); index++) {
        addNode("server-" + zone + "-" + index, Role.SERVER, zone);
      }
    }
    shape.gatewayZones().forEach(zone -> addNode("gateway-" + zone, Role.GATEWAY, zone));
    configuration.createFiles(installation, shape, nodes);
  }

  public Path getDirectory() {
    return directory;
  }

  public Installation getInstallation() {
    return installation;
  }

  public Configuration getConfiguration() {
    return configuration;
  }

  public Duration getSwapDeadline() {
    return shape.swapDeadline();
  }

  public List<Node> getNodes(String... selectors) {
    List<Node> selected =
        nodes.stream()
            .filter(node -> Stream.of(selectors).anyMatch(selector -> isSelected(node, selector)))
            .toList();
    expectTrue(!selected.isEmpty(), "a node that matches " + List.of(selectors));
    return selected;
  }

  public Node getNode(String id) {
    return getNodes(id).getFirst();
  }

  public Disk getDisk(String id) {
    return getNode(id).getDisk();
  }

  /** Returns the matching files of all nodes, the bucket's included. */
  public List<Path> findFiles(String pattern) {
    return nodes.stream().flatMap(node -> node.getDisk().findFiles(pattern).stream()).toList();
  }

  /** Waits until exactly one coordinator reports that it leads, and returns its id. */
  public String findLeader() {
    Http http = configuration.createHttp();
    List<Node> leaders = new ArrayList<>();
    waitUntil(
        "one coordinator leads",
        () -> {
          leaders.clear();
          for (Node node : getNodes("coordinator")) {
            http.fetchBody(node, "/v1/coordinator")
                .filter(body -> Http.parseJson(body).path("role").asText().equals("leader"))
                .ifPresent(_ -> leaders.add(node));
          }
          return leaders.size() == 1;
        });
    return leaders.getFirst().getId();
  }

  public boolean isReady(String id) {
    return configuration.createHttp().fetchBody(getNode(id), "/health/ready").isPresent();
  }

  /** Returns the sum of {@code flipstore_server_NAME} over the selected servers. */
  public long sumServerMetric(String name, String... selectors) {
    return sumMetric("flipstore_server_" + name, selectors);
  }

  /** Returns the sum of a metric over the selected nodes. {@code name} may include its labels. */
  public long sumMetric(String name, String... selectors) {
    Http http = configuration.createHttp();
    Pattern sample = Pattern.compile("(?m)^" + Pattern.quote(name) + "(?:\\{.*})? (\\S+)$");
    long sum = 0;
    for (Node node : getNodes(selectors)) {
      Matcher matcher = sample.matcher(http.fetchBody(node, "/metrics").orElse(""));
      expectTrue(matcher.find(), "the metric " + name + " of " + node);
      sum += (long) Double.parseDouble(matcher.group(1));
    }
    return sum;
  }

  /** Writes the configuration and the disks of the stopped nodes to a tar.xz file. */
  public void writeArchive(Path archive) {
    Command.runProgram(
        "tar",
        "-cJf",
        archive.toString(),
        "--sparse",
        "--exclude=disks/blob-service/reserve", // 4 MiB of random bytes, which a start recreates.
        "--sort=name",
        "--numeric-owner",
        "-C",
        directory.toString(),
        "config",
        "disks");
  }

  /** Replaces the configuration and the disks with those of {@link #writeArchive}. */
  public void extractArchive(Path archive) {
    Command.runProgram(
        "tar",
        "-xJf",
        archive.toString(),
        "--recursive-unlink",
        "--no-same-owner",
        "-C",
        directory.toString());
  }

  /** Adds a host for a server, and does not start it. */
  public Node addServer(String id, String zone) {
    Node node = addNode(id, Role.SERVER, zone);
    installation.runCommand("add-host", node.getHost(), "--dir=" + configuration.directory());
    return node;
  }

  /** Makes later starts and commands use the installation under test. */
  public void upgradeInstallation() {
    upgradeCommands();
    upgradedNodes.addAll(nodes);
  }

  public void upgradeCommands() {
    installation = testedInstallation;
  }

  public void downgradeCommands() {
    installation = initialInstallation;
  }

  public boolean isUpgraded(String id) {
    return upgradedNodes.contains(getNode(id));
  }

  /** Restarts the nodes on the installation under test. Commands keep their installation. */
  public void upgradeNodes(String... selectors) {
    upgradedNodes.addAll(getNodes(selectors));
    restartNodes(selectors);
  }

  /** Restarts the nodes on the old installation. */
  public void downgradeNodes(String... selectors) {
    getNodes(selectors).forEach(upgradedNodes::remove);
    restartNodes(selectors);
  }

  /** Makes later starts and commands use the configuration of a new cluster on the same hosts. */
  public void recreateConfiguration() {
    configuration = new Configuration(directory.resolve("new-config"), shape.hasTls());
    configuration.createFiles(installation, shape, nodes);
  }

  /** Starts the nodes and waits until they are live, which does not imply ready. */
  public void launchNodes(String... selectors) {
    applyStep(
        "start",
        selectors,
        node ->
            node.launchProcess(
                upgradedNodes.contains(node) ? testedInstallation : initialInstallation,
                configuration));
    waitForHealth("/health/live", selectors);
  }

  public void startNodes(String... selectors) {
    launchNodes(selectors);
    waitUntilReady(selectors);
  }

  public void waitUntilReady(String... selectors) {
    waitForHealth("/health/ready", selectors);
  }

  public void killNodes(String... selectors) {
    applyStep("kill", selectors, node -> node.sendSignal("KILL"));
    getNodes(selectors).forEach(Node::waitForExit);
  }

  public void stopNodes(String... selectors) {
    applyStep("stop", selectors, node -> node.sendSignal("TERM"));
    getNodes(selectors).forEach(Node::waitForExit);
  }

  /** Restarts the nodes as documented: one at a time, with SIGTERM, and waiting for readiness. */
  public void restartNodes(String... selectors) {
    for (Node node : getNodes(selectors)) {
      stopNodes(node.getId());
      startNodes(node.getId());
    }
  }

  public void pauseNodes(String... selectors) {
    applyStep("pause", selectors, node -> node.sendSignal("STOP"));
  }

  public void resumeNodes(String... selectors) {
    applyStep("resume", selectors, node -> node.sendSignal("CONT"));
  }

  public void eraseDisks(String... selectors) {
    applyStep("erase the disks of", selectors, node -> node.getDisk().eraseFiles());
  }

  /** Takes a crash-consistent copy of each running node's disk. */
  public void backUpDisks(String... selectors) {
    applyStep(
        "back up the disks of",
        selectors,
        node -> {
          node.sendSignal("STOP");
          node.getDisk().saveBackup();
          node.sendSignal("CONT");
        });
  }

  public void restoreDisks(String... selectors) {
    applyStep("restore the old disks of", selectors, node -> node.getDisk().restoreBackup());
  }

  /** Drops the packets between the selected nodes and all other nodes. */
  public void isolateNodes(String... selectors) {
    List<Node> isolated = getNodes(selectors);
    History.logStep("isolate " + isolated);
    network.dropPackets(isolated, nodes.stream().filter(node -> !isolated.contains(node)).toList());
  }

  public void partitionNodes(String firstSelector, String secondSelector) {
    History.logStep("partition " + firstSelector + " from " + secondSelector);
    network.dropPackets(getNodes(firstSelector), getNodes(secondSelector));
  }

  public void limitBandwidth(int kilobitsPerSecond, String... selectors) {
    applyStep(
        "limit the bandwidth of",
        selectors,
        node -> network.limitBandwidth(node, kilobitsPerSecond));
  }

  public void blockDatagrams() {
    History.logStep("block UDP");
    network.blockDatagrams();
  }

  /** Passes all UDP packets through {@code filter}. It needs {@code /dev/net/tun}. */
  public void filterDatagrams(PacketRelay.Filter filter) {
    History.logStep("filter UDP packets");
    network.filterDatagrams(filter);
  }

  /** Ends all partitions, bandwidth limits and faults of UDP. */
  public void healNetwork() {
    History.logStep("heal the network");
    network.healFaults();
  }

  /** Leaves each gateway only its own zone's servers, so that a gap in coverage fails lookups. */
  public void confineGateways() {
    for (Node gateway : getNodes("gateway")) {
      getNodes("server").stream()
          .filter(server -> !server.getZone().equals(gateway.getZone()))
          .forEach(server -> network.removeRoute(gateway, server));
    }
  }

  public void expectNoCrash() {
    nodes.forEach(Node::expectNoCrash);
  }

  private Node addNode(String id, Role role, String zone) {
    Node node = new Node(id, role, zone, network.addHost(id), directory);
    nodes.add(node);
    return node;
  }

  private void applyStep(String verb, String[] selectors, Consumer<Node> action) {
    History.logStep(verb + " " + getNodes(selectors));
    getNodes(selectors).forEach(action);
  }

  private void waitForHealth(String path, String... selectors) {
    Http http = configuration.createHttp();
    for (Node node : getNodes(selectors)) {
      waitUntil(
          path + " of " + node + " has status 200",
          START_TIMEOUT,
          () -> {
            expectNoCrash();
            return http.fetchBody(node, path).isPresent();
          });
    }
  }

  private static boolean isSelected(Node node, String selector) {
    return selector.equals(ALL_NODES)
        || selector.equals("zone-" + node.getZone())
        || (node.getId() + "-").startsWith(selector + "-");
  }
}
