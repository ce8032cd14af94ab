package io.flipstore.adminapi.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fleet's busiest callers, tables, keys or servers.
 *
 * @param windowSeconds the last minute, or less if the leader was elected since
 * @param keysPerSecond all lookups that servers received in the window
 * @param recentKeysPerSecond the same for the last 5 seconds
 * @param rows ordered by the higher of their two rates
 */
public record TopReport(
    TopDimension by,
    long windowSeconds,
    double keysPerSecond,
    double recentKeysPerSecond,
    List<Row> rows) {

  /**
   * One caller, table, key or server. Its rates include refused lookups.
   *
   * @param name a key is UTF-8 text, or else Base64
   * @param encoding {@code base64} for such a key, and otherwise null
   * @param table that of a key, and otherwise null
   * @param refusedKeysPerSecond the lookups of the window that exceeded a token's rate
   */
  public record Row(
      String name,
      @Nullable String encoding,
      @Nullable String table,
      double keysPerSecond,
      double recentKeysPerSecond,
      double refusedKeysPerSecond) {}
}
