package io.flipstore.client.internal.retry;

import io.flipstore.client.embedding.ProxiedCaller;
import io.flipstore.client.internal.cache.AnswerCache;
import io.flipstore.client.internal.cache.CacheEntry;
import io.flipstore.client.internal.routing.TableView;
import io.flipstore.client.internal.routing.WarmUp;
import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.protocol.wire.AnswerDetails;
import io.flipstore.protocol.wire.Lane;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers hot keys from the {@link AnswerCache}, and passes all other lookups to the {@link
 * LookupSender}. It runs after the version is selected, and its answers end like a server's, so the
 * version rule applies to them unchanged. Confined to one event loop.
 *
 * <p>A call whose only missing key is in flight for another call joins that lookup: it waits for
 * the cache entry to be filled. It takes over no failure. While that lookup is late, one of the
 * waiting calls is sent after each doubling of the wait: all of them together would overload every
 * replica of a hot key.
 */
final class CacheStage {
  private static final long MAX_JOIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_BACKOFF_SHIFT = 4;

  /** Each entry retains its scope, which includes the names of the selected fields. */
  private static final int MAX_SCOPE_LENGTH = 4096;

  private final @Nullable AnswerCache<KeyLookup> cache;
  private final Dispatcher dispatcher;
  private final LookupSender sender;
  private final LookupCounters counters;
  private final TimerQueue<KeyLookup> joinedLookups = new TimerQueue<>();
  private final TimerQueue<KeyLookup> deferredHits = new TimerQueue<>();

  /** Servers of release 0.4.0 state no lease, so a lookup would wait for their answer in vain. */
  private boolean doServersStateLeases;

  /** A {@code capacity} of 0 turns the cache off. */
  CacheStage(int capacity, Dispatcher dispatcher, LookupSender sender, LookupCounters counters) {
    cache = capacity == 0 ? null : new AnswerCache<>(capacity);
    this.dispatcher = dispatcher;
    this.sender = sender;
    this.counters = counters;
  }

  /** Starts the lookups of {@code request}, and removes those that it answers from the request. */
  @SuppressWarnings("ReferenceEquality") // The array is replaced when the request ends or restarts.
  void startLookups(Request<?> request, TableView table, long nowNanos) {
    KeyLookup[] lookups = request.lookups;
    long version = lookups[0].version;
    ProxiedCaller caller = request.getCaller();
    String scope = request.getCacheScope();
    // A lookup below the call's version token is sent for its error; see TableView.selectVersion.
    // Servers must see every lookup of a caller whose limits they apply.
    if (cache == null
        || scope.length() > MAX_SCOPE_LENGTH
        || version < request.minVersion
        || version == WarmUp.VERSION
        || caller.hasLimits()) {
      sender.startLookups(request, table, nowNanos);
      return;
    }
    int missCount = 0;
    for (KeyLookup lookup : lookups) {
      byte[] key = request.keys[lookup.keyIndex];
      lookup.cacheEntry =
          cache.recordLookup(caller.id(), scope, version, key, lookup.keyHash, nowNanos);
      if (sender.isCallerThread && hasAnswer(lookup, nowNanos)) {
        // A callback that makes the next call would recurse if the future were complete already.
        deferredHits.startTimer(lookup, nowNanos);
        return;
      }
      if (!tryAnswerLookup(lookup, nowNanos)) {
        lookup.lookupIndex = missCount;
        lookups[missCount++] = lookup;
      } else if (request.lookups != lookups) {
        return;
      }
    }
    if (missCount < lookups.length) {
      request.lookups = Arrays.copyOf(lookups, missCount);
    }
    if (missCount > 1 || (missCount == 1 && !tryJoinLookup(lookups[0], nowNanos))) {
      sendLookups(request, table, nowNanos);
    }
  }

  /** Call it before {@code value} reaches the caller, who may modify it. */
  void storeAnswer(Attempt attempt, byte @Nullable [] value) {
    long leaseNanos = AnswerDetails.getLeaseNanos(attempt.answerDetails);
    if (attempt.lane != Lane.LARGE_VALUE) {
      doServersStateLeases = leaseNanos > 0;
    }
    CacheEntry<KeyLookup> entry = attempt.lookup.cacheEntry;
    if (cache != null && entry != null) {
      cache.storeAnswer(entry, value, attempt.sentNanos, leaseNanos);
    }
  }

