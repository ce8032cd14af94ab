package io.flipstore.gateway;

import io.flipstore.client.LookupResult;
import java.util.ArrayList;
import java.util.List;

/** The keys that one request reads from one table, all from one version. */
final class TableRead {
  final String table;
  final List<byte[]> keys = new ArrayList<>(1);
  long minVersion;

  long maxVersion = Long.MAX_VALUE;

  boolean isInFlight;

  /** Empty until the lookup completes, and again once its results are discarded. */
  List<LookupResult> results = List.of();

  TableRead(String table) {
    this.table = table;
  }

  long getVersion() {
    return results.getFirst().version();
  }

  long countValueBytes() {
    long byteCount = 0;
    for (LookupResult result : results) {
      byteCount += result.isPresent() ? result.value().length : 0;
    }
    return byteCount;
  }
}
