package io.flipstore.server.lookup.traffic;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Counts the lookups of one event loop. It adds a run of lookups with the same caller and table to
 * the shared counters at once. Confined to that loop.
 */
public final class TrafficRecorder {
  private final TrafficAccounts accounts;
  private Caller runCaller;
  private String runTable = "";
  private int runLength;
  private int lookupsUntilSample = 1;
  private int sampleWeight = 1;

  public TrafficRecorder(TrafficAccounts accounts) {
    this.accounts = accounts;
    runCaller = accounts.callers.anonymous;
  }

  /** {@code cachedCount} is the calls for this key that the client answered from its cache. */
  public void recordLookup(
      Caller caller,
      String table,
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      long cachedCount) {
    countLookup(caller, table);
    if (cachedCount > 0) {
      accounts.hotKeys.addSample(table, hash, key, keyOffset, keyLength, 1 + cachedCount, true);
    } else if (--lookupsUntilSample == 0) {
      accounts.hotKeys.addSample(table, hash, key, keyOffset, keyLength, sampleWeight, false);
      sampleWeight = accounts.hotKeys.getStride();
      // A fixed distance could always miss a key of a periodic pattern.
      lookupsUntilSample = ThreadLocalRandom.current().nextInt(1, 2 * sampleWeight);
    }
  }

  /** Counts a lookup without its key. */
  @SuppressWarnings("ReferenceEquality") // Another instance of an equal name only ends the run.
  public void countLookup(Caller caller, String table) {
    if (caller != runCaller || table != runTable) {
      flushCounts();
      runCaller = caller;
      runTable = table;
    }
    runLength++;
  }

  /** The event loop calls it before it waits. */
  public void flushCounts() {
    if (runLength > 0) {
      runCaller.keyCount.add(runLength);
      accounts.getTableCounter(runTable).add(runLength);
      runLength = 0;
    }
  }
}
