package io.flipstore.adminapi.heartbeat;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The lookups that one server received since its previous heartbeat. It holds users' keys, so it
 * must not be logged or stored.
 *
 * @param keyCount all lookups, including refused ones
 * @param callers the busiest callers, and all that have a rate
 * @param tables the lookups of the busiest tables
 * @param hotKeys the most frequent keys, estimated from a sample
 */
public record TrafficReport(
    long intervalMillis,
    long keyCount,
    List<CallerUsage> callers,
    Map<String, Long> tables,
    List<HotKey> hotKeys) {
  /** A longer key is reported by this many of its first bytes. */
  public static final int MAX_KEY_BYTES = 256;

  /**
   * The lookups of one token.
   *
   * @param refusedCount the part of {@code keyCount} that exceeded the rate
   * @param maxKeysPerSecond the token's rate, or 0 for none
   */
  public record CallerUsage(String name, long keyCount, long refusedCount, long maxKeysPerSecond) {
    public CallerUsage {
      Objects.requireNonNull(name, "name is required");
    }
  }

  /** A key with its lookups, and the calls that clients answered from their caches. */
  @SuppressWarnings("ArrayRecordComponent") // Jackson encodes a byte array as Base64.
  public record HotKey(String table, byte[] key, long count) {
    public HotKey {
      Objects.requireNonNull(table, "table is required");
      Objects.requireNonNull(key, "key is required");
    }
  }

  public TrafficReport {
    callers = List.copyOf(callers);
    tables = Map.copyOf(tables);
    hotKeys = List.copyOf(hotKeys);
  }
}
