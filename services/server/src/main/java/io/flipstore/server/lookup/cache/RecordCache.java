package io.flipstore.server.lookup.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import io.flipstore.server.lookup.system.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cache of answers, "absent" included, by {@code OpenPartition.getFileId} and full key.
 * Thread-safe; no lookup blocks or allocates. A file never changes and its id is never reused, so
 * entries need no invalidation.
 *
 * <p>A key's hash selects one bucket, whose bytes after the last entry are zero:
 *
 * <pre>
 *  0          8       16         32         48                64       1024
 * +----------+-------+----------+----------+-----------------+---------+
 * | sequence | count | tag x 16 | end x 16 | frequency x 16  | entries |
 * +----------+-------+----------+----------+-----------------+---------+
 *
 *  0          8            10             12
 * +----------+------------+--------------+-----+-------+
 * | file id  | key length | value length | key | value |   entry, padded to 4 bytes
 * +----------+------------+--------------+-----+-------+
 * </pre>
 *
 * <p>The sequence is odd while a writer owns the bucket. A reader that overlaps a writer reports a
 * miss, and a second writer drops its entry.
 *
 * <p>The cache has a power of two of segments, each of its initial size, in address space that is
 * reserved at the start. The lowest bits of a hash select the segment. So a doubling copies each
 * bucket to the new half, and a halving keeps the entries of the lower one.
 */
public final class RecordCache implements AutoCloseable {
  public static final int NOT_CACHED = -2;
  public static final int ABSENT = -1;

  public static final int BUCKET_BYTES = 1024;
  private static final int COUNT_OFFSET = 8;
  private static final int TAGS_OFFSET = 16;
  private static final int ENDS_OFFSET = 32;
  private static final int FREQUENCIES_OFFSET = 48;
  private static final int ENTRIES_OFFSET = 64;
  private static final int ENTRIES_BYTES = BUCKET_BYTES - ENTRIES_OFFSET;
  private static final int MAX_ENTRY_COUNT = 16;
  private static final int END_UNIT_BYTES = 4;

  private static final int KEY_LENGTH_OFFSET = 8;
  private static final int VALUE_LENGTH_OFFSET = 10;
  private static final int KEY_OFFSET = 12;

  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int CACHE_LINE_BYTES = 64;
  private static final long LOW_BIT_OF_EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final int MAX_FREQUENCY = 7;
  private static final byte DEMOTED_FREQUENCY = -1;
  private static final int MAX_SEGMENT_COUNT = 256;
  private static final int INSERTIONS_PER_AGING = 64;
  private static final Logger LOG = LoggerFactory.getLogger(RecordCache.class);
  private static final byte[] ZEROS = new byte[ENTRIES_BYTES];
  private static final VarHandle SEQUENCE = JAVA_LONG.varHandle();
  private static final VarHandle ARRAY_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final Arena arena = Arena.ofShared();
  private final MemorySegment memory;

  /** Of one segment. */
  private final long bucketCount;

  private volatile long segmentMask;
  private volatile MissHistory misses;

  /** Guarded by this. */
  private long doublingCount;

  /** Creates a cache of a fixed size. */
  public RecordCache(long capacityBytes) {
    this(capacityBytes, /* canGrow= */ false);
  }

  /** With {@code canGrow}, {@code initialBytes} must be a multiple of the page size. */
  public RecordCache(long initialBytes, boolean canGrow) {
    bucketCount = initialBytes / BUCKET_BYTES;
    memory = allocateMemory(canGrow);
    if (Libc.IS_AVAILABLE && initialBytes >= HUGE_PAGE_BYTES) {
      Libc.requestHugePages(memory.asSlice(0, getSizeBytes()));
    }
    memory
        .asSlice(0, getSizeBytes())
        .fill((byte) 0); // Otherwise lookups would wait for page faults.
    misses = createMissHistory();
  }

  private MemorySegment allocateMemory(boolean canGrow) {
    if (canGrow && Libc.IS_AVAILABLE) {
      try {
        MemorySegment reserved = Libc.reservePages(getSizeBytes() * MAX_SEGMENT_COUNT, arena);
        Libc.commitPages(reserved.asSlice(0, getSizeBytes()));
        return reserved;
      } catch (IOException e) {
        LOG.info("The record cache keeps its initial size: {}", e.getMessage());
      }
    }
    return arena.allocate(getSizeBytes(), HUGE_PAGE_BYTES);
  }

