package io.flipstore.promisecheck.cluster;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each node a network namespace, and routes between them in the scenario's namespace. The
 * callers and the commands run in the latter, so they reach every node through any partition.
 */
public final class Network {
  /** The address of the scenario's own process. */
  static final String ROUTER_HOST = "10.200.0.1";

  /** Both ends of a link have this address, so links need no ARP, whose settings they inherit. */
  private static final String LINK_ADDRESS = "02:00:00:00:00:01";

  private final List<String> undoCommands = new ArrayList<>();
  private int hostCount;
  private @Nullable PacketRelay relay;

  /** Requires that this process was started with {@link #getIsolationPrefix}. */
  Network() {
    expectTrue(ProcessHandle.current().pid() == 1, "the scenario to run in its own namespaces");
    runScript(
        "mount -t tmpfs tmpfs /run; ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward");
  }

  /**
   * Returns the prefix of a command line that runs in new namespaces. It has no route to any other
   * network, and the kernel kills all of its descendants when it exits.
   */
  public static List<String> getIsolationPrefix() {
    List<String> prefix =
        new ArrayList<>(List.of("unshare", "--net", "--pid", "--mount-proc", "--kill-child"));
    if (!"root".equals(System.getProperty("user.name"))) {
      prefix.add("--map-root-user");
    }
    prefix.addAll(List.of("env", "PATH=" + System.getenv("PATH") + ":/usr/sbin:/sbin"));
    return prefix;
  }

  /** Returns the reason why this machine cannot run scenarios, if there is one. */
  public static Optional<String> findMissingSupport() {
    List<String> commandLine = getIsolationPrefix();
    commandLine.addAll(List.of("ip", "link", "add", "type", "veth"));
    try {
      Command probe = new Command(commandLine);
      return probe.isSuccessful() ? Optional.empty() : Optional.of(probe.getAllOutput().strip());
    } catch (UncheckedIOException e) {
      return Optional.of(e.toString());
    }
  }

  /** Creates the namespace {@code id} and its link of the same name, and returns its address. */
  String addHost(String id) {
    String host = "10.200.1." + ++hostCount;
    runScript(
        """
        ip netns add ID
        ip link add ID address MAC arp off up type veth peer name eth0 address MAC netns ID
        ip address add ROUTER peer HOST dev ID
        nsenter --net=/run/netns/ID sh -ec '
          ip link set lo up
          ip link set eth0 arp off up
          ip address add HOST dev eth0
          ip route add 10.200.0.0/16 via ROUTER dev eth0 onlink'
        """
            .replace("MAC", LINK_ADDRESS)
            .replace("ID", id)
            .replace("HOST", host)
            .replace("ROUTER", ROUTER_HOST));
    return host;
  }

  static List<String> getHostPrefix(Node node) {
    return List.of("nsenter", "--net=/run/netns/" + node.getId());
  }

  /** Drops every packet between the two lists of nodes, until {@link #healFaults}. */
  void dropPackets(List<Node> firstSide, List<Node> secondSide) {
    List<String> rules = new ArrayList<>();
    for (Node first : firstSide) {
      for (Node second : secondSide) {
        rules.add("from %s to %s blackhole".formatted(first.getHost(), second.getHost()));
        rules.add("from %s to %s blackhole".formatted(second.getHost(), first.getHost()));
      }
    }
    runScript(rules.stream().map(rule -> "ip rule add " + rule).collect(Collectors.joining("\n")));
    rules.forEach(rule -> undoCommands.add("ip rule delete " + rule));
  }

  /**
   * Drops every UDP packet, until {@link #healFaults}. A node sees only silence, and the scenario's
   * own process gets an error from each send, as from a local firewall.
   */
  void blockDatagrams() {
    runScript("ip rule add ipproto udp blackhole");
    undoCommands.add("ip rule delete ipproto udp blackhole");
  }

  /** Passes every UDP packet through {@code filter}, until {@link #healFaults}. */
  void filterDatagrams(PacketRelay.Filter filter) {
    if (relay == null) {
      relay = new PacketRelay();
      // The rule for the relay must precede the local table, to get the packets for this process.
      runScript(
          """
          ip link set RELAY up
          ip route add default dev RELAY src ROUTER table 100
          echo 1 > /proc/sys/net/ipv4/conf/RELAY/accept_local
          for setting in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $setting; done
          ip rule add priority 30 lookup local
          ip rule delete priority 0
          ip rule add priority 10 iif RELAY goto 30
          """
              .replace("RELAY", PacketRelay.INTERFACE_NAME)
              .replace("ROUTER", ROUTER_HOST));
    }
    relay.setFilter(filter);
    runScript("ip rule add priority 20 ipproto udp lookup 100");
    undoCommands.add("ip rule delete priority 20");
  }

  /** Limits the traffic that {@code node} sends, until {@link #healFaults}. */
  void limitBandwidth(Node node, int kilobitsPerSecond) {
    String prefix = String.join(" ", getHostPrefix(node));
    runScript(
        "%s tc qdisc add dev eth0 root tbf rate %dkbit burst 4kb latency 400ms"
            .formatted(prefix, kilobitsPerSecond));
    undoCommands.add(prefix + " tc qdisc delete dev eth0 root");
  }

  /** Permanently makes connections from {@code source} to {@code destination} fail at once. */
  void removeRoute(Node source, Node destination) {
    runScript(
        String.join(" ", getHostPrefix(source))
            + " ip route add unreachable "
            + destination.getHost());
  }

  void healFaults() {
    runScript(String.join("\n", undoCommands));
    undoCommands.clear();
  }

  private static void runScript(String script) {
    Command.runProgram("sh", "-ec", script);
  }
}
