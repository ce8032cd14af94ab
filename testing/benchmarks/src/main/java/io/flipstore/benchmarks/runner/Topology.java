package io.flipstore.benchmarks.runner;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The hosts of a scenario and the nodes on them. Every host derives the same ids and ports. */
final class Topology {
  enum Role {
    BLOB,
    BUILDER,
    COORDINATOR,
    LOAD,
    SERVER;

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One role on one host. The process of a load node is its gateway, and a builder has none.
   *
   * @param index the position among the nodes of the role
   */
  record Node(Role role, int index, String id, String host, String zone, int port) {
    String getAddress() {
      return host + ":" + port;
    }

    String getHttpAddress() {
      return host + ":" + (role == Role.SERVER || role == Role.BLOB ? port + 1 : port);
    }

    int getEchoPort() {
      return port + 2;
    }
  }

  private static final int PORTS_PER_NODE = 4;
  private static final Pattern HOST_ENTRY =
      Pattern.compile(
          "([^:]+):([^:]+):((?:(?:blob|builder|coordinator|load|server)(?:,(?!$)|$))+)");

  private final List<Node> nodes = new ArrayList<>();

  Topology(Settings settings) {
    for (String text : settings.getList("hosts")) {
      Matcher entry = HOST_ENTRY.matcher(text);
      if (!entry.matches()) {
        throw new IllegalArgumentException(
            "Invalid entry '" + text + "' of hosts: expected NAME:ZONE:ROLE,...");
      }
      for (String name : entry.group(3).split(",", -1)) {
        Role role = Role.valueOf(name.toUpperCase(Locale.ROOT));
        int count = role == Role.SERVER ? settings.getInt("servers_per_host") : 1;
        for (int index = 0; index < count; index++) {
          addNode(role, entry.group(1), entry.group(2), settings.getInt("base_port"));
        }
      }
    }
    for (Role role : Role.values()) {
      if (getNodes(role).isEmpty()) {
        throw new IllegalArgumentException("No entry of hosts has the role " + role.getName());
      }
    }
  }

  List<Node> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** The first host is the publisher. */
  List<String> getHosts() {
    return nodes.stream().map(Node::host).distinct().toList();
  }

  List<String> getHosts(Role role) {
    return getNodes(role).stream().map(Node::host).distinct().toList();
  }

  List<Node> getServers(String zone) {
    return getNodes(Role.SERVER).stream().filter(node -> node.zone().equals(zone)).toList();
  }

  /** Returns three evenly spaced servers of each zone, or all if it has fewer. */
  List<Node> getBootstrapServers() {
    return getNodes(Role.SERVER).stream()
        .map(Node::zone)
        .distinct()
        .map(this::getServers)
        .flatMap(servers ->
            IntStream.range(0, 3).mapToObj(index -> servers.get(index * servers.size() / 3)))
        .distinct()
        .toList();
  }

  private void addNode(Role role, String host, String zone, int basePort) {
    int index = getNodes(role).size();
    String id =
        role.getName() + "-" + (role == Role.SERVER ? zone + "-" + getServers(zone).size() : index);
    int hostNodeCount = (int) nodes.stream().filter(node -> node.host().equals(host)).count();
    nodes.add(new Node(role, index, id, host, zone, basePort + PORTS_PER_NODE * hostNodeCount));
  }
}
