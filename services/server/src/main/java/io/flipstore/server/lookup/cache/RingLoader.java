package io.flipstore.server.lookup.cache;

import io.flipstore.format.PartitionIndex;
import io.flipstore.server.lookup.disk.FileHandle;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.system.IoUring;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads records into the cache with one system call and one wake-up for a group of reads. Threads
 * that wake for each read keep the lookup loops waiting for a core; see journal/cache-warming.md.
 * Not thread-safe.
 */
final class RingLoader implements AutoCloseable {
  private static final int SLOT_COUNT = 16;
  private static final int SLOT_BYTES = PartitionIndex.ALIGNMENT_BYTES;

  @SuppressWarnings("ArrayRecordComponent") // Reads are never compared.
  private record Read(OpenPartition file, long hash, byte[] key, MemorySegment data) {}

  private final IoUring ring;
  private final KeyProber prober;
  private final MemorySegment slots =
      Arena.ofAuto().allocate((long) SLOT_COUNT * SLOT_BYTES, SLOT_BYTES);
  private final List<Read> reads = new ArrayList<>();

  RingLoader(IoUring ring, KeyProber prober) {
    this.ring = ring;
    this.prober = prober;
  }

  /** Loads the answer for {@code key}, at the latest in {@link #completeReads}. */
  void startRead(OpenPartition file, long hash, byte[] key) {
    if (reads.size() == SLOT_COUNT) {
      completeReads();
    }
    if (!file.beginRead()) {
      return;
    }
    long range = file.getIndex().findRange(hash);
    int descriptor = file.getDescriptor();
    MemorySegment data = slots.asSlice((long) reads.size() * SLOT_BYTES, SLOT_BYTES);
    if (descriptor != FileHandle.NO_DESCRIPTOR
        && PartitionIndex.getRangeLength(range) == SLOT_BYTES
        && ring.queueRead(
            descriptor,
            PartitionIndex.getRangeOffset(range),
            data.address(),
            SLOT_BYTES,
            reads.size())) {
      reads.add(new Read(file, hash, key, data));
    } else {
      file.endRead();
      prober.loadRecord(file, hash, key);
    }
  }

  void completeReads() {
    ring.completeReads((slot, result) -> finishRead(reads.get((int) slot), result));
    reads.clear();
  }

  @Override
  public void close() {
    completeReads();
    ring.close();
  }

  private void finishRead(Read read, int result) {
    try {
      if (result == SLOT_BYTES) {
        prober.cacheRecord(read.file(), read.hash(), read.key(), read.data().asByteBuffer());
      }
    } catch (IOException _) {
      // The key stays uncached. Lookups and the scrub report damage.
    } finally {
      read.file().endRead();
    }
  }
}
