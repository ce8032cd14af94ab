package io.flipstore.server.lookup.request;

import io.flipstore.format.Extent;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.RecordSearcher;
import io.flipstore.format.SearchResult;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.disk.ResidentData;
import io.flipstore.server.lookup.traffic.Caller;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers the lookups of one event loop, from the record cache or the disk. Confined to that loop.
 */
public final class LookupWorker implements ReadScheduler.Listener {
  /** Of an error without a message. */
  static final int MAX_ERROR_FRAME_BYTES = 32;

  public final ConnectionBacklog connectionBacklog;

  /** One for each disk in use, so that a slow or hung disk takes no slots of the others. */
  private final @Nullable ReadScheduler[] schedulers = new ReadScheduler[Disk.MAX_COUNT];

  private final Function<DiskReader.Listener, DiskReader> readerFactory;
  private final SharedState shared;
  private final RecordSearcher searcher = new RecordSearcher();
  private final FieldProjector projector = new FieldProjector();
  private final ResidentSearcher residentSearcher = new ResidentSearcher();
  private final SlowReadNotifier slowReads = new SlowReadNotifier();
  private final CallerAdmission admission;
  private final LookupBatch batch = new LookupBatch();
  private final ScratchBuffer cachedReplies =
      new ScratchBuffer(
          LookupBatch.MAX_LOOKUP_COUNT * (Frames.DETAILED_HEADER_BYTES + RecordCache.BUCKET_BYTES));

  @SuppressWarnings("UnusedVariable") // Storing the sum keeps the compiler from removing the loads.
  private int loadedSum;

  public LookupWorker(SharedState shared, Function<DiskReader.Listener, DiskReader> readerFactory) {
    this.shared = shared;
    this.readerFactory = readerFactory;
    connectionBacklog = new ConnectionBacklog(shared.clock);
    admission = new CallerAdmission(shared, this, slowReads);
    schedulers[0] = new ReadScheduler(this, shared.clock, readerFactory);
  }

  ReadScheduler getScheduler(Disk disk) {
    ReadScheduler scheduler = schedulers[disk.getIndex()];
    if (scheduler == null) {
      scheduler = new ReadScheduler(this, shared.clock, readerFactory);
      schedulers[disk.getIndex()] = scheduler;
    }
    return scheduler;
  }

  /** Starts or, once it is closed, discards the queued reads of {@code requester}. */
  void resumeRequester(Requester requester) {
    for (ReadScheduler scheduler : schedulers) {
      if (scheduler != null) {
        scheduler.resumeRequester(requester);
      }
    }
  }

  public boolean isIdle() {
    return Arrays.stream(schedulers).allMatch(scheduler -> scheduler == null || scheduler.isIdle());
  }

  /**
   * Starts some of the queued lookups of batch callers. The event loop calls it once per cycle.
   * Returns the nanoseconds until more are due, or {@link Long#MAX_VALUE} if none is queued.
   */
  public long startBatchLookups() {
    return admission.startBatchLookups();
  }

