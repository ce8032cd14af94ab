package io.flipstore.load.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/** One line of a history file. Times are wall-clock times since the Unix epoch. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = HistoryEvent.Header.class, name = "header"),
  @JsonSubTypes.Type(value = HistoryEvent.Interval.class, name = "interval"),
  @JsonSubTypes.Type(value = HistoryEvent.Traffic.class, name = "traffic"),
  @JsonSubTypes.Type(value = HistoryEvent.Connections.class, name = "connections"),
  @JsonSubTypes.Type(value = HistoryEvent.ClientStart.class, name = "client_start"),
  @JsonSubTypes.Type(value = HistoryEvent.FailureLatency.class, name = "failure_latency"),
  @JsonSubTypes.Type(value = HistoryEvent.VersionObservation.class, name = "observation"),
  @JsonSubTypes.Type(value = HistoryEvent.Violation.class, name = "violation"),
  @JsonSubTypes.Type(value = HistoryEvent.CpuUsage.class, name = "cpu"),
  @JsonSubTypes.Type(value = HistoryEvent.Build.class, name = "build"),
  @JsonSubTypes.Type(value = HistoryEvent.Publish.class, name = "publish"),
  @JsonSubTypes.Type(value = HistoryEvent.Deletion.class, name = "deletion"),
  @JsonSubTypes.Type(value = HistoryEvent.Transfer.class, name = "transfer"),
  @JsonSubTypes.Type(value = HistoryEvent.Coverage.class, name = "coverage")
})
public sealed interface HistoryEvent {
  /** What a load generator sends its requests to. */
  enum TargetKind {
    LOOKUP,
    ECHO
  }

  /** The first line of every file. */
  record Header(int formatVersion) implements HistoryEvent {}

  /**
   * The requests of one load process and zone that were answered in one second, and the failed ones
   * that were sent in it. A second has further intervals if its requests fail later.
   *
   * @param latencyMicros the latencies of answered requests, encoded by {@link Histograms}
   * @param errorCounts the failed requests by error type
   * @param maxSendDelayMicros the longest time from an intended to an actual send time
   */
  record Interval(
      TargetKind kind,
      String zone,
      long epochSecond,
      boolean isWarmUp,
      String latencyMicros,
      Map<String, Long> errorCounts,
      Counts counts,
      long maxSendDelayMicros)
      implements HistoryEvent {}

  /**
   * What the clients of one load process and zone sent in one second.
   *
   * @param requestCount the lookups plus their hedges, retries and pings
   * @param sendDelayMicros the times from intended to actual send, encoded by {@link Histograms}
   */
  record Traffic(
      TargetKind kind,
      String zone,
      long epochSecond,
      long lookupCount,
      long requestCount,
      String sendDelayMicros)
      implements HistoryEvent {}

  /** The open connections of the clients of one load process and zone, at the end of a second. */
  record Connections(long epochSecond, int clientCount, long connectionCount)
      implements HistoryEvent {}

  /** The time that one client instance needed until it could send lookups. */
  record ClientStart(long durationMillis) implements HistoryEvent {}

  /** The longest time until an error, among the failed requests of one {@link Interval}. */
  record FailureLatency(TargetKind kind, String zone, long epochSecond, long maxMicros)
      implements HistoryEvent {}

  /**
   * What one load process has seen of one version so far.
   *
   * @param generations the generations that agree with every correct answer of the version; empty
   *     if no answer has excluded any
   */
  record VersionObservation(
      String table, long version, List<Integer> generations, List<ClientSpan> clients)
      implements HistoryEvent {}

  /**
   * The period in which one client instance used one version.
   *
   * @param firstMillis the intended send time of the first lookup that the version answered
   * @param lastMillis the intended send time of the last one
   */
  record ClientSpan(String client, String zone, long firstMillis, long lastMillis) {}

  /** An example of a wrong answer or a regression. {@link Counts} has the totals. */
  record Violation(String description) implements HistoryEvent {}

  /** The CPU time that one load process used, and the keys it got answers for, after warm-up. */
  record CpuUsage(TargetKind kind, double cpuSeconds, long answerCount) implements HistoryEvent {}

  /** States which generation a build holds. */
  record Build(String table, String buildId, int generation) implements HistoryEvent {}

  /**
   * A published version.
   *
   * @param publishedMillis when the publish was requested, before any wait for admission
   * @param finishedMillis when its swap ended, or 0 if it has not
   */
  record Publish(
      String table,
      long version,
      String buildId,
      String outcome,
      long publishedMillis,
      long deadlineMillis,
      Map<String, Long> activatedMillisByZone,
      long finishedMillis)
      implements HistoryEvent {}

  /** The period after a swap in which servers deleted the files of older versions. */
  record Deletion(long startMillis, long endMillis) implements HistoryEvent {}

  /** A sample of the tables and zones in which a partition has no serving replica. */
  record Coverage(long epochMillis, List<String> gaps) implements HistoryEvent {}

  /** A sample of one server's cumulative download counters. */
  record Transfer(String server, long epochMillis, long downloadedBytes, long transferMillis)
      implements HistoryEvent {}
}
