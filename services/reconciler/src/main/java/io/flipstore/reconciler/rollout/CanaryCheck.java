package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a newly activated version with the one that it replaces, by the results of the same keys
 * in both. It uses only each server's latest heartbeat, so a new leader decides as its predecessor
 * would have.
 *
 * <p>Servers defer the keys whose partition of the previous version is on another server. If the
 * new version would pass even if the previous one held all of those, nobody has to look them up.
 * Otherwise the servers' {@link CanaryShares} grow until the paired keys give a verdict.
 *
 * <p>A zone is evaluated by its own lookups. Until one has a verdict, the lookups of all flipped
 * zones count. A few errors or hits cannot cause a rollback.
 */
final class CanaryCheck {
  /** Fewer errors, or fewer hits in the previous version, than this can be chance. */
  private static final int MIN_EVENT_COUNT = 50;

  /** The servers' shares grow until a zone has this much evidence. */
  private static final int TARGET_EVENT_COUNT = 128;

  /** A share grows to this multiple of what the target needs, so that one step usually suffices. */
  private static final double GROWTH_MARGIN = 1.5;

  private static final double MAX_GROWTH_FACTOR = 8;

  /** How long after a server's start its traffic is unknown, because clients are reconnecting. */
  private static final long RECONNECTION_MILLIS = 5_000;

  /** After this many heartbeat intervals without a new hit, the sample counts as complete. */
  private static final int SAMPLE_HEARTBEAT_COUNT = 2;

  /** The keys that a zone has toward a verdict, and when it reached that count. */
  record SampleSize(long count, long growthMillis) {}

  private final Cluster cluster;
  private final boolean hasRestartedServer;
  private final Version previous;
  private final Version version;
  private final TablePolicy policy;
  private final List<Zone> flippedZones;
  private final Map<Zone, CanaryReport> sumsByZone = new HashMap<>();

  CanaryCheck(Cluster cluster, Version previous, Version version) {
    this.cluster = cluster;
    this.previous = previous;
    this.version = version;
    policy = version.table.getPolicy();
    hasRestartedServer = cluster.nowMillis - version.checkRestartMillis < RECONNECTION_MILLIS;
    flippedZones =
        cluster.fleet.getZones().stream()
            .filter(zone -> version.table.isActiveIn(version, zone))
            .toList();
  }

  /**
   * Returns whether the flipped zones will see enough lookups within the soak time to evaluate
   * them.
   */
  boolean hasEnoughTraffic() {
    return predictLookupCount(getFlippedServers()) >= policy.minLookupCount();
  }

  /** Returns the lookups that {@code servers} will see within the soak time. */
  private double predictLookupCount(List<Server> servers) {
    return predictOlderLookupCount(servers) + predictLookupCount(servers, version);
  }

  /** A zone that is down can hold clients on a version before {@code previous}. */
  private double predictOlderLookupCount(List<Server> servers) {
    return version.table.getPlacedVersions().stream()
        .filter(older -> older.number < version.number)
        .mapToDouble(older -> predictLookupCount(servers, older))
        .sum();
  }

  private double predictLookupCount(List<Server> servers, Version requested) {
    return getReports(servers, requested).mapToDouble(VersionReport::lookupsPerSecond).sum()
        * policy.soakMillis()
        / 1000;
  }

  /**
   * Returns whether the version has too few lookups for a verdict, while the flipped zones get
   * enough in older versions. Those clients have no zone, or one that has not flipped. A pause in
   * their lookups does not end the wait.
   */
  boolean isAwaitingClients() {
    return !version.isEvaluated
        && countLookups() < policy.minLookupCount()
        && (version.isAwaitingClients
            || predictOlderLookupCount(getFlippedServers())
                >= Math.max(1, policy.minLookupCount()));
  }

  private List<Server> getFlippedServers() {
    return flippedZones.stream().flatMap(zone -> zone.getServers().stream()).toList();
  }