  /**
   * Sends PENDING for the lookups that have waited long for a disk. Returns the nanoseconds until
   * it must be called again, or {@link Long#MAX_VALUE} if no lookup waits.
   */
  public long notifySlowReads() {
    if (slowReads.getNextDueNanos() == Long.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    long nowNanos = shared.clock.getAsLong();
    slowReads.sendDueNotices(nowNanos);
    long dueNanos = slowReads.getNextDueNanos();
    return dueNanos == Long.MAX_VALUE ? Long.MAX_VALUE : dueNanos - nowNanos;
  }

  /**
   * Consumes one or more lookup frames that arrived at {@code arrivalNanos}. The caller flushes.
   * Returns their count.
   *
   * @param in starts with a complete lookup frame
   */
  int startLookups(Requester requester, ByteBuf in, long arrivalNanos, long nowNanos) {
    Catalog catalog = shared.catalog;
    batch.readFrames(in, catalog);
    if (!admission.isStartingQueuedLookup()) {
      shared.statistics.lookups.add(batch.lookupCount);
    }
    if (batch.lookupCount > 1) {
      // One after the other, each lookup would wait for main memory twice.
      loadedSum = shared.cache.loadEntries(batch.hashes, batch.lookupCount);
    }
    cachedReplies.clear();
    for (int index = 0; index < batch.lookupCount; index++) {
      startLookup(requester, catalog, index, arrivalNanos, nowNanos);
    }
    if (cachedReplies.isReadable()) {
      requester.writeFrames(cachedReplies);
    }
    return batch.lookupCount;
  }

  private void startLookup(
      Requester requester, Catalog catalog, int index, long arrivalNanos, long nowNanos) {
    int frameIndex = batch.frameIndexes[index];
    int requestId = Frames.getRequestId(batch.frames, frameIndex);
    CatalogEntry entry = catalog.findEntry(batch.frames, frameIndex);
    if (entry == null) {
      writeError(requester, requestId, ErrorCode.UNKNOWN_VERSION, null);
      return;
    }
    ErrorCode refusal =
        requester.canReadTable(entry.served.table())
            ? entry.findRefusal(nowNanos)
            : ErrorCode.PERMISSION_DENIED;
    if (refusal != null) {
      writeError(requester, requestId, refusal, entry);
      return;
    }
    long hash = batch.hashes[index];
    OpenPartition partition = entry.findPartition(hash);
    if (partition == null) {
      writeError(requester, requestId, ErrorCode.PARTITION_NOT_HELD, entry);
      return;
    }
    int keyOffset = frameIndex + Frames.LOOKUP_KEY_OFFSET;
    int keyLength = batch.keyLengths[index];
    boolean isSuppressed =
        entry.served.suppressionList().containsKey(batch.frames.array(), keyOffset, keyLength);
    Caller caller =
        admission.admitLookup(
            requester,
            batch,
            index,
            entry.served.table(),
            isSuppressed,
            partition,
            arrivalNanos,
            nowNanos);
    if (caller == null) {
      return;
    }
    FieldSelection fields = projector.findSelection(batch.frames, frameIndex, keyLength);
    boolean requestsDetails = Frames.requestsAnswerDetails(batch.frames, frameIndex);
    int valueOffset = cachedReplies.writerIndex() + AnswerHeaders.getHeaderBytes(requestsDetails);
    // Versions share the record cache, so the list comes before it.
    if (isSuppressed) {
      long details = AnswerHeaders.encodeDetails(entry, arrivalNanos, nowNanos, nowNanos);
      AnswerHeaders.writeHeader(
          cachedReplies, requestId, RecordCache.ABSENT, requestsDetails, details);
      return;
    }
    int valueLength =
        shared.cache.findValue(
            partition.getFileId(),
            hash,
            batch.frames.array(),
            keyOffset,
            keyLength,
            cachedReplies.array(),
            valueOffset);
    boolean isCached = valueLength != RecordCache.NOT_CACHED;
    entry.traffic.recordLookup(isCached, batch.frames.array(), keyOffset, keyLength);
    if (isCached) {
      shared.statistics.cacheHits.increment();
      entry.traffic.recordAnswer(/* isFound= */ valueLength != RecordCache.ABSENT);
      admission.recordMemoryHit(caller, arrivalNanos, nowNanos);
      if (fields != null && valueLength > 0) {
        valueLength = fields.projectInPlace(cachedReplies.array(), valueOffset, valueLength);
      }
      long details = AnswerHeaders.encodeDetails(entry, arrivalNanos, nowNanos, nowNanos);
      AnswerHeaders.writeHeader(cachedReplies, requestId, valueLength, requestsDetails, details);
      cachedReplies.writerIndex(valueOffset + Math.max(valueLength, 0));
      return;
    }
    ReadScheduler scheduler = getScheduler(partition.getDisk());
    DiskRead read = scheduler.acquireRead();
    read.lane = Frames.getLookupLane(batch.frames, frameIndex);
    read.timeoutNanos = Frames.getLookupTimeoutNanos(batch.frames, frameIndex);
    read.maxWaitNanos = Frames.getLookupMaxWaitNanos(batch.frames, frameIndex);
    read.requestsDetails = requestsDetails;
    read.fields = fields;
    read.requester = requester;
    read.caller = caller;
    read.requestId = requestId;
    read.entry = entry;
    read.partition = partition;
    read.key = keyLength <= DiskRead.POOLED_KEY_BYTES ? read.pooledKey : new byte[keyLength];
    batch.frames.getBytes(keyOffset, read.key, 0, keyLength);
    read.keyLength = keyLength;
    read.hash = hash;
    read.arrivalNanos = arrivalNanos;
    read.extent = null;
    read.blockRange = partition.getIndex().findRange(hash);
    read.fileOffset = PartitionIndex.getRangeOffset(read.blockRange);
    read.length = PartitionIndex.getRangeLength(read.blockRange);
    Extent extent = shared.extents.findExtent(read);
    if (extent == null ? answerFromMemory(read, nowNanos) : !selectExtent(read, extent)) {
      scheduler.releaseRead(read);
      return;
    }
    slowReads.addRead(read, nowNanos);
    scheduler.admitRead(read, nowNanos);
  }

  /** Returns false if {@code read} needs the disk, for its block or for an out-of-line value. */
  private boolean answerFromMemory(DiskRead read, long nowNanos) {
    ResidentData data = read.partition.findResidentData();
    SearchResult result = data == null ? null : residentSearcher.searchKey(read, data, searcher);
    if (result == null) {
      return false;
    }
    try {
      if (result == SearchResult.OUT_OF_LINE) {
        return !selectExtent(read, searcher.getExtent());
      }
      shared.statistics.residentHits.increment();
      admission.recordMemoryHit(read.caller, read.arrivalNanos, nowNanos);
      read.startNanos = nowNanos;
      writeAnswer(read, result == SearchResult.FOUND, nowNanos);
      return true;
    } finally {
      residentSearcher.eraseBlock();
    }
  }

  @Override
  public boolean processRead(DiskRead read, @Nullable IOException failure, long nowNanos) {
    shared.statistics.diskReads.increment();
    // A batch caller waits by design, and must not make the disk seem slow to the pacers.
    if (read.extent == null && !read.caller.isBatch()) {
      shared.batchPacer.recordInteractiveLatency(nowNanos - read.arrivalNanos, nowNanos);
      shared.statistics.recordReadLatency(nowNanos - read.arrivalNanos);
      read.partition.getDisk().getReadLatencies().recordLatency(nowNanos - read.arrivalNanos);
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
      return selectExtent(read, searcher.getExtent());
    }
    boolean isFound = result == SearchResult.FOUND;
    shared.cache.recordDiskRead(
        read.partition.getFileId(),
        read.hash,
        read.keyLength,
        isFound ? searcher.getValueLength() : 0);
    if (writeAnswer(read, isFound, nowNanos)) {
      read.requester.flushAnswer(read);
    }
    return false;
  }

  @Override
  public void refuseRead(DiskRead read, ErrorCode code) {
    writeError(read.requester, read.requestId, code, read.entry);
    read.requester.scheduleFlush();
  }

  /**
   * Sets up the read of {@code extent}. Returns false if the client must repeat the lookup on
   * another path, where the cached extent saves the block read.
   */
  private boolean selectExtent(DiskRead read, Extent extent) {
    boolean fitsLane = extent.getReadLength() <= read.lane.getMaxReadBytes();
    if (fitsLane && read.requester.acceptsLongValues()) {
      read.selectExtent(extent);
      return true;
    }
    shared.extents.putExtent(read, extent);
    redirectLookup(read, fitsLane ? FrameType.USE_CONNECTION : FrameType.LARGE_VALUE);
    return false;
  }

  private static void redirectLookup(DiskRead read, FrameType type) {
    read.caller.releaseKey();
    read.requester.writeEmptyFrame(type, read.requestId);
    read.requester.scheduleFlush();
  }

  private void failRead(DiskRead read, IOException failure) {
    refuseRead(read, ErrorCode.READ_FAILED);
    if (OpenPartition.isDamage(failure)
        && read.partition.markDamaged(read.fileOffset, read.length)) {
      shared.damageListener.accept(read.partition, failure);
    }
  }

  /** Returns false if it redirected the lookup. */
  @SuppressWarnings(
      "ReferenceEquality") // The value is in read.data itself or in the searcher's buffer.
  private boolean writeAnswer(DiskRead read, boolean isFound, long nowNanos) {
    read.entry.traffic.recordAnswer(isFound);
    if (!isFound) {
      read.entry.traffic.absentMisses.recordEvent();
    }
    Requester requester = read.requester;
    ByteBuffer value = isFound ? searcher.getValueBuffer() : read.data;
    int valueOffset = isFound ? searcher.getValueOffset() : 0;
    int valueLength = isFound ? searcher.getValueLength() : RecordCache.ABSENT;
    shared.cache.putValue(
        read.partition.getFileId(),
        read.hash,
        read.key,
        read.keyLength,
        value,
        valueOffset,
        valueLength);
    if (read.fields != null && isFound && valueLength <= FieldProjector.MAX_VALUE_BYTES) {
      valueLength = projector.projectValue(read.fields, value, valueOffset, valueLength);
      value = projector.getBuffer();
      valueOffset = 0;
    }
    if (valueLength > Datagrams.MAX_VALUE_BYTES && !requester.acceptsLongValues()) {
      redirectLookup(read, FrameType.USE_CONNECTION);
      return false;
    }
    ByteBuf out =
        requester.getBuffer(
            AnswerHeaders.getHeaderBytes(read.requestsDetails) + Math.max(valueLength, 0));
    long details =
        AnswerHeaders.encodeDetails(read.entry, read.arrivalNanos, read.startNanos, nowNanos);
    AnswerHeaders.writeHeader(out, read.requestId, valueLength, read.requestsDetails, details);
    if (isFound
        && !(value == read.data && requester.writeWithoutCopy(read, valueOffset, valueLength))) {
      try {
        out.writeBytes(value.limit(valueOffset + valueLength).position(valueOffset));
      } finally {
        value.clear();
      }
    }
    return true;
  }

  void writeError(
      Requester requester, int requestId, ErrorCode code, @Nullable CatalogEntry entry) {
    shared.statistics.recordError(code);
    boolean namesSuccessor = code == ErrorCode.LEASE_EXPIRED || code == ErrorCode.VERSION_RETIRED;
    long successorVersion = entry != null && namesSuccessor ? entry.served.successorVersion() : 0;
    new ErrorReply(code, shared.relay.getRevision(), successorVersion, "")
        .writeFrame(requester.getBuffer(MAX_ERROR_FRAME_BYTES), requestId);
  }
}
