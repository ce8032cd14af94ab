package io.flipstore.server.canary;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.heartbeat.CanaryShare;
import io.flipstore.server.lookup.cache.ProbeResult;
import io.flipstore.server.lookup.catalog.DistinctKeySample;
import io.flipstore.server.lookup.catalog.DistinctKeySample.SampledKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works through a server's share of the sampled keys of one version, a few in each round, and keeps
 * their results. Not thread-safe.
 *
 * <p>The share is a prefix of the sample. Each of its keys is looked up in the new version. It is
 * <i>paired</i> with a lookup in the baseline if this server holds that partition, or if it is
 * among the share's remote keys. Those are the keys with the nearest holders, so all tables use the
 * same few connections. The choice depends on a key's hash, and not on its result or the time of
 * its lookup, so the paired keys are an unbiased part of the prefix. The other keys are
 * <i>deferred</i>.
 *
 * <p>If hits are rare, a full sample has too few of them for a verdict. So while the hit rate of
 * all lookups has fallen, the comparison <i>searches</i>: it probes faster, and replaces each
 * sample that it has used up, until it has the share. A change of the traffic can start a search,
 * but only the paired keys decide.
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
  private static final int MAX_SEARCHED_KEY_COUNT = 80_000;
  private static final int SEARCH_RATE_FACTOR = 8;

  /** Looks keys up in the two versions, and returns one result per key. */
  interface Prober {
    List<ProbeResult> probeVersion(List<byte[]> keys);

    List<ProbeResult> probeBaseline(List<byte[]> keys);

    /** Returns {@link ReplicaProber#getDistance} of the key's partition in the baseline. */
    long getBaselineDistance(byte[] key);
  }

  private record RemoteKey(long hash, long distance) {}

  private final Map<Long, ProbeResult> resultsByHash = new HashMap<>();
  private final Map<Long, ProbeResult> baselineResultsByHash = new HashMap<>();
  private final Map<Long, Integer> retryRoundsByHash = new HashMap<>();
  private final long baselineVersion;
  private @Nullable CanaryReport report;
  private CanaryShare leaderShare = CanaryShare.NONE;
  private CanaryShare share = CanaryShare.NONE;
  private long previousLookupCount;
  private int round;
  private int unreportedRoundCount;
  private boolean hasUnprobedKeys;
  private boolean hasHitRateFallen;
  private boolean hasSampleOverflowed;
  private boolean hasReplacedSample;
  private boolean isComplete;

  KeyComparison(long baselineVersion) {
    this.baselineVersion = baselineVersion;
  }

  long getBaselineVersion() {
    return baselineVersion;
  }

  /** Returns null until the results may be evaluated. */
  @Nullable CanaryReport findReport() {
    return report;
  }

  /**
   * Applies the share of the latest lease, which is null from a leader of release 0.4.0. A share
   * never shrinks, because the leader asks for more only until it has the results.
   */
  void updateShare(@Nullable CanaryShare latestShare) {
    leaderShare = latestShare == null ? leaderShare : leaderShare.mergeShare(latestShare);
    CanaryShare nextShare = latestShare == null ? CanaryShare.UNLIMITED : leaderShare;
    hasUnprobedKeys |= !nextShare.equals(share) && previousLookupCount > 0;
    share = nextShare;
  }

  /** Sets whether all lookups of the version find far fewer keys than those of the baseline. */
  void setHitRateFallen(boolean hasFallen) {
    hasHitRateFallen = hasFallen;
  }

  /** Returns whether the sample is no longer needed. */
  boolean isComplete() {
    return isComplete;
  }

  /** A policy can require more lookups than a complete comparison has seen. */
  void updateLookupCount(long lookupCount) {
    if (report != null) {
      report = report.withLookupCount(lookupCount);
    }
  }

  boolean hasWork(long lookupCount) {
    return !isComplete() && (hasUnprobedKeys || lookupCount > previousLookupCount);
  }

  /**
   * Probes up to {@code usualKeyCount} keys, or a multiple in a search. In the first sample, only
   * the keys before the first that is still unprobed count, because later results would favour the
   * keys that were requested early.
   */
  void runRound(DistinctKeySample sample, long lookupCount, int usualKeyCount, Prober prober) {
    round++;
    hasSampleOverflowed |= sample.hasEvictedKeys();
    boolean isSearching =
        hasHitRateFallen && hasSampleOverflowed && resultsByHash.size() < MAX_SEARCHED_KEY_COUNT;
    int maxKeyCount = isSearching ? SEARCH_RATE_FACTOR * usualKeyCount : usualKeyCount;
    retryRoundsByHash.values().removeIf(retryRound -> retryRound <= round);
    Predicate<SampledKey> isPaired = selectPairedKeys(sample, prober);
    Map<Long, Boolean> isPairedByHash = new HashMap<>();
    if (hasReplacedSample) {
      baselineResultsByHash.keySet().forEach(hash -> isPairedByHash.put(hash, true));
    }
    List<SampledKey> newKeys = new ArrayList<>();
    boolean hasMoreKeys = false;
    hasUnprobedKeys = false;
    for (SampledKey key : sample.getKeys()) {
      if (isPairedByHash.containsKey(key.hash)) {
        continue;
      }
      if (isPairedByHash.size() >= share.keyCount()) {
        hasMoreKeys = true;
        break;
      }
      boolean isKeyPaired = isPaired.test(key);
      if (!hasResults(key.hash, isKeyPaired) && !retryRoundsByHash.containsKey(key.hash)) {
        if (newKeys.size() == maxKeyCount) {
          hasUnprobedKeys = true;
          break;
        }
        newKeys.add(key);
      }
      isPairedByHash.put(key.hash, isKeyPaired);
    }
    probeKeys(newKeys, key -> isPairedByHash.getOrDefault(key.hash, false), prober);
    previousLookupCount = lookupCount;
    if (!resultsByHash.isEmpty()
        && (++unreportedRoundCount >= MIN_ROUND_COUNT || (report != null && !hasUnprobedKeys))) {
      report = countResults(isPairedByHash, lookupCount, hasMoreKeys || isSearching);
      unreportedRoundCount = 0;
    }
    if (report == null || report.deferredKeyCount() > 0) {
      return;
    }
    isComplete = unreportedRoundCount == 0 && !isSearching && resultsByHash.size() >= MAX_KEY_COUNT;
    if (isSearching && !hasMoreKeys && !hasUnprobedKeys && sample.hasEvictedKeys()) {
      sample.clear();
      hasReplacedSample = true;
    }
  }

  private Predicate<SampledKey> selectPairedKeys(DistinctKeySample sample, Prober prober) {
    if (share.remoteKeyCount() >= share.keyCount()) {
      return _ -> true;
    }
    Set<Long> remoteHashes = new HashSet<>();
    if (share.remoteKeyCount() > 0) {
      sample.getKeys().stream()
          .limit(share.keyCount())
          .map(key -> new RemoteKey(key.hash, prober.getBaselineDistance(key.bytes)))
          .filter(key -> key.distance > 0)
          .sorted(Comparator.comparingLong(RemoteKey::distance))
          .limit(share.remoteKeyCount())
          .forEach(key -> remoteHashes.add(key.hash));
    }
    return key -> remoteHashes.contains(key.hash) || prober.getBaselineDistance(key.bytes) == 0;
  }

  private void probeKeys(List<SampledKey> keys, Predicate<SampledKey> isPaired, Prober prober) {
    storeResults(
        keys.stream().filter(key -> !resultsByHash.containsKey(key.hash)).toList(),
        prober::probeVersion,
        result -> result != ProbeResult.NOT_HELD,
        resultsByHash);
    storeResults(
        keys.stream()
            .filter(key ->
                resultsByHash.containsKey(key.hash) && !hasResults(key.hash, isPaired.test(key)))
            .toList(),
        prober::probeBaseline,
        ProbeResult::isAnswer,
        baselineResultsByHash);
  }

  private void storeResults(
      List<SampledKey> keys,
      Function<List<byte[]>, List<ProbeResult>> probeFunction,
      Predicate<ProbeResult> isFinal,
      Map<Long, ProbeResult> destination) {
    if (keys.isEmpty()) {
      return;
    }
    Iterator<ProbeResult> results =
        probeFunction.apply(keys.stream().map(key -> key.bytes).toList()).iterator();
    for (SampledKey key : keys) {
      ProbeResult result = results.next();
      if (isFinal.test(result)) {
        destination.put(key.hash, result);
      } else {
        retryRoundsByHash.put(key.hash, round + RETRY_ROUND_COUNT);
      }
    }
  }

  private boolean hasResults(long hash, boolean isPaired) {
    ProbeResult result = resultsByHash.get(hash);
    return result != null
        && (isDeferred(result, isPaired) || baselineResultsByHash.containsKey(hash));
  }

  /** An error counts against the build only if the baseline answers, so it is never deferred. */
  private static boolean isDeferred(ProbeResult result, boolean isPaired) {
    return !isPaired && result.isAnswer();
  }

  private CanaryReport countResults(
      Map<Long, Boolean> isPairedByHash, long lookupCount, boolean hasMoreKeys) {
    int keyCount = 0;
    int baselineHitCount = 0;
    int hitCount = 0;
    int errorCount = 0;
    int deferredKeyCount = 0;
    int deferredHitCount = 0;
    for (Map.Entry<Long, Boolean> entry : isPairedByHash.entrySet()) {
      ProbeResult result = resultsByHash.get(entry.getKey());
      ProbeResult baselineResult = baselineResultsByHash.get(entry.getKey());
      if (result != null && isDeferred(result, entry.getValue())) {
        deferredKeyCount++;
        deferredHitCount += result == ProbeResult.PRESENT ? 1 : 0;
      } else if (result != null && baselineResult != null) {
        keyCount++;
        baselineHitCount += baselineResult == ProbeResult.PRESENT && result.isAnswer() ? 1 : 0;
        hitCount += result == ProbeResult.PRESENT ? 1 : 0;
        errorCount += result == ProbeResult.FAILED ? 1 : 0;
      }
    }
    return new CanaryReport(
        baselineVersion,
        lookupCount,
        keyCount,
        baselineHitCount,
        hitCount,
        errorCount,
        deferredKeyCount,
        deferredHitCount,
        hasMoreKeys);
  }
}
