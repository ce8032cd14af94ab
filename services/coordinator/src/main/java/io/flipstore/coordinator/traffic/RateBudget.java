package io.flipstore.coordinator.traffic;

import io.flipstore.adminapi.heartbeat.TrafficReport.CallerUsage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides one token's rate among the servers. Not thread-safe.
 *
 * <p>A token bucket for the whole fleet is charged with the keys that servers have admitted. While
 * it has credit there are no shares, and each server admits up to the whole rate, so uneven traffic
 * is not refused. Once it is in deficit, and for a minute after it was refused while over its rate,
 * each server gets a share in proportion to its demand. So a caller cannot exceed its rate by
 * sending in bursts.
 */
final class RateBudget {
  /** Also absorbs the jitter of heartbeats. */
  private static final double MAX_CREDIT_SECONDS = 3;

  private static final double MAX_DEFICIT_SECONDS = 30;

  /** The part of its rate that a caller in deficit gets while it asks for more than the rate. */
  private static final double DEFICIT_RATE_FRACTION = 0.9;

  private static final double DEMAND_SMOOTHING_MILLIS = 1_500;

  /** A report after an outage covers a time in which the bucket would have overflowed. */
  private static final double MAX_CHARGED_MILLIS = 2_000;

  private static final long DEMAND_EXPIRY_MILLIS = 5_000;

  /** Shares stay in force for this long after a refusal, which spans the pauses between bursts. */
  private static final long REFUSAL_MEMORY_MILLIS = 60_000;

  private static final class Demand {
    double keysPerSecond;
    long updateMillis;
  }

  private final Map<String, Demand> demandsByServer = new HashMap<>();
  private double maxKeysPerSecond;
  private double balance;
  private double totalDemand;
  private long refillMillis;
  private long lastRefusalMillis = Long.MIN_VALUE / 2;

  RateBudget(long maxKeysPerSecond, long nowMillis) {
    this.maxKeysPerSecond = (double) maxKeysPerSecond;
    balance = MAX_CREDIT_SECONDS * (double) maxKeysPerSecond;
    refillMillis = nowMillis;
  }

  void addUsage(String serverId, CallerUsage usage, long intervalMillis, long nowMillis) {
    refillBalance(nowMillis);
    maxKeysPerSecond = (double) usage.maxKeysPerSecond();
    double interval = (double) Math.max(1, intervalMillis);
    double charge =
        (double) (usage.keyCount() - usage.refusedCount())
            * Math.min(1, MAX_CHARGED_MILLIS / interval);
    balance = Math.max(-MAX_DEFICIT_SECONDS * maxKeysPerSecond, balance - charge);
    Demand demand = demandsByServer.computeIfAbsent(serverId, _ -> new Demand());
    // An exponential average, in which heartbeats without this caller count as no demand.
    double kept =
        demand.keysPerSecond
            * Math.exp((double) (demand.updateMillis - nowMillis) / DEMAND_SMOOTHING_MILLIS);
    double added =
        (double) usage.keyCount()
            * 1000
            / interval
            * -Math.expm1(-interval / DEMAND_SMOOTHING_MILLIS);
    totalDemand += kept + added - demand.keysPerSecond;
    demand.keysPerSecond = kept + added;
    demand.updateMillis = nowMillis;
    if (usage.refusedCount() > 0 && totalDemand > maxKeysPerSecond) {
      lastRefusalMillis = nowMillis;
    }
  }

  /** Returns null if the server may admit the whole rate. */
  @Nullable Double findShare(String serverId, int serverCount, long nowMillis) {
    refillBalance(nowMillis);
    boolean isOverRate = totalDemand > maxKeysPerSecond;
    if (balance >= 0 && !hasRecentRefusal(nowMillis)) {
      return null;
    }
    Demand demand = demandsByServer.get(serverId);
    double serverDemand = demand == null ? 0 : demand.keysPerSecond;
    if (!isOverRate) {
      // The rest goes half by demand and half evenly, to servers that may get the next lookups.
      double weight =
          (serverDemand / Math.max(totalDemand, 1e-9) + 1.0 / Math.max(1, serverCount)) / 2;
      return serverDemand + (maxKeysPerSecond - totalDemand) * weight;
    }
    return maxKeysPerSecond
        * (balance < 0 ? DEFICIT_RATE_FRACTION : 1)
        * serverDemand
        / totalDemand;
  }

  /** Forgets servers without recent demand. Returns whether a new budget would be equal to it. */
  boolean expireDemands(long nowMillis) {
    refillBalance(nowMillis);
    demandsByServer
        .values()
        .removeIf(demand -> nowMillis - demand.updateMillis > DEMAND_EXPIRY_MILLIS);
    totalDemand =
        demandsByServer.values().stream().mapToDouble(demand -> demand.keysPerSecond).sum();
    return demandsByServer.isEmpty()
        && !hasRecentRefusal(nowMillis)
        && balance >= MAX_CREDIT_SECONDS * maxKeysPerSecond;
  }

  private boolean hasRecentRefusal(long nowMillis) {
    return nowMillis - lastRefusalMillis < REFUSAL_MEMORY_MILLIS;
  }

  private void refillBalance(long nowMillis) {
    balance =
        Math.min(
            MAX_CREDIT_SECONDS * maxKeysPerSecond,
            balance + maxKeysPerSecond * (double) (nowMillis - refillMillis) / 1000);
    refillMillis = nowMillis;
  }
}