  public long getSizeBytes() {
    return (segmentMask + 1) * bucketCount * BUCKET_BYTES;
  }

  /** Counts a lookup that needed the disk, for {@link #estimateDoublingGain}. */
  public void recordDiskRead(long fileId, long hash, int keyLength, int valueLength) {
    if (KEY_OFFSET + keyLength + valueLength <= ENTRIES_BYTES) {
      misses.recordRead(fileId, hash);
    }
  }

  /** Returns the disk reads per second that twice the size would save. For one thread. */
  public double estimateDoublingGain(long nowNanos) {
    return 2 * getSizeBytes() > memory.byteSize()
        ? 0
        : misses.estimateSavedReadsPerSecond(nowNanos);
  }

  /** Keeps all entries. Returns false if the cache cannot grow. */
  public synchronized boolean tryDoubleSize() {
    long sizeBytes = getSizeBytes();
    if (sizeBytes == 0 || 2 * sizeBytes > memory.byteSize()) {
      return false;
    }
    try {
      Libc.commitPages(memory.asSlice(sizeBytes, sizeBytes));
    } catch (IOException e) {
      LOG.debug("The record cache cannot grow", e);
      return false;
    }
    // A reader that stalled in a bucket before its last halving must not find its sequence again.
    long firstSequence = ++doublingCount << 40;
    for (long bucket = 0; bucket < sizeBytes; bucket += BUCKET_BYTES) {
      long copy = bucket + sizeBytes;
      long sequence = lockBucket(bucket);
      lockBucket(copy);
      // Each entry is now in one bucket where no lookup finds it, and must soon be evicted there.
      for (int index = 0; index < getEntryCount(bucket); index++) {
        addFrequency(bucket, index, Math.min(0, 1 - getFrequency(bucket, index)));
      }
      MemorySegment.copy(
          memory, bucket + COUNT_OFFSET, memory, copy + COUNT_OFFSET, BUCKET_BYTES - COUNT_OFFSET);
      SEQUENCE.setRelease(memory, copy, firstSequence);
      SEQUENCE.setRelease(memory, bucket, sequence);
    }
    segmentMask = 2 * segmentMask + 1;
    misses = createMissHistory();
    return true;
  }

  /** Undoes one {@link #tryDoubleSize}, and erases the entries of the upper half. */
  public synchronized void halveSize() {
    if (segmentMask == 0) {
      throw new IllegalStateException("The cache has its initial size");
    }
    segmentMask /= 2;
    misses = createMissHistory();
    long sizeBytes = getSizeBytes();
    for (long bucket = sizeBytes; bucket < 2 * sizeBytes; bucket += BUCKET_BYTES) {
      long sequence = lockBucket(bucket);
      memory.asSlice(bucket + COUNT_OFFSET, BUCKET_BYTES - COUNT_OFFSET).fill((byte) 0);
      SEQUENCE.setRelease(memory, bucket, sequence + 2);
    }
    Libc.discardPages(memory.asSlice(sizeBytes, sizeBytes));
  }

  /** Waits for the bucket's writer, and returns the even sequence that it has replaced. */
  private long lockBucket(long bucket) {
    while (true) {
      long sequence = (long) SEQUENCE.getAcquire(memory, bucket) & ~1L;
      if (SEQUENCE.compareAndSet(memory, bucket, sequence, sequence + 1)) {
        return sequence;
      }
      Thread.onSpinWait();
    }
  }

  private MissHistory createMissHistory() {
    return new MissHistory(2 * getSizeBytes() / BUCKET_BYTES * MAX_ENTRY_COUNT);
  }

