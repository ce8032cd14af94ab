package io.flipstore.server.canary;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.server.lookup.cache.ProbeResult;
import io.flipstore.server.lookup.catalog.DistinctKeySample;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works through the sampled keys of one version, a few in each round, and keeps their results. Not
 * thread-safe.
 */
final class KeyComparison {
  /**
   * The first results are reported this many rounds after the first key, so that a burst can end.
   * So are those after a large batch, whose first few keys the older reports of other servers would
   * outweigh.
   */
  private static final int MIN_ROUND_COUNT = 10;

  /** A key without a result, as on a paused peer, is probed again after this many rounds. */
  private static final int RETRY_ROUND_COUNT = 20;

  private static final int MAX_KEY_COUNT = 10_000;

  interface Prober {
    /** Returns one result per key. */
    List<KeyResult> probeKeys(List<byte[]> keys);
  }

  record KeyResult(ProbeResult baseline, ProbeResult version) {
    boolean isCounted() {
      return baseline.isAnswer() && version != ProbeResult.NOT_HELD;
    }
  }

  private final Map<Long, KeyResult> resultsByHash = new HashMap<>();
  private final Map<Long, Integer> retryRoundsByHash = new HashMap<>();
  private final long baselineVersion;
  private @Nullable CanaryReport report;
  private long previousLookupCount;
  private int round;
  private int unreportedRoundCount;
  private boolean hasUnprobedKeys;

  KeyComparison(long baselineVersion) {
    this.baselineVersion = baselineVersion;
  }

  long getBaselineVersion() {
    return baselineVersion;
  }

  /** Returns null until the results may be judged. */
  @Nullable CanaryReport findReport() {
    return report;
  }

  boolean isComplete() {
    return resultsByHash.size() >= MAX_KEY_COUNT;
  }

  /** A policy can require more lookups than a complete comparison has seen. */
  void updateLookupCount(long lookupCount) {
    if (report != null) {
      report =
          report.addCounts(
              new CanaryReport(baselineVersion, lookupCount - report.lookupCount(), 0, 0, 0, 0));
    }
  }

  boolean hasWork(long lookupCount) {
    return !isComplete() && (hasUnprobedKeys || lookupCount > previousLookupCount);
  }

  /**
   * Probes up to {@code maxKeyCount} new keys. Only the keys before the first that is still
   * unprobed count, because later results would favour the keys that were requested early.
   */
  void runRound(DistinctKeySample sample, long lookupCount, int maxKeyCount, Prober prober) {
    round++;
    retryRoundsByHash.values().removeIf(retryRound -> retryRound <= round);
    Set<Long> prefixHashes = new HashSet<>();
    Map<Long, byte[]> newKeys = new LinkedHashMap<>();
    hasUnprobedKeys = false;
    for (DistinctKeySample.SampledKey key : sample.getKeys()) {
      Long hash = key.hash;
      if (!resultsByHash.containsKey(hash) && !retryRoundsByHash.containsKey(hash)) {
        if (newKeys.size() == maxKeyCount) {
          hasUnprobedKeys = true;
          break;
        }
        newKeys.put(hash, key.bytes);
      }
      prefixHashes.add(hash);
    }
    Iterator<KeyResult> results = prober.probeKeys(List.copyOf(newKeys.values())).iterator();
    for (Long hash : newKeys.keySet()) {
      KeyResult result = results.next();
      if (result.isCounted()) {
        resultsByHash.put(hash, result);
      } else {
        retryRoundsByHash.put(hash, round + RETRY_ROUND_COUNT);
      }
    }
    previousLookupCount = lookupCount;
    if (!resultsByHash.isEmpty()
        && (++unreportedRoundCount >= MIN_ROUND_COUNT || (report != null && !hasUnprobedKeys))) {
      report = countResults(prefixHashes, lookupCount);
      unreportedRoundCount = 0;
    }
  }

  private CanaryReport countResults(Set<Long> hashes, long lookupCount) {
    int keyCount = 0;
    int baselineHitCount = 0;
    int hitCount = 0;
    int errorCount = 0;
    for (Long hash : hashes) {
      KeyResult result = resultsByHash.get(hash);
      if (result != null) {
        keyCount++;
        baselineHitCount +=
            result.baseline == ProbeResult.PRESENT && result.version.isAnswer() ? 1 : 0;
        hitCount += result.version == ProbeResult.PRESENT ? 1 : 0;
        errorCount += result.version == ProbeResult.FAILED ? 1 : 0;
      }
    }
    return new CanaryReport(
        baselineVersion, lookupCount, keyCount, baselineHitCount, hitCount, errorCount);
  }
}
