package io.flipstore.lookup;

import io.flipstore.protocol.Limits;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.storage.Extent;
import io.flipstore.storage.PartitionIndex;
import io.flipstore.storage.RecordSearcher;
import io.flipstore.storage.SearchResult;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers the lookups of one event loop, from the record cache or the disk. Confined to that loop.
 */
final class LookupWorker implements ReadScheduler.Listener {
  final ReadScheduler scheduler;
  final CachePrefetcher prefetcher;
  private final SharedState shared;
  private final RecordSearcher searcher = new RecordSearcher();
  private final byte[] key = new byte[Limits.MAX_KEY_BYTES];
  private final byte[] cachedRecord = new byte[RecordCache.BUCKET_BYTES];

  LookupWorker(SharedState shared, Function<DiskReader.Listener, DiskReader> readerFactory) {
    this.shared = shared;
    prefetcher = new CachePrefetcher(shared);
    scheduler = new ReadScheduler(this, readerFactory);
  }

  /** Handles one LOOKUP frame that had arrived by {@code nowNanos}. The caller flushes. */
  void startLookup(
      Connection connection, ByteBuf in, int frameIndex, int frameSize, long nowNanos) {
    int keyLength = Frames.getLookupKeyLength(frameSize);
    int requestId = Frames.getRequestId(in, frameIndex);
    shared.statistics.lookups.increment();
    CatalogEntry entry = shared.catalog.findEntry(in, frameIndex);
    if (entry == null) {
      writeError(connection, requestId, ErrorCode.UNKNOWN_VERSION, null);
      return;
    }
    ErrorCode refusal =
        connection.canReadTable(entry.served.table())
            ? entry.findRefusal(nowNanos)
            : ErrorCode.PERMISSION_DENIED;
    if (refusal != null) {
      writeError(connection, requestId, refusal, entry);
      return;
    }
    in.getBytes(frameIndex + Frames.LOOKUP_KEY_OFFSET, key, 0, keyLength);
    long hash = entry.hasher.hashKey(key, 0, keyLength);
    OpenPartition partition = entry.findPartition(hash);
    if (partition == null) {
      writeError(connection, requestId, ErrorCode.PARTITION_NOT_HELD, entry);
      return;
    }
    int valueLength = shared.cache.findValue(entry.buildId, hash, key, keyLength, cachedRecord);
    if (valueLength != RecordCache.NOT_CACHED) {
      shared.statistics.cacheHits.increment();
      writeAnswerHeader(connection, requestId, entry, valueLength)
          .writeBytes(cachedRecord, keyLength, Math.max(valueLength, 0));
      return;
    }
    DiskRead read = scheduler.acquireRead(connection);
    if (read == null) {
      writeError(connection, requestId, ErrorCode.OVERLOADED, entry);
      return;
    }
    read.connection = connection;
    read.requestId = requestId;
    read.entry = entry;
    read.partition = partition;
    read.key = keyLength <= DiskRead.POOLED_KEY_BYTES ? read.pooledKey : new byte[keyLength];
    System.arraycopy(key, 0, read.key, 0, keyLength);
    read.keyLength = keyLength;
    read.hash = hash;
    read.arrivalNanos = nowNanos;
    read.extent = null;
    read.blockRange = partition.getIndex().findRange(hash);
    read.fileOffset = PartitionIndex.getRangeOffset(read.blockRange);
    read.length = PartitionIndex.getRangeLength(read.blockRange);
    scheduler.scheduleRead(read);
  }

  @Override
  public boolean processRead(DiskRead read, @Nullable IOException failure) {
    long nowNanos = BootClock.readNanos();
    shared.statistics.diskReads.increment();
    if (read.extent == null) {
      shared.statistics.recordReadLatency(nowNanos - read.arrivalNanos);
    }
    if (failure != null) {
      failRead(read, failure);
      return false;
    }
    // The lease may have ended, or the version retired, while the read ran.
    CatalogEntry current = shared.catalog.findEntry(read.entry.version, read.entry.buildId);
    if (current == null) {
      refuseRead(read, ErrorCode.UNKNOWN_VERSION);
      return false;
    }
    read.entry = current;
    ErrorCode refusal = current.findRefusal(nowNanos);
    if (refusal != null) {
      refuseRead(read, refusal);
      return false;
    }
    SearchResult result;
    try {
      PartitionIndex index = read.partition.getIndex();
      result =
          read.extent == null
              ? searcher.searchBlocks(
                  index, read.blockRange, read.data, 0, read.key, read.keyLength, read.hash)
              : searcher.searchExtent(index, read.extent, read.data, 0, read.key, read.keyLength);
    } catch (IOException e) {
      failRead(read, e);
      return false;
    }
    if (result == SearchResult.OUT_OF_LINE) {
      Extent extent = searcher.getExtent();
      read.extent = extent;
      read.fileOffset = extent.getReadOffset();
      read.length = extent.getReadLength();
      return true;
    }
    writeAnswer(read, result == SearchResult.FOUND);
    return false;
  }

  @Override
  public void refuseRead(DiskRead read, ErrorCode code) {
    writeError(read.connection, read.requestId, code, read.entry);
    read.connection.replies.scheduleFlush();
  }

  private void failRead(DiskRead read, IOException failure) {
    read.entry.counters.errors.increment();
    refuseRead(read, ErrorCode.READ_FAILED);
    if (read.partition.markDamaged()) {
      shared.damageListener.accept(read.partition, failure);
    }
  }

  @SuppressWarnings(
      "ReferenceEquality") // The value is in read.data itself or in the searcher's buffer.
  private void writeAnswer(DiskRead read, boolean isFound) {
    Connection connection = read.connection;
    ByteBuffer value = isFound ? searcher.getValueBuffer() : read.data;
    int valueOffset = isFound ? searcher.getValueOffset() : 0;
    int valueLength = isFound ? searcher.getValueLength() : RecordCache.ABSENT;
    shared.cache.putValue(
        read.entry.buildId, read.hash, read.key, read.keyLength, value, valueOffset, valueLength);
    ByteBuf out = writeAnswerHeader(connection, read.requestId, read.entry, valueLength);
    if (isFound && read.largeBuffer != null && value == read.data) {
      connection.replies.writePayload(
          read.largeBuffer.retainedSlice(
              read.largeBuffer.readerIndex() + valueOffset, valueLength));
    } else if (isFound) {
      out.writeBytes(value.limit(valueOffset + valueLength).position(valueOffset));
      value.clear();
    }
    if (connection.runningReadCount == 0) {
      connection.replies.flush();
    } else {
      connection.replies.scheduleFlush();
    }
  }

  private static ByteBuf writeAnswerHeader(
      Connection connection, int requestId, CatalogEntry entry, int valueLength) {
    ByteBuf out = connection.replies.getBuffer();
    if (valueLength == RecordCache.ABSENT) {
      entry.counters.misses.increment();
      Frames.writeHeader(out, FrameType.ABSENT, requestId, 0);
    } else {
      entry.counters.hits.increment();
      Frames.writeHeader(out, FrameType.VALUE, requestId, valueLength);
    }
    return out;
  }

  private void writeError(
      Connection connection, int requestId, ErrorCode code, @Nullable CatalogEntry entry) {
    shared.statistics.recordError(code);
    boolean namesSuccessor = code == ErrorCode.LEASE_EXPIRED || code == ErrorCode.VERSION_RETIRED;
    long successorVersion = entry != null && namesSuccessor ? entry.served.successorVersion() : 0;
    new ErrorReply(code, shared.relay.getRevision(), successorVersion, "")
        .writeFrame(connection.replies.getBuffer(), requestId);
  }
}
