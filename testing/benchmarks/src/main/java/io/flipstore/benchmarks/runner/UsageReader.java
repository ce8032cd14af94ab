package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostUsage.Counter;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Reads from {@code /proc} what this host has used since the previous call. Not thread-safe. */
final class UsageReader {
  private static final Pattern THREAD_NUMBERS = Pattern.compile("[-#_ ]+[0-9]+|[-#_ ]+$");

  // Columns of /proc/stat. The guest columns after the steal time are part of the user time.
  private static final int IDLE_COLUMN = 4;
  private static final int IOWAIT_COLUMN = 5;
  private static final int STEAL_COLUMN = 8;

  // Columns of /proc/net/dev.
  private static final int RECEIVED_PACKETS_COLUMN = 2;
  private static final int SENT_PACKETS_COLUMN = 10;

  private final List<Integer> cores;
  private final String interfaceName;
  private Map<Object, Long> previousValues = Map.of();
  private Map<Object, Long> values = new HashMap<>();

  UsageReader(Host host) throws IOException {
    cores = Cores.divideCores(host.settings()).all();
    interfaceName = findInterfaceName(host);
  }

  /** The first call returns zeros. A process or thread that is new counts from its start. */
  HostUsage readUsage(List<Long> pids) {
    previousValues = values;
    values = new HashMap<>();
    Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    readHostCounters()
        .forEach((counter, value) -> counters.put(counter, updateValue(counter, value)));
    Map<String, Long> threadTicks = new TreeMap<>();
    for (long pid : pids) {
      ProcFiles.readTask(Long.toString(pid))
          .ifPresent(process ->
              counters.merge(Counter.PROCESS_TICKS, updateValue(pid, process.ticks()), Long::sum));
      for (String directory : ProcFiles.listThreads(pid)) {
        ProcFiles.readTask(directory)
            .ifPresent(thread -> {
              long ticks = updateValue(directory, thread.ticks());
              if (ticks > 0) {
                threadTicks.merge(
                    THREAD_NUMBERS.matcher(thread.name()).replaceAll(""), ticks, Long::sum);
              }
            });
      }
    }
    return new HostUsage(counters, threadTicks);
  }

  private Map<Counter, Long> readHostCounters() {
    Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    for (List<String> row : ProcFiles.readCoreRows(cores)) {
      for (int column = 1; column <= STEAL_COLUMN; column++) {
        counters.merge(Counter.TOTAL_TICKS, Long.valueOf(row.get(column)), Long::sum);
      }
      counters.merge(Counter.IDLE_TICKS, Long.valueOf(row.get(IDLE_COLUMN)), Long::sum);
      counters.merge(Counter.IOWAIT_TICKS, Long.valueOf(row.get(IOWAIT_COLUMN)), Long::sum);
      counters.merge(Counter.STEAL_TICKS, Long.valueOf(row.get(STEAL_COLUMN)), Long::sum);
    }
    counters.put(Counter.RUNNER_TICKS, ProcFiles.readTask("self").orElseThrow().ticks());
    counters.put(Counter.PACKETS, readPacketCount());
    Map<String, Long> protocols = readProtocolCounters();
    Map.of(
            Counter.TCP_CONNECTS, "Tcp:ActiveOpens",
            Counter.TCP_ACCEPTS, "Tcp:PassiveOpens",
            Counter.TCP_RETRANSMITS, "Tcp:RetransSegs",
            Counter.UDP_DROPS, "Udp:RcvbufErrors")
        .forEach((counter, name) -> counters.put(counter, protocols.getOrDefault(name, 0L)));
    return counters;
  }

  /** The loopback interface counts each packet as both sent and received. */
  private long readPacketCount() {
    return ProcFiles.readFile("self/net/dev")
        .lines()
        .map(line -> Settings.splitWords(line.replace(':', ' ')))
        .filter(row -> row.getFirst().equals(interfaceName))
        .mapToLong(row ->
            Long.parseLong(row.get(SENT_PACKETS_COLUMN))
                + (interfaceName.equals("lo")
                    ? 0
                    : Long.parseLong(row.get(RECEIVED_PACKETS_COLUMN))))
        .sum();
  }

  /** Each protocol has a line of names and a line of values. */
  private static Map<String, Long> readProtocolCounters() {
    List<List<String>> rows =
        ProcFiles.readFile("self/net/snmp")
            .lines()
            .filter(line -> line.startsWith("Tcp:") || line.startsWith("Udp:"))
            .map(Settings::splitWords)
            .toList();
    Map<String, Long> counters = new HashMap<>();
    for (int index = 0; index < rows.size(); index += 2) {
      List<String> names = rows.get(index);
      for (int column = 1; column < names.size(); column++) {
        counters.put(
            names.getFirst() + names.get(column), Long.valueOf(rows.get(index + 1).get(column)));
      }
    }
    return counters;
  }

  private long updateValue(Object key, long value) {
    values.put(key, value);
    return previousValues.isEmpty() ? 0 : Math.max(0, value - previousValues.getOrDefault(key, 0L));
  }

  /** Connecting a UDP socket selects a route, and sends nothing. */
  private static String findInterfaceName(Host host) throws IOException {
    String peer =
        host.topology().getHosts().stream()
            .filter(other -> !other.equals(host.name()))
            .findFirst()
            .orElse(host.name());
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(peer, host.settings().getInt("base_port")));
      return socket.getLocalAddress().isLoopbackAddress()
          ? "lo"
          : NetworkInterface.getByInetAddress(socket.getLocalAddress()).getName();
    }
  }
}
