package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostRecord.TimeRange;
import io.flipstore.benchmarks.runner.HostSampler.Sample;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.load.check.RequestTotals;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.ClientStart;
import io.flipstore.load.history.HistoryEvent.Connections;
import io.flipstore.load.history.HistoryEvent.Interval;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Divides the records of a measurement by host and by kind of load process. */
record Breakdown(Topology topology, List<HostRecord> records) {
  /** Returns the totals of each host whose selected processes sent requests in {@code ranges}. */
  Map<String, RequestTotals> sumRequestsByHost(
      Function<HostRecord, List<HistoryEvent>> processes, List<TimeRange> ranges) {
    Map<String, RequestTotals> totals = new TreeMap<>();
    for (HostRecord host : records) {
      List<Interval> intervals =
          new History(processes.apply(host))
              .getEvents(Interval.class).stream()
                  .filter(interval ->
                      interval.kind() == ranges.getFirst().kind()
                          && containsSecond(ranges, interval.epochSecond()))
                  .toList();
      RequestTotals sum = RequestTotals.sumIntervals(intervals);
      if (sum.requestCount() > 0) {
        totals.put(host.host(), sum);
      }
    }
    return totals;
  }

  double getMeanConnectionsPerClient(List<TimeRange> ranges) {
    List<Connections> samples =
        new History(records.stream().flatMap(HostRecord::streamAllEvents).toList())
            .getEvents(Connections.class).stream()
                .filter(sample -> containsSecond(ranges, sample.epochSecond()))
                .toList();
    return (double) samples.stream().mapToLong(Connections::connectionCount).sum()
        / Math.max(1, samples.stream().mapToLong(Connections::clientCount).sum());
  }

  List<Double> getClientStartSeconds(Function<HostRecord, List<HistoryEvent>> processes) {
    return records.stream()
        .flatMap(host -> new History(processes.apply(host)).getEvents(ClientStart.class).stream())
        .map(start -> start.durationMillis() / 1000.0)
        .toList();
  }

  HostUsage sumUsage(List<String> hosts, LongPredicate containsSecond) {
    return HostUsage.sumUsages(
        records.stream()
            .filter(host -> hosts.contains(host.host()))
            .flatMap(host -> host.samples().stream())
            .filter(sample -> containsSecond.test(sample.epochSecond()))
            .map(Sample::usage)
            .toList());
  }

  /** Groups the hosts by the roles that they have during a measurement, servers first. */
  Map<String, List<String>> groupHostsByRoles() {
    return topology.getHosts().stream()
        .filter(host -> !describeRoles(host).isEmpty())
        .collect(
            Collectors.groupingBy(
                this::describeRoles,
                () -> new TreeMap<String, List<String>>().descendingMap(),
                Collectors.toList()));
  }

  static boolean containsSecond(List<TimeRange> ranges, long epochSecond) {
    return ranges.stream().anyMatch(range -> range.containsSecond(epochSecond));
  }

  private String describeRoles(String host) {
    return List.of(Role.SERVER, Role.LOAD, Role.COORDINATOR, Role.BLOB).stream()
        .filter(role -> topology.getHosts(role).contains(host))
        .map(Role::getName)
        .collect(Collectors.joining(", "));
  }
}
