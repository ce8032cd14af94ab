package io.flipstore.server.lookup.cache;

import io.flipstore.format.PartitionIndex;
import io.flipstore.format.RecordSearcher;
import io.flipstore.format.SearchResult;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.disk.OpenPartition;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * Looks keys up on the server's own behalf, with blocking reads. It needs no lease, since it
 * returns no value. Not thread-safe.
 */
public final class KeyProber {
  private final RecordCache cache;
  private final Supplier<Catalog> catalog;
  private final RecordSearcher searcher = new RecordSearcher();
  private final byte[] cachedValue = new byte[RecordCache.BUCKET_BYTES];

  public KeyProber(RecordCache cache, Supplier<Catalog> catalog) {
    this.cache = cache;
    this.catalog = catalog;
  }

  public ProbeResult probeKey(long version, long qualifiedBuildId, byte[] key) {
    CatalogEntry entry = catalog.get().findEntry(version, qualifiedBuildId);
    if (entry == null) {
      return ProbeResult.NOT_HELD;
    }
    long hash = entry.hasher.hashKey(key);
    OpenPartition partition = entry.findPartition(hash);
    if (partition == null) {
      return ProbeResult.NOT_HELD;
    }
    return switch (findCachedValue(partition, hash, key)) {
      case RecordCache.NOT_CACHED -> loadRecord(partition, hash, key);
      case RecordCache.ABSENT -> ProbeResult.ABSENT;
      default -> ProbeResult.PRESENT;
    };
  }

  /** Returns the result of {@link RecordCache#findValue}, which counts as a use of the entry. */
  public int findCachedValue(OpenPartition partition, long hash, byte[] key) {
    return cache.findValue(partition.getFileId(), hash, key, 0, key.length, cachedValue, 0);
  }

  /** Reads the answer for {@code key} from the disk into the record cache. */
  ProbeResult loadRecord(OpenPartition partition, long hash, byte[] key) {
    if (!partition.beginRead()) {
      return ProbeResult.NOT_HELD;
    }
    try (Arena arena = Arena.ofConfined()) {
      long range = partition.getIndex().findRange(hash);
      ByteBuffer data =
          arena
              .allocate(PartitionIndex.getRangeLength(range), PartitionIndex.ALIGNMENT_BYTES)
              .asByteBuffer();
      partition.readBlocking(PartitionIndex.getRangeOffset(range), data);
      data.clear();
      return cacheRecord(partition, hash, key, data);
    } catch (IOException e) {
      // Not reported as damage: the file would be closed, and a fault of the build itself could
      // then not be confirmed on it. Lookups and the scrub report it.
      return ProbeResult.FAILED;
    } finally {
      partition.endRead();
    }
  }

  /** Searches {@code data}, which holds the blocks of {@code hash}, and caches the answer. */
  ProbeResult cacheRecord(OpenPartition partition, long hash, byte[] key, ByteBuffer data)
      throws IOException {
    PartitionIndex index = partition.getIndex();
    SearchResult result =
        searcher.searchBlocks(index, index.findRange(hash), data, 0, key, key.length, hash);
    if (result == SearchResult.OUT_OF_LINE) {
      // The 64-bit hash matches. The value is too large to cache, and up to 16 MiB to read.
      return ProbeResult.PRESENT;
    }
    boolean isFound = result == SearchResult.FOUND;
    cache.putValue(
        partition.getFileId(),
        hash,
        key,
        key.length,
        isFound ? searcher.getValueBuffer() : data,
        isFound ? searcher.getValueOffset() : 0,
        isFound ? searcher.getValueLength() : RecordCache.ABSENT);
    return isFound ? ProbeResult.PRESENT : ProbeResult.ABSENT;
  }
}