  /** Answers or sends the lookups that waited for the key of {@code answered}. */
  void resumeJoinedLookups(KeyLookup answered, long nowNanos) {
    CacheEntry<KeyLookup> entry = answered.cacheEntry;
    if (entry == null) {
      return;
    }
    List<KeyLookup> lookups = List.copyOf(entry.joinedLookups);
    entry.joinedLookups.clear();
    entry.sentLookup = null;
    entry.repeatCount = 0;
    for (KeyLookup lookup : lookups) {
      if (lookup.joinedLookup != null && !lookup.isDone) {
        resumeLookup(lookup, nowNanos);
      }
    }
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  long getNanosToNextTimer(long nowNanos) {
    return Math.min(
        deferredHits.getRemainingNanos(0, nowNanos),
        joinedLookups.getRemainingNanos(MAX_JOIN_NANOS, nowNanos));
  }

  void expireTimers(long nowNanos) {
    for (KeyLookup lookup; (lookup = deferredHits.pollExpired(0, nowNanos)) != null; ) {
      resumeLookup(lookup, nowNanos);
    }
    for (KeyLookup lookup;
        (lookup = joinedLookups.pollExpired(MAX_JOIN_NANOS, nowNanos)) != null; ) {
      CacheEntry<KeyLookup> entry = Objects.requireNonNull(lookup.cacheEntry);
      if (!Objects.requireNonNull(lookup.joinedLookup).isDone
          && nowNanos - entry.sentNanos < MAX_JOIN_NANOS << entry.repeatCount
          && hasTimeToWait(lookup, nowNanos)) {
        joinedLookups.startTimer(lookup, nowNanos);
      } else {
        entry.repeatCount = Math.min(MAX_BACKOFF_SHIFT, entry.repeatCount + 1);
        resumeLookup(lookup, nowNanos);
      }
    }
  }

  void removeExpiredAnswers(long nowNanos) {
    if (cache != null) {
      cache.removeExpiredEntries(nowNanos);
    }
  }

  void removeAllAnswers() {
    if (cache != null) {
      cache.removeAllEntries();
    }
  }

  private static boolean hasAnswer(KeyLookup lookup, long nowNanos) {
    CacheEntry<KeyLookup> entry = lookup.cacheEntry;
    // The event loop may have read its clock before the call began.
    return entry != null && entry.hasAnswer(nowNanos) && entry.hasAnswer(lookup.request.startNanos);
  }

  private boolean tryAnswerLookup(KeyLookup lookup, long nowNanos) {
    if (!hasAnswer(lookup, nowNanos)) {
      return false;
    }
    CacheEntry<KeyLookup> entry = Objects.requireNonNull(lookup.cacheEntry);
    entry.hitCount++;
    lookup.request.lastAnswer = null;
    counters.cacheHitCount.increment();
    dispatcher.completeLookup(lookup, entry.copyValue(), nowNanos);
    return true;
  }

  private boolean tryJoinLookup(KeyLookup lookup, long nowNanos) {
    CacheEntry<KeyLookup> entry = lookup.cacheEntry;
    if (entry == null
        || entry.sentLookup == null
        || entry.sentLookup.isDone
        || entry.sentLookup.lane != Lane.INTERACTIVE
        || !entry.isCacheable()
        || !doServersStateLeases
        || !hasTimeToWait(lookup, nowNanos)) {
      return false;
    }
    lookup.joinedLookup = entry.sentLookup;
    entry.joinedLookups.add(lookup);
    joinedLookups.startTimer(lookup, nowNanos);
    return true;
  }

  private static boolean hasTimeToWait(KeyLookup lookup, long nowNanos) {
    return lookup.request.getRemainingNanos(nowNanos)
        >= Math.max(2 * MAX_JOIN_NANOS, lookup.request.timeoutNanos / 2);
  }

  private void resumeLookup(KeyLookup lookup, long nowNanos) {
    lookup.joinedLookup = null;
    lookup.cancelTimer();
    if (!tryAnswerLookup(lookup, nowNanos)) {
      TableView table = dispatcher.findTableOrReroute(lookup, nowNanos);
      if (table != null) {
        sendLookups(lookup.request, table, nowNanos);
      }
    }
  }

  private void sendLookups(Request<?> request, TableView table, long nowNanos) {
    for (KeyLookup lookup : request.lookups) {
      CacheEntry<KeyLookup> entry = lookup.cacheEntry;
      if (entry != null) {
        entry.sentLookup = lookup;
        entry.sentNanos = nowNanos;
        lookup.cachedCount = entry.hitCount;
        entry.hitCount = 0;
      }
    }
    sender.startLookups(request, table, nowNanos);
  }
}
