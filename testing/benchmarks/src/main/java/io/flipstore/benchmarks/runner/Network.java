package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/**
 * Emulates links in the private network namespace of a run on one machine. A load process's group
 * id gives its zone, and a marked packet is routed through the delay line with the number of its
 * mark.
 */
final class Network {
  private static final boolean IS_PRIVATE = System.getenv("FLIPSTORE_PRIVATE_NETWORK") != null;
  private static final int ZONE_MARK = 1;
  private static final int FAULT_MARK = 2;
  private static final int FAULT_DELAY_MICROS = 12_000;
  private static final int FIRST_GROUP_ID = 61_000;
  private static final int QUEUES_PER_DELAY_LINE = 4;

  /** The request, the reply and an ACK. A link has the same capacity whatever the transport. */
  private static final int PACKETS_PER_LOOKUP = 3;

  /** The token bucket charges each packet at least this much, so it limits the packet rate. */
  private static final int PACKET_COST_BYTES = 1000;

  private final List<Thread> delayThreads = new CopyOnWriteArrayList<>();
  private final Set<Integer> delayLineMarks = new HashSet<>();
  private boolean hasChains;
  private int lookupsPerSecond;
  private volatile long packetsPerSecond;

  Network() throws IOException, InterruptedException {
    if (IS_PRIVATE) {
      runCommand("ip link set lo up");
    }
  }

  /** Creates the delay lines and rules that a measurement needs, unless they exist. */
  void prepareLinks(Host host, List<Step> steps) throws IOException, InterruptedException {
    lookupsPerSecond = host.settings().getInt("rate");
    if (steps.stream().anyMatch(step -> step.action() == Step.Action.DELAY)
        && delayLineMarks.add(FAULT_MARK)) {
      createDelayLine(FAULT_MARK, FAULT_DELAY_MICROS);
    }
    int roundTripMicros = host.settings().getInt("zone_round_trip_micros");
    if (roundTripMicros > 0 && delayLineMarks.add(ZONE_MARK)) {
      createDelayLine(ZONE_MARK, roundTripMicros / 2);
      for (Node load : host.getNodes(Role.LOAD)) {
        List<Node> remoteServers =
            host.getNodes(Role.SERVER).stream()
                .filter(server -> !server.zone().equals(load.zone()))
                .toList();
        addRules(
            "zones",
            "ct state new meta skgid %d %s ct mark set %d"
                .formatted(
                    FIRST_GROUP_ID + load.index(), matchPorts("dport", remoteServers), ZONE_MARK));
      }
      addRules("zones", "ct mark %d meta mark set %d".formatted(ZONE_MARK, ZONE_MARK));
    }
  }

  /** Returns the prefix that runs a command in the zone of {@code load}. */
  List<String> getCommandPrefix(Node load) {
    return delayLineMarks.contains(ZONE_MARK)
        ? List.of("setpriv", "--regid=" + (FIRST_GROUP_ID + load.index()), "--clear-groups")
        : List.of();
  }

  void delayReplies(List<Node> servers) throws IOException, InterruptedException {
    addRules("delays", matchPorts("sport", servers) + " meta mark set " + FAULT_MARK);
  }

  void dropPackets(List<Node> servers, int percent) throws IOException, InterruptedException {
    String action = (percent < 100 ? " numgen random mod 100 < " + percent : "") + " drop";
    addRules("drops", matchPorts("sport", servers) + action, matchPorts("dport", servers) + action);
  }

  void clearFaults() throws IOException, InterruptedException {
    if (hasChains) {
      runCommand("nft flush chain ip links drops; flush chain ip links delays");
    }
  }

  /**
   * Limits all traffic to {@code percent} of the packets that the load needs. 0 removes the limit.
   */
  void limitLink(int percent) throws IOException, InterruptedException {
    long rate = (long) lookupsPerSecond * PACKETS_PER_LOOKUP * percent / 100;
    if (rate > 0) {
      runCommand(
          "tc qdisc replace dev lo root tbf rate %dbps mpu %d burst 66k limit 4m"
              .formatted(rate * PACKET_COST_BYTES, PACKET_COST_BYTES));
    } else if (packetsPerSecond > 0) {
      runCommand("tc qdisc del dev lo root");
    }
    packetsPerSecond = rate;
  }

  /** Returns the time that the shared link needs for the packets in its queue. */
  double readQueueMillis() throws IOException, InterruptedException {
    long rate = packetsPerSecond;
    return rate == 0
        ? 0
        : Json.MAPPER.readTree(runCommand("tc -s -j qdisc show dev lo")).at("/0/qlen").asDouble()
            * 1000
            / (double) rate;
  }

  /** Returns the packets that the delay lines have dropped because they did not keep up. */
  long readDroppedPacketCount() {
    return ProcFiles.readFile("self/net/dev")
        .lines()
        .map(Settings::splitWords)
        .filter(fields -> fields.getFirst().startsWith("delay"))
        .mapToLong(fields -> Long.parseLong(fields.get(12)))
        .sum();
  }

  List<Thread> getDelayThreads() {
    return delayThreads;
  }

  private void createDelayLine(int mark, int delayMicros) throws IOException, InterruptedException {
    if (delayThreads.isEmpty()) {
      for (String option : List.of("route_localnet=1", "accept_local=1", "rp_filter=0")) {
        runCommand(
            "sysctl net.ipv4.conf.all.%s net.ipv4.conf.default.%s".formatted(option, option));
      }
      runCommand("ip rule add preference 100 table local");
      runCommand("ip rule delete preference 0");
    }
    String device = "delay" + mark;
    runCommand("ip tuntap add " + device + " mode tun multi_queue");
    runCommand("ip link set " + device + " txqueuelen 10000 up");
    for (int index = 0; index < QUEUES_PER_DELAY_LINE; index++) {
      delayThreads.add(DelayLine.startQueue(device, delayMicros));
    }
    runCommand("ip rule add preference %d iif lo fwmark %d table %d".formatted(mark, mark, mark));
    runCommand("ip route add default dev " + device + " table " + mark);
  }

  private void addRules(String chain, String... rules) throws IOException, InterruptedException {
    StringBuilder command = new StringBuilder("nft ");
    if (!hasChains) {
      // Drops are on input, because a packet that is dropped on output is reported to its sender.
      command.append(
          """
          add table ip links;
          add chain ip links zones { type route hook output priority 0; };
          add chain ip links delays { type route hook output priority 1; };
          add chain ip links drops { type filter hook input priority 0; };
          """);
    }
    for (String rule : rules) {
      command.append("add rule ip links %s %s; ".formatted(chain, rule));
    }
    runCommand(command.toString());
    hasChains = true;
  }

  /** Matches TCP and UDP packets whose {@code field} is the lookup port of one of {@code nodes}. */
  private static String matchPorts(String field, List<Node> nodes) {
    return nodes.stream()
        .map(node -> Integer.toString(node.port()))
        .collect(Collectors.joining(",", "meta l4proto { tcp, udp } th " + field + " { ", " }"));
  }

  private static String runCommand(String command) throws IOException, InterruptedException {
    if (!IS_PRIVATE) {
      throw new IOException("Links are emulated only on one machine, and as root");
    }
    return Commands.runCommand(Settings.splitWords(command));
  }
}
