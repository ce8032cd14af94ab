package io.flipstore.client.internal;

import io.flipstore.client.internal.transport.Connection;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.LookupTimeline;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link LookupRecorder}'s counts to one server. Confined to one event loop.
 *
 * <p>All clients of a zone choose among the same few servers. Those merge the reports, so the load
 * on the coordinators depends on neither the number of clients nor that of servers.
 */
final class ReportSender {
  private static final int COLLECTOR_COUNT = 4;

  /** Keeps reports a small part of the packets of a sparse client. */
  private static final long MIN_LOOKUPS_PER_REPORT = 100;

  private static final long TARGET_BYTES_PER_SECOND = 1_000;
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * A report has no acknowledgement, so it is kept rather than sent to a server that may be dead.
   */
  private static final long MAX_REPLY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ConnectionPool pool;
  private final LookupRecorder recorder;
  private final String zone;
  private final LookupTimeline unsent = new LookupTimeline();
  private final int hashMultiplier =
      0x9E3779B9 * (1 + 2 * ThreadLocalRandom.current().nextInt(COLLECTOR_COUNT));
  private long lastReportNanos =
      System.nanoTime() - ThreadLocalRandom.current().nextLong(MAX_INTERVAL_NANOS);
  private long intervalNanos;
  private long reportedLookupCount;
  private boolean hasUnsentFailure;
  private long firstFailureNanos;
  private @Nullable Endpoint preferredEndpoint;
  private long selectionNanos;

  ReportSender(ConnectionPool pool, LookupRecorder recorder) {
    this.pool = pool;
    this.recorder = recorder;
    String name = pool.settings.zone();
    zone = name != null && Limits.isValidName(name) ? name : "";
  }

  void sendReportIfDue(long lookupCount, long nowNanos) {
    if (nowNanos - lastReportNanos
        >= (lookupCount - reportedLookupCount < MIN_LOOKUPS_PER_REPORT
            ? MAX_INTERVAL_NANOS
            : intervalNanos)) {
      reportedLookupCount = lookupCount;
      collectCounts(nowNanos);
      if (lookupCount > 0 && pool.mayOpenSpareConnection(nowNanos)) {
        connectCollector(nowNanos);
      }
      Connection collector = findCollector(nowNanos);
      if (collector != null && confirmCollector(collector, nowNanos)) {
        writeReports(collector, nowNanos);
      }
    } else {
      collectCounts(nowNanos);
    }
  }

  /** Keeps the counts while no server answers. */
  void sendReport(long nowNanos) {
    collectCounts(nowNanos);
    Connection collector = findCollector(nowNanos);
    if (collector != null) {
      writeReports(collector, nowNanos);
    }
  }

  /**
   * Returns false, after a ping, unless {@code collector} has sent something since the first unsent
   * failure. A server dates a report when it reads it, so one that is paused would date it late.
   */
  private boolean confirmCollector(Connection collector, long nowNanos) {
    if (!hasUnsentFailure
        || collector.getNanosSinceInput(nowNanos) < nowNanos - firstFailureNanos) {
      return true;
    }
    if (collector.getReplyWaitNanos(nowNanos) == 0) {
      collector.writePing(nowNanos);
    }
    return false;
  }

  private void writeReports(Connection collector, long nowNanos) {
    List<LookupReport> reports = unsent.drainReports(zone, TimeUnit.NANOSECONDS.toMillis(nowNanos));
    hasUnsentFailure = false;
    if (!reports.isEmpty()) {
      long sizeBytes = 0;
      for (LookupReport report : reports) {
        sizeBytes += collector.writeReport(report);
      }
      lastReportNanos = nowNanos;
      intervalNanos =
          Math.min(
              MAX_INTERVAL_NANOS, TimeUnit.SECONDS.toNanos(sizeBytes) / TARGET_BYTES_PER_SECOND);
    }
  }

  private void collectCounts(long nowNanos) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    recorder
        .drainCounts()
        .forEach((table, counts) -> {
          unsent.addCounts(nowMillis, table, counts);
          if (counts.getErrorCount() > 0 && !hasUnsentFailure) {
            hasUnsentFailure = true;
            firstFailureNanos = nowNanos;
          }
        });
  }

  /** Keeps a connection to the preferred server, which datagrams would not give it. */
  private void connectCollector(long nowNanos) {
    Endpoint endpoint = preferredEndpoint;
    // The selection visits every server, so it is not repeated for each report.
    if (endpoint == null
        || !isReachable(endpoint)
        || !endpoint.isInRotation()
        || nowNanos - selectionNanos >= MAX_INTERVAL_NANOS) {
      endpoint =
          pool.listEndpoints().stream()
              .filter(ReportSender::isReachable)
              .min(Comparator.comparingLong(this::computeRank))
              .orElse(null);
      preferredEndpoint = endpoint;
      selectionNanos = nowNanos;
    }
    if (endpoint != null) {
      endpoint.acquireConnection(nowNanos);
    }
  }

  private static boolean isReachable(Endpoint endpoint) {
    return endpoint.usesDatagrams() && !endpoint.isDown() && !endpoint.group.isDown();
  }

  private @Nullable Connection findCollector(long nowNanos) {
    Connection best = null;
    long bestRank = Long.MAX_VALUE;
    for (Endpoint endpoint : pool.listActiveEndpoints()) {
      Connection connection = endpoint.getConnection();
      if (connection != null
          && connection.isEstablished()
          && connection.getReplyWaitNanos(nowNanos) < MAX_REPLY_WAIT_NANOS) {
        long rank = computeRank(endpoint);
        if (rank < bestRank) {
          bestRank = rank;
          best = connection;
        }
      }
    }
    return best;
  }

  private long computeRank(Endpoint endpoint) {
    long penalty = (endpoint.isInRotation() ? 0L : 2L) + (endpoint.isCrossZone ? 1L : 0L);
    // Rendezvous hashing: clients with the same multiplier agree on the server.
    return (penalty << Integer.SIZE)
        | Integer.toUnsignedLong(endpoint.address.hashCode() * hashMultiplier);
  }
}