  /** Notes whether the results suffice for a verdict, when they last grew, and what they lack. */
  void recordResults() {
    version.isEvaluated |= getEvaluatedResults().values().stream().anyMatch(this::isConclusive);
    for (Zone zone : flippedZones) {
      CanaryReport sum = sumResults(zone);
      version.canaryDemandsByZone.put(zone.name, computeDemand(sum));
      long count = isHitRateChecked() ? countMaxBaselineHits(sum) : sum.countSampledKeys();
      SampleSize size = version.sampleSizesByZone.get(zone.name);
      // A large batch shrinks a sample, which then grows again.
      if (count != (size == null ? 0 : size.count())) {
        version.sampleSizesByZone.put(zone.name, new SampleSize(count, cluster.nowMillis));
      }
    }
  }

  private CanaryShares.Demand computeDemand(CanaryReport sum) {
    long eventCount = countEvidence(sum);
    boolean needsRemoteKeys = canHitRateFail(sum) && countMaxBaselineHits(sum) >= MIN_EVENT_COUNT;
    if (hasExcessErrors(sum) && sum.errorCount() < eventCount) {
      eventCount = sum.errorCount();
    }
    if (eventCount >= TARGET_EVENT_COUNT) {
      return CanaryShares.Demand.NONE;
    }
    return new CanaryShares.Demand(
        Math.min(MAX_GROWTH_FACTOR, GROWTH_MARGIN * TARGET_EVENT_COUNT / eventCount),
        needsRemoteKeys);
  }

  /**
   * Returns whether a server has just restarted, or a flipped zone has a server that has yet to
   * report to this leader, or enough traffic and too few results.
   */
  boolean isAwaitingResults() {
    return hasRestartedServer
        || (version.soakStartMillis != null && isVerdictDue())
        || getFlippedServers().stream()
            .anyMatch(server -> server.heartbeat == null && server.isAwaited());
  }

  private boolean isVerdictDue() {
    return (!version.isEvaluated && countLookups() < policy.minLookupCount())
        || flippedZones.stream().anyMatch(this::isVerdictDue);
  }

  /** Returns whether the zone has too few results for a verdict, and is about to get more. */
  private boolean isVerdictDue(Zone zone) {
    // Until the version is evaluated, the lookups of other zones count too.
    long minLookupCount =
        version.isEvaluated
            ? policy.minLookupCount()
            : Math.min(MIN_EVENT_COUNT, policy.minLookupCount());
    if (predictLookupCount(zone.getServers()) < minLookupCount) {
      return false;
    }
    CanaryReport sum = sumResults(zone);
    SampleSize size = version.sampleSizesByZone.get(zone.name);
    boolean isGrowing =
        size != null
            && cluster.nowMillis - size.growthMillis()
                <= SAMPLE_HEARTBEAT_COUNT * cluster.settings.heartbeatInterval().toMillis();
    return sum.countSampledKeys() == 0
        || sum.lookupCount() < policy.minLookupCount()
        || (!isConclusive(sum) && (isGrowing || isLimitedByShares(zone)));
  }

  /** Returns whether the zone's live servers have keys that a larger share is about to include. */
  private boolean isLimitedByShares(Zone zone) {
    CanaryReport sum = sumResults(zone.getServers().stream().filter(Server::isLive).toList());
    return sum.hasMoreKeys()
        || (sum.deferredKeyCount() > 0 && computeDemand(sumResults(zone)).needsRemoteKeys());
  }

  private long countLookups() {
    return flippedZones.stream().mapToLong(zone -> sumResults(zone).lookupCount()).sum();
  }

  /** While more keys can be paired, only a collapse of the hits is evaluated on the minimum. */
  private boolean isConclusive(CanaryReport sum) {
    boolean isAwaitingRemoteKeys =
        sum.deferredKeyCount() > 0
            && canHitRateFail(sum)
            && 2 * sum.hitCount() >= sum.baselineHitCount() * policy.minHitRateRatio();
    return countEvidence(sum) >= (isAwaitingRemoteKeys ? TARGET_EVENT_COUNT : MIN_EVENT_COUNT);
  }

