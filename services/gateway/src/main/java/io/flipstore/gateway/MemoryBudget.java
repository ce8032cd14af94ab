package io.flipstore.gateway;

import io.flipstore.client.embedding.TransferBudget;
import io.flipstore.protocol.Limits;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The bytes that all callers together may occupy: input, parsed requests, open transactions,
 * lookups, values and unsent replies. Thread-safe.
 *
 * <p>One rule shares it: a reservation must leave at least as much free as its connection then
 * holds. Large holders are therefore refused first, and room remains for small ones. Before it
 * refuses, the budget evicts connections whose memory waits for their caller.
 */
final class MemoryBudget implements TransferBudget {
  /** A connection that holds no more than this is never evicted or closed. */
  static final long EXEMPT_BYTES = 16 << 10;

  /** Bounds the CPU time of searches for stalled connections that find too few. */
  private static final long SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Candidate(MemoryAccount account, long heldBytes) {}

  final long capacityBytes;
  final StalledConnections stalledReaders;
  private final AtomicLong usedBytes = new AtomicLong();

  /** Bytes of evicted connections, which their event loops are about to release. */
  private final AtomicLong evictedBytes = new AtomicLong();

  private final Set<MemoryAccount> stalledAccounts = ConcurrentHashMap.newKeySet();
  private final LongAdder evictionCount = new LongAdder();
  private long nextSearchNanos = System.nanoTime();

  MemoryBudget(long capacityBytes) {
    this(capacityBytes, /* maxStalledBytes= */ capacityBytes);
  }

  private MemoryBudget(long capacityBytes, long maxStalledBytes) {
    this.capacityBytes = capacityBytes;
    stalledReaders = new StalledConnections(maxStalledBytes);
  }

  /**
   * Leaves the rest of the heap to the collector, which may round a large array up to twice its
   * size.
   */
  static MemoryBudget createForHeap(long heapBytes) {
    return new MemoryBudget(
        Math.max(3L * Limits.MAX_VALUE_BYTES, heapBytes / 8 * 3), heapBytes / 4);
  }

  /** Returns the limit on the values of one request, which equals the client's for one batch. */
  long getMaxValueBytes() {
    return capacityBytes / 3;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  long getEvictionCount() {
    return evictionCount.sum();
  }

  int getStalledAccountCount() {
    return stalledAccounts.size();
  }

  long getFreeBytes() {
    return capacityBytes - usedBytes.get();
  }

  /** Returns whether the charges that cannot be refused exceed the capacity by a third. */
  boolean isOverHardLimit() {
    return usedBytes.get() > capacityBytes / 3 * 4;
  }

  @Override
  public boolean tryReserveBytes(long byteCount) {
    return tryAddBytes(byteCount, 0);
  }

  /** Reserves {@code byteCount} for {@code account} if {@code headroomBytes} then remain free. */
  boolean tryReserveBytes(MemoryAccount account, long byteCount, long headroomBytes) {
    return tryAddBytes(byteCount, headroomBytes)
        || (tryEvictAccounts(account, byteCount + headroomBytes)
            && tryAddBytes(byteCount, headroomBytes));
  }

  void chargeBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  @Override
  public void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  void setStalled(MemoryAccount account, boolean isStalled) {
    if (isStalled) {
      stalledAccounts.add(account);
    } else {
      stalledAccounts.remove(account);
    }
  }

  private boolean tryAddBytes(long byteCount, long headroomBytes) {
    long used;
    do {
      used = usedBytes.get();
      if (used + byteCount + headroomBytes > capacityBytes + getEvictionCredit()) {
        return false;
      }
    } while (!usedBytes.compareAndSet(used, used + byteCount));
    return true;
  }

  /** Counts evicted bytes as free, but only within the hard limit. */
  private long getEvictionCredit() {
    return Math.min(evictedBytes.get(), capacityBytes / 3);
  }

  /** Evicts the largest stalled connections, unless even all of them would not make room. */
  private synchronized boolean tryEvictAccounts(MemoryAccount requester, long neededBytes) {
    if (stalledAccounts.isEmpty() || System.nanoTime() - nextSearchNanos < 0) {
      return false;
    }
    List<Candidate> candidates =
        stalledAccounts.stream()
            .filter(account -> account != requester)
            .map(account -> new Candidate(account, account.getHeldBytes()))
            .filter(candidate -> candidate.heldBytes() > EXEMPT_BYTES)
            .sorted(Comparator.comparingLong(Candidate::heldBytes).reversed())
            .toList();
    long missingBytes = neededBytes - getFreeBytes() - evictedBytes.get();
    if (candidates.stream().mapToLong(Candidate::heldBytes).sum() < missingBytes) {
      nextSearchNanos = System.nanoTime() + SEARCH_INTERVAL_NANOS;
      return false;
    }
    for (Candidate candidate : candidates) {
      if (missingBytes <= 0) {
        break;
      }
      missingBytes -= candidate.heldBytes();
      stalledAccounts.remove(candidate.account());
      evictionCount.increment();
      evictedBytes.addAndGet(candidate.heldBytes());
      candidate.account().scheduleEviction(() -> evictedBytes.addAndGet(-candidate.heldBytes()));
    }
    return true;
  }
}
