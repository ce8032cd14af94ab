package io.flipstore.coordinator.latency;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.protocol.wire.LookupHistogram;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.runtime.RepeatedErrorLog;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the latency around each swap into its version's record during one term. Thread-safe. */
public final class SwapLatencyRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(SwapLatencyRecorder.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** How long after a swap's outcome the reports of its last lookups are awaited. */
  private static final long REPORT_DELAY_MILLIS = 2_000;

  private record VersionKey(String table, long version) {}

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final Map<VersionKey, SwapObservation> observations = new ConcurrentHashMap<>();
  private final LeaderLoop loop;
  private final LatencyStore store;

  public SwapLatencyRecorder(LeaderLoop loop, LatencyStore store) {
    this.loop = loop;
    this.store = store;
  }

  public void addReport(LookupReport report) {
    long timeMillis = store.getEpochMillis() - report.ageMillis();
    observations.forEach((key, observation) -> {
      LookupHistogram histogram = report.tables().get(key.table());
      if (histogram != null && observation.includesTime(timeMillis)) {
        observation.addCounts(report.zone(), histogram);
      }
    });
  }

  public void runUntilTermEnds() {
    while (!loop.isEnded()) {
      try {
        recordSwaps();
      } catch (AdminException e) {
        LOG.debug("Cannot record the latency of a swap; the next pass retries", e);
      } catch (RuntimeException e) {
        errorLog.warn("Cannot record the latency of a swap", e);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private void recordSwaps() {
    long nowMillis = store.getEpochMillis();
    Set<VersionKey> observed = new HashSet<>();
    for (TableRecord table : loop.getCommittedState().tables()) {
      for (VersionRecord version : table.versions()) {
        Long publishedAtMillis = version.publishedAtMillis();
        Long finishedAtMillis = version.finishedAtMillis();
        if (publishedAtMillis != null
            && (finishedAtMillis == null || nowMillis - finishedAtMillis <= REPORT_DELAY_MILLIS)) {
          VersionKey key = new VersionKey(table.name(), version.publication().version());
          observed.add(key);
          SwapLatency latency =
              observations
                  .computeIfAbsent(
                      key,
                      _ ->
                          new SwapObservation(
                              store.getHistory(key.table()),
                              publishedAtMillis,
                              version.latency(),
                              nowMillis))
                  .computeLatency(nowMillis, finishedAtMillis != null);
          if ((latency.before() != null || latency.during() != null)
              && !latency.equals(version.latency())) {
            loop.runCommand(
                reconciler -> reconciler.setSwapLatency(key.table(), key.version(), latency));
          }
        }
      }
    }
    observations.keySet().retainAll(observed);
  }
}