  private long countEvidence(CanaryReport sum) {
    if (!isHitRateChecked()) {
      return sum.countSampledKeys();
    }
    return canHitRateFail(sum) ? sum.baselineHitCount() : countMaxBaselineHits(sum);
  }

  /** Returns the hits in the previous version if it holds every deferred key. */
  private static long countMaxBaselineHits(CanaryReport sum) {
    return sum.baselineHitCount() + sum.deferredKeyCount();
  }

  /** Returns whether the hits are too few if the previous version holds every deferred key. */
  private boolean canHitRateFail(CanaryReport sum) {
    return isHitRateChecked()
        && sum.hitCount() + sum.deferredHitCount()
            < countMaxBaselineHits(sum) * policy.minHitRateRatio();
  }

  private boolean hasExcessErrors(CanaryReport sum) {
    return sum.errorCount() > sum.countSampledKeys() * policy.maxErrorRateIncrease();
  }

  /** A forced publish is known to differ in size or columns, so its hit rate may differ too. */
  private boolean isHitRateChecked() {
    return !version.publication.isForced() && policy.minHitRateRatio() > 0;
  }

  /**
   * Returns the results of each zone with enough lookups. Unless one of those is conclusive, the
   * lookups of all zones count for each.
   */
  private Map<Zone, CanaryReport> getEvaluatedResults() {
    Map<Zone, CanaryReport> results = new LinkedHashMap<>();
    flippedZones.forEach(zone -> results.put(zone, sumResults(zone)));
    Predicate<CanaryReport> hasEnoughLookups = sum -> sum.lookupCount() >= policy.minLookupCount();
    if (countLookups() < policy.minLookupCount()
        || results.values().stream().anyMatch(hasEnoughLookups.and(this::isConclusive))) {
      results.values().removeIf(hasEnoughLookups.negate());
    }
    return results;
  }

  /** Returns why the version must be rolled back, or null if nothing shows that. */
  @Nullable String findFailure() {
    for (Map.Entry<Zone, CanaryReport> result : getEvaluatedResults().entrySet()) {
      Zone zone = result.getKey();
      CanaryReport sum = result.getValue();

      if (sum.errorCount() >= MIN_EVENT_COUNT && hasExcessErrors(sum)) {
        return describeChange("error rate rose", zone, 0, sum.errorCount(), sum.countSampledKeys());
      }
      if (canHitRateFail(sum)
          && isConclusive(sum)
          && sum.hitCount() < sum.baselineHitCount() * policy.minHitRateRatio()) {
        return describeChange(
            "hit rate fell", zone, sum.baselineHitCount(), sum.hitCount(), sum.keyCount());
      }
    }
    return null;
  }

  /** Each group can have sampled the same keys, so only those of the group with the most count. */
  private CanaryReport sumResults(Zone zone) {
    return sumsByZone.computeIfAbsent(
        zone,
        _ ->
            zone.getGroups().stream()
                .map(group -> sumResults(group.servers))
                .max(Comparator.comparingLong(CanaryReport::countSampledKeys))
                .orElseThrow()
                .withLookupCount(sumResults(zone.getServers()).lookupCount()));
  }

  private CanaryReport sumResults(List<Server> servers) {
    return getReports(servers, version)
        .map(VersionReport::canary)
        .filter(Objects::nonNull)
        .filter(report -> report.baselineVersion() == previous.number)
        .reduce(CanaryReport.createEmpty(previous.number), CanaryReport::addCounts);
  }

  private static Stream<VersionReport> getReports(List<Server> servers, Version reported) {
    return servers.stream()
        .map(server -> server.versionReports.get(reported))
        .filter(Objects::nonNull);
  }

  private static String describeChange(
      String change, Zone zone, long countBefore, long countAfter, long keyCount) {
    return String.format(
        Locale.ROOT,
        "the %s from %.1f%% to %.1f%% for the same %d keys requested in zone %s",
        change,
        100.0 * countBefore / keyCount,
        100.0 * countAfter / keyCount,
        keyCount,
        zone.name);
  }
}
