package io.flipstore.server.lookup;

import java.util.concurrent.atomic.LongAdder;

/** The outcomes of the lookups of one version. Thread-safe. */
public final class VersionCounters {
  final LongAdder hits = new LongAdder();
  final LongAdder misses = new LongAdder();
  final LongAdder errors = new LongAdder();

  VersionCounters() {}

  /** Returns the count of lookups answered with a value. */
  public long getHitCount() {
    return hits.sum();
  }

  /** Returns the count of lookups answered with "absent". */
  public long getMissCount() {
    return misses.sum();
  }

  /** Returns the count of lookups whose read or checksum failed. */
  public long getErrorCount() {
    return errors.sum();
  }
}
