package io.flipstore.client.internal;

import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.VersionRule;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call of the client API: keys that must all be answered from one version. */
final class Request<T> extends TimerQueue.Entry {
  private static final KeyLookup[] NO_LOOKUPS = {};
  private static final int MAX_SMALL_BATCH_KEYS = 16;

  final String table;
  final byte[][] keys;
  final long minVersion;
  final CompletableFuture<T> future = new CompletableFuture<>();
  final LookupResult[] results;
  private final Function<LookupResult[], T> resultMapper;

  /** The lookups of the version now requested; a version change replaces them all. */
  KeyLookup[] lookups = NO_LOOKUPS;

  /** The rule of the table; null until the first lookups start. */
  @Nullable VersionRule versionRule;

  int unansweredCount;
  long valueBytes;

  /** Whether this large batch is still to be reported to the hedge policy as timely or late. */
  boolean isLatencySample;

  Request(String table, byte[][] keys, long minVersion, Function<LookupResult[], T> resultMapper) {
    this.table = table;
    this.keys = keys;
    this.minVersion = minVersion;
    this.resultMapper = resultMapper;
    results = new LookupResult[keys.length];
    isLatencySample = isLargeBatch();
  }

  /**
   * Returns whether the keys queue behind each other, so that their latency says little of a
   * server.
   */
  boolean isLargeBatch() {
    return keys.length > MAX_SMALL_BATCH_KEYS;
  }

  void cancelLookups() {
    for (KeyLookup lookup : lookups) {
      lookup.markDone();
    }
  }

  void completeFuture() {
    future.complete(resultMapper.apply(results));
  }
}