  /**
   * Returns the value's length, {@link #ABSENT} or {@link #NOT_CACHED}.
   *
   * @param destination receives the value at {@code destinationOffset}; up to {@link #BUCKET_BYTES}
   *     may be overwritten, whatever the result
   */
  public int findValue(
      long fileId,
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] destination,
      int destinationOffset) {
    if (bucketCount == 0) {
      return NOT_CACHED;
    }
    long bucket = getBucketOffset(hash);
    long sequence = (long) SEQUENCE.getAcquire(memory, bucket);
    int index =
        (sequence & 1) == 0 ? findIndex(bucket, fileId, hash, key, keyOffset, keyLength) : -1;
    if (index < 0) {
      return NOT_CACHED;
    }
    // Until the sequence is checked again, any field may be torn: bound each before using it.
    int maxStart = ENTRIES_BYTES - KEY_OFFSET - keyLength;
    int start = Math.min(getEntryStart(bucket, index), maxStart);
    long entry = bucket + ENTRIES_OFFSET + start;
    int valueLength = memory.get(JAVA_SHORT_UNALIGNED, entry + VALUE_LENGTH_OFFSET);
    MemorySegment.copy(
        memory,
        JAVA_BYTE,
        entry + KEY_OFFSET + keyLength,
        destination,
        destinationOffset,
        Math.clamp(valueLength, 0, maxStart - start));
    if (hasChanged(bucket, sequence)) {
      return NOT_CACHED;
    }
    addFrequency(bucket, index, 1);
    return valueLength;
  }

  /**
   * Caches a value, or an absent key if {@code valueLength} is {@link #ABSENT}, if it fits a
   * bucket.
   */
  public void putValue(
      long fileId,
      long hash,
      byte[] key,
      int keyLength,
      ByteBuffer value,
      int valueOffset,
      int valueLength) {
    int entryBytes =
        Math.ceilDiv(KEY_OFFSET + keyLength + Math.max(valueLength, 0), END_UNIT_BYTES)
            * END_UNIT_BYTES;
    if (bucketCount == 0 || entryBytes > ENTRIES_BYTES) {
      return;
    }
    long bucket = getBucketOffset(hash);
    long sequence = (long) SEQUENCE.getAcquire(memory, bucket);
    if ((sequence & 1) != 0 || !SEQUENCE.compareAndSet(memory, bucket, sequence, sequence + 1)) {
      return;
    }
    // Concurrent misses of one hot key all arrive here, and must not fill the bucket with copies.
    int count = getEntryCount(bucket);
    int existing = findIndex(bucket, fileId, hash, key, 0, keyLength);
    // After a halving, nothing would erase an entry in the upper half.
    if (existing >= 0 || bucket >= getSizeBytes()) {
      SEQUENCE.setRelease(memory, bucket, sequence);
      return;
    }
    if ((sequence / 2) % INSERTIONS_PER_AGING == 0) {
      for (int index = 0; index < count; index++) {
        addFrequency(bucket, index, -1);
      }
    }
    while (count == MAX_ENTRY_COUNT || getEntryStart(bucket, count) + entryBytes > ENTRIES_BYTES) {
      count = removeEntry(bucket, count, findLeastFrequent(bucket, count));
    }
    int start = getEntryStart(bucket, count);
    long entry = bucket + ENTRIES_OFFSET + start;
    memory.set(JAVA_LONG_UNALIGNED, entry, fileId);
    memory.set(JAVA_SHORT, entry + KEY_LENGTH_OFFSET, (short) keyLength);
    memory.set(JAVA_SHORT, entry + VALUE_LENGTH_OFFSET, (short) valueLength);
    MemorySegment.copy(key, 0, memory, JAVA_BYTE, entry + KEY_OFFSET, keyLength);
    for (int i = 0; i < valueLength; i++) {
      memory.set(JAVA_BYTE, entry + KEY_OFFSET + keyLength + i, value.get(valueOffset + i));
    }
    memory.set(JAVA_BYTE, bucket + TAGS_OFFSET + count, getTag(hash));
    memory.set(
        JAVA_BYTE, bucket + ENDS_OFFSET + count, (byte) ((start + entryBytes) / END_UNIT_BYTES));
    memory.set(JAVA_BYTE, bucket + FREQUENCIES_OFFSET + count, (byte) 0);
    memory.set(JAVA_BYTE, bucket + COUNT_OFFSET, (byte) (count + 1));
    SEQUENCE.setRelease(memory, bucket, sequence + 2);
  }

  /**
   * Brings the entries of {@code hashes} into the processor's cache, and returns a meaningless sum.
   */
  public int loadEntries(long[] hashes, int hashCount) {
    if (bucketCount == 0) {
      return 0;
    }
    // No branch depends on a loaded value, so the processor overlaps all loads of a loop.
    int sum = 0;
    for (int i = 0; i < hashCount; i++) {
      sum += memory.get(JAVA_BYTE, getBucketOffset(hashes[i]) + COUNT_OFFSET);
    }
    for (int i = 0; i < hashCount; i++) {
      long bucket = getBucketOffset(hashes[i]);
      int first = findFirstTag(bucket + TAGS_OFFSET, hashes[i]);
      int index =
          first + (first / Long.BYTES) * findFirstTag(bucket + TAGS_OFFSET + Long.BYTES, hashes[i]);
      int offset = ENTRIES_OFFSET + Integer.signum(index) * getEntryEnd(bucket, index - 1);
      sum += memory.get(JAVA_BYTE, bucket + offset % BUCKET_BYTES);
      sum += memory.get(JAVA_BYTE, bucket + (offset + CACHE_LINE_BYTES - 1) % BUCKET_BYTES);
    }
    return sum;
  }

  /** Returns whether an entry of the bucket's mean size would evict none that has recent hits. */
  boolean canAdmit(long hash) {
    long bucket = getBucketOffset(hash);
    int keptCount = 0;
    int keptBytes = 0;
    for (int index = 0; index < getEntryCount(bucket); index++) {
      if (getFrequency(bucket, index) > 0) {
        keptCount++;
        keptBytes += getEntryEnd(bucket, index) - getEntryStart(bucket, index);
      }
    }
    return keptCount < MAX_ENTRY_COUNT
        && keptBytes + keptBytes / Math.max(1, keptCount) <= ENTRIES_BYTES;
  }

  /** Makes the entries of the matching files the first to be evicted. */
  void demoteEntries(LongPredicate fileIdFilter) {
    for (long bucket = 0; bucket < getSizeBytes(); bucket += BUCKET_BYTES) {
      for (int index = 0; index < getEntryCount(bucket); index++) {
        if (fileIdFilter.test(getFileId(bucket, index))) {
          memory.set(JAVA_BYTE, bucket + FREQUENCIES_OFFSET + index, DEMOTED_FREQUENCY);
        }
      }
    }
  }

  /** Overwrites the entries of the matching files. It waits for the writers of their buckets. */
  public synchronized void eraseEntries(LongPredicate fileIdFilter) {
    for (long bucket = 0; bucket < getSizeBytes(); bucket += BUCKET_BYTES) {
      while (!tryEraseEntries(bucket, fileIdFilter)) {
        Thread.onSpinWait();
      }
    }
  }

  /** Returns true once the bucket has no matching entry. Each call removes at most one. */
  private boolean tryEraseEntries(long bucket, LongPredicate fileIdFilter) {
    long sequence = (long) SEQUENCE.getAcquire(memory, bucket) & ~1L;
    int count = getEntryCount(bucket);
    for (int index = 0; index < count; index++) {
      if (fileIdFilter.test(getFileId(bucket, index))) {
        if (SEQUENCE.compareAndSet(memory, bucket, sequence, sequence + 1)) {
          memory.set(JAVA_BYTE, bucket + COUNT_OFFSET, (byte) removeEntry(bucket, count, index));
          SEQUENCE.setRelease(memory, bucket, sequence + 2);
        }
        return false;
      }
    }
    return !hasChanged(bucket, sequence);
  }

  @Override
  public void close() {
    arena.close();
  }

  // The high bits of a hash select the partition, so one server sees few values of them.
  private long getBucketOffset(long hash) {
    long index = ((hash & 0xFFFF_FFFFL) * bucketCount) >>> 32;
    return ((hash & segmentMask) * bucketCount + index) * BUCKET_BYTES;
  }

  private static byte getTag(long hash) {
    return (byte) (hash >>> 32);
  }

  /** Returns the index of the first of the eight tags at {@code offset} that matches, or 8. */
  private int findFirstTag(long offset, long hash) {
    long differences =
        memory.get(JAVA_LONG, offset) ^ (Byte.toUnsignedLong(getTag(hash)) * LOW_BIT_OF_EACH_BYTE);
    long zeroBytes =
        (differences - LOW_BIT_OF_EACH_BYTE) & ~differences & (LOW_BIT_OF_EACH_BYTE << 7);
    return Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
  }

  private int getEntryStart(long bucket, int index) {
    return index == 0 ? 0 : getEntryEnd(bucket, index - 1);
  }

  private int getEntryEnd(long bucket, int index) {
    return Byte.toUnsignedInt(memory.get(JAVA_BYTE, bucket + ENDS_OFFSET + index)) * END_UNIT_BYTES;
  }

  // Readers race here, which at worst misranks an entry. A saturated entry is not written, so
  // the cache line of a very hot key stays shared between cores.
  private void addFrequency(long bucket, int index, int increment) {
    int frequency = memory.get(JAVA_BYTE, bucket + FREQUENCIES_OFFSET + index) + increment;
    if (frequency >= 0 && frequency <= MAX_FREQUENCY) {
      memory.set(JAVA_BYTE, bucket + FREQUENCIES_OFFSET + index, (byte) frequency);
    }
  }

  /** Returns the oldest of the entries with the lowest frequency. */
  private int findLeastFrequent(long bucket, int count) {
    long frequencies = bucket + FREQUENCIES_OFFSET;
    int least = 0;
    for (int index = 1; index < count; index++) {
      if (memory.get(JAVA_BYTE, frequencies + index) < memory.get(JAVA_BYTE, frequencies + least)) {
        least = index;
      }
    }
    return least;
  }

  private boolean hasChanged(long bucket, long sequence) {
    VarHandle.acquireFence();
    return (long) SEQUENCE.getAcquire(memory, bucket) != sequence;
  }

  private int getEntryCount(long bucket) {
    return memory.get(JAVA_BYTE, bucket + COUNT_OFFSET);
  }

  private int getFrequency(long bucket, int index) {
    return memory.get(JAVA_BYTE, bucket + FREQUENCIES_OFFSET + index);
  }

  private long getFileId(long bucket, int index) {
    int start = Math.min(getEntryStart(bucket, index), ENTRIES_BYTES - KEY_OFFSET);
    return memory.get(JAVA_LONG_UNALIGNED, bucket + ENTRIES_OFFSET + start);
  }

  /** Returns the index of a key's entry, or -1. It stays in bounds while a writer runs. */
  private int findIndex(
      long bucket, long fileId, long hash, byte[] key, int keyOffset, int keyLength) {
    byte tag = getTag(hash);
    int count = getEntryCount(bucket);
    for (int index = 0; index < count; index++) {
      if (memory.get(JAVA_BYTE, bucket + TAGS_OFFSET + index) == tag) {
        int start = getEntryStart(bucket, index);
        long entry = bucket + ENTRIES_OFFSET + start;
        if (start + KEY_OFFSET + keyLength <= ENTRIES_BYTES
            && memory.get(JAVA_LONG_UNALIGNED, entry) == fileId
            && hasKey(entry, key, keyOffset, keyLength)) {
          return index;
        }
      }
    }
    return -1;
  }

  private boolean hasKey(long entry, byte[] key, int keyOffset, int keyLength) {
    boolean isEqual = memory.get(JAVA_SHORT, entry + KEY_LENGTH_OFFSET) == keyLength;
    int i = 0;
    for (; isEqual && i + Long.BYTES <= keyLength; i += Long.BYTES) {
      isEqual =
          memory.get(JAVA_LONG_UNALIGNED, entry + KEY_OFFSET + i)
              == (long) ARRAY_LONG.get(key, keyOffset + i);
    }
    for (; isEqual && i < keyLength; i++) {
      isEqual = memory.get(JAVA_BYTE, entry + KEY_OFFSET + i) == key[keyOffset + i];
    }
    return isEqual;
  }

  /** Removes one entry, keeps the others in insertion order and returns the new count. */
  private int removeEntry(long bucket, int count, int removed) {
    int start = getEntryStart(bucket, removed);
    int end = getEntryStart(bucket, removed + 1);
    long entries = bucket + ENTRIES_OFFSET;
    long movedBytes = (long) getEntryStart(bucket, count) - end;
    MemorySegment.copy(memory, entries + end, memory, entries + start, movedBytes);
    MemorySegment.copy(ZEROS, 0, memory, JAVA_BYTE, entries + start + movedBytes, end - start);
    for (long slot = bucket + removed; slot < bucket + count - 1; slot++) {
      memory.set(JAVA_BYTE, slot + TAGS_OFFSET, memory.get(JAVA_BYTE, slot + TAGS_OFFSET + 1));
      memory.set(
          JAVA_BYTE,
          slot + ENDS_OFFSET,
          (byte) (memory.get(JAVA_BYTE, slot + ENDS_OFFSET + 1) - (end - start) / END_UNIT_BYTES));
      memory.set(
          JAVA_BYTE,
          slot + FREQUENCIES_OFFSET,
          memory.get(JAVA_BYTE, slot + FREQUENCIES_OFFSET + 1));
    }
    return count - 1;
  }
}
