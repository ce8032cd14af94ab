package io.flipstore.client.internal;

import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.wire.Lane;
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
  final long startNanos;
  final long timeoutNanos;
  final CompletableFuture<T> future = new CompletableFuture<>();
  final LookupResult[] results;
  private final Function<LookupResult[], T> resultMapper;

  /** The lookups of the version now requested; a version change replaces them all. */
  KeyLookup[] lookups = NO_LOOKUPS;

  /** The rule of the table; null until the first lookups start. */
  @Nullable VersionRule versionRule;

  int unansweredCount;
  long valueBytes;

  /** Uniform in [0, 1). Congested servers lose the calls of low rank first, with all their keys. */
  double sheddingRank;

  /** Whether a lookup has been sent. The others then go ahead of calls that have not started. */
  boolean isAdmitted;

  int overloadRetryCount;

  /** Orders equal deadlines in the {@link DeadlineQueue}. */
  long sequence;

  Request(
      String table,
      byte[][] keys,
      long minVersion,
      long startNanos,
      long timeoutNanos,
      Function<LookupResult[], T> resultMapper) {
    this.table = table;
    this.keys = keys;
    this.minVersion = minVersion;
    this.startNanos = startNanos;
    this.timeoutNanos = timeoutNanos;
    this.resultMapper = resultMapper;
    results = new LookupResult[keys.length];
  }

  Lane getLane() {
    return keys.length > MAX_SMALL_BATCH_KEYS ? Lane.BATCH : Lane.INTERACTIVE;
  }

  long getRemainingNanos(long nowNanos) {
    return timeoutNanos - (nowNanos - startNanos);
  }

  boolean isTooLateToStart(long nowNanos) {
    return !isAdmitted && getRemainingNanos(nowNanos) < timeoutNanos / (keys.length == 1 ? 4 : 2);
  }

  /**
   * Returns the longest acceptable wait in a server's queue. Batches differ in it, so that all
   * servers refuse the same ones instead of a part of each.
   */
  long getMaxWaitNanos(long nowNanos) {
    long nanos = getRemainingNanos(nowNanos) / 2;
    return keys.length == 1
        ? nanos
        : Math.min(nanos, (long) ((1 + sheddingRank) * (double) timeoutNanos / 4));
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
