package io.flipstore.client.internal.retry;

import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.CallTrace;
import io.flipstore.client.embedding.ProxiedCaller;
import io.flipstore.client.embedding.RequestObserver;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Lane;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call of the client API: keys that must all be answered from one version. */
public final class Request<T> extends TimerQueue.Entry {
  private static final KeyLookup[] NO_LOOKUPS = {};
  private static final byte[] NO_KEY = {};
  private static final int MAX_SMALL_BATCH_KEYS = 16;

  public final String table;
  public final byte[][] keys;
  final long minVersion;
  public final long startNanos;
  final long timeoutNanos;
  public final CompletableFuture<T> future = new CompletableFuture<>();
  public final LookupResult[] results;
  private final Function<LookupResult[], T> resultMapper;

  public @Nullable RequestObserver observer;

  /** Null for whole values. Otherwise each result is a projection. */
  public @Nullable FieldSelection fields;

  /** The keys that count toward {@code max_pending_lookups}. */
  int pendingKeyCount;

  /** The lookups of the version now requested; a version change replaces them all. */
  KeyLookup[] lookups = NO_LOOKUPS;

  /** The rule of the table; null until the first lookups start. */
  @Nullable VersionRule versionRule;

  /** The build of the version that its lookups ask for. */
  String buildId = "";

  /** That of the table; null until the first lookups start. */
  @Nullable ValueLengths valueLengths;

  /** The attempt that answered a key last, or null if that was the cache. */
  @Nullable Attempt lastAnswer;

  /** The attempts before its last restart. */
  List<CallTrace.Attempt> earlierAttempts = List.of();

  int unansweredCount;
  long valueBytes;

  /** Uniform in [0, 1). Congested servers lose the calls of low rank first, with all their keys. */
  double sheddingRank;

  /** Whether a lookup has been sent. The others then go ahead of calls that have not started. */
  boolean isAdmitted;

  boolean hasTimedOut;

  /** Orders equal deadlines in the {@link DeadlineQueue}. */
  long sequence;

  public Request(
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
    pendingKeyCount = keys.length;
  }

  public ProxiedCaller getCaller() {
    return observer == null ? ProxiedCaller.NONE : observer.getCaller();
  }

  /** Returns what the answers of two calls must share, besides the key, to be interchangeable. */
  String getCacheScope() {
    return fields == null ? table : table + '/' + fields.toKey();
  }

  /**
   * Returns the selection for the frame of one key, or null if there is none or it does not fit.
   */
  @Nullable FieldSelection findSentFields(int keyIndex) {
    return fields != null
            && keys[keyIndex].length + Frames.countFieldsBytes(fields) <= Limits.MAX_KEY_BYTES
        ? fields
        : null;
  }

  /** Servers delay a batch caller, so even its single keys are not interactive. */
  Lane getLane() {
    return keys.length > MAX_SMALL_BATCH_KEYS || getCaller().isBatch()
        ? Lane.BATCH
        : Lane.INTERACTIVE;
  }

  long getRemainingNanos(long nowNanos) {
    return timeoutNanos - (nowNanos - startNanos);
  }

  /** Returns whether it has used a tenth of its timeout. */
  boolean hasWaitedLong(long nowNanos) {
    return nowNanos - startNanos > timeoutNanos / 10;
  }

  /** Returns whether it has not started, or a server has refused one of its unanswered keys. */
  boolean lacksCapacity() {
    return Arrays.stream(lookups)
        .anyMatch(lookup -> !lookup.isDone && (!isAdmitted || lookup.isRefusedAsOverloaded()));
  }

  boolean hasRefusedLookup() {
    return Arrays.stream(lookups)
        .anyMatch(lookup -> !lookup.isDone && lookup.isRefusedAsOverloaded());
  }

  /** Returns whether an unanswered key has waited in the client for a tenth of the timeout. */
  boolean hasDelayedLookup() {
    return Arrays.stream(lookups)
        .anyMatch(lookup ->
            !lookup.isDone && (lookup.inFlightCount == 0 || hasWaitedLong(lookup.firstSentNanos)));
  }

  /**
   * Returns the longest acceptable wait in a server's queue. Batches without any answer differ in
   * it, so that all servers refuse the same ones instead of a part of each. A late retry may wait
   * as long as a single key.
   */
  long getMaxWaitNanos(boolean isRetry, long nowNanos) {
    long nanos = getRemainingNanos(nowNanos) / 8 * 7;
    return keys.length == 1 || (isRetry && hasWaitedLong(nowNanos)) || unansweredCount < keys.length
        ? nanos
        : Math.min(nanos, (long) ((0.2 + 0.9 * sheddingRank) * (double) timeoutNanos));
  }

  void cancelLookups() {
    for (KeyLookup lookup : lookups) {
      lookup.markDone();
    }
  }

  public void completeFuture() {
    future.complete(resultMapper.apply(results));
  }

  /** Frees an ended request's data, which a frame to a stalled server would keep for minutes. */
  void discardData() {
    Arrays.fill(results, null);
    Arrays.fill(keys, NO_KEY);
    lookups = NO_LOOKUPS;
    lastAnswer = null;
    observer = null;
  }
}
