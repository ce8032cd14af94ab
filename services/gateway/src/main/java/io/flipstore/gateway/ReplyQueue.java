package io.flipstore.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flipstore.runtime.http.HttpException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the lookups of one connection concurrently and writes their replies in request order.
 * Confined to the connection's event loop, on which the client also completes its lookups.
 *
 * <p>A reply may wait in the queue while a newer version is delivered ahead of it, so its version
 * is checked against the floor when it is written: a lower one is looked up again, and a higher one
 * waits until it is on disk.
 *
 * <p>A reply keeps its part of the memory budget until the socket has taken it, or until it has
 * failed and its last task has ended.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks and exceptionCaught handle every failure.
final class ReplyQueue extends ChannelInboundHandlerAdapter {
  static final int MAX_QUEUED_ITEMS = 2048;

  /** The objects of one reply, or the stack trace of one error. */
  static final int REPLY_OVERHEAD_BYTES = 1024;

  final MemoryAccount memory;
  final PartialRequest partialRequest;
  final InputGate input;
  final ReplyOutput output;
  private final Backend backend;
  private final ReadRunner reads;
  private final Channel channel;

  @SuppressWarnings("JdkObsolete") // An idle connection would retain an ArrayDeque's array.
  private final Queue<Reply> replies = new LinkedList<>();

  private final Runnable writeTask = this::writeReadyReplies;
  private int queuedKeyCount;
  private long queuedRequestBytes;
  private boolean isWriteScheduled;
  private @Nullable ScheduledFuture<?> delayedWrite;
  private boolean isClosing;
  private boolean hasEndedOutput;

  /** The reply to every further request, or null. */
  private @Nullable HttpException refusal;

  private @Nullable CompletableFuture<?> lastFloorWrite;
  private long floorWaitStartNanos;

  ReplyQueue(Backend backend, Channel channel, LookupThrottle throttle) {
    this.backend = backend;
    this.channel = channel;
    memory =
        new MemoryAccount(backend.budget(), channel, this::scheduleWrite, this::evictStalledData);
    partialRequest = new PartialRequest(memory);
    input = new InputGate(this, channel);
    output = new ReplyOutput(channel, memory, this::scheduleWrite);
    reads = new ReadRunner(backend, throttle, this);
  }

  /** Queues {@code reply}, and takes over its {@link Reply#reservedBytes}. */
  void addReply(Reply reply) {
    if (isClosing) {
      memory.releaseBytes(reply.reservedBytes);
      return;
    }
    FloorStore floors = backend.floors();
    String clusterConflict = floors == null ? null : floors.findClusterConflict();
    if (refusal != null) {
      reply.setFailure(refusal);
    } else if (clusterConflict != null && !reply.reads.isEmpty()) {
      reply.setFailure(new HttpException(503, "not_ready", clusterConflict));
    }
    int overheadBytes = (reply.hasFailed() ? 2 : 1) * REPLY_OVERHEAD_BYTES;
    memory.chargeBytes(overheadBytes);
    reply.reservedBytes += overheadBytes;
    replies.add(reply);
    queuedKeyCount += reply.getKeyCount();
    queuedRequestBytes += reply.requestBytes;
    for (TableRead read : reply.reads) {
      if (!reply.hasFailed()) {
        reads.startRead(reply, read);
      }
    }
    if (reply.reads.isEmpty() || reply.hasFailed()) {
      scheduleWrite();
    }
  }

  int getReplyCount() {
    return replies.size();
  }

  int getKeyCount() {
    return queuedKeyCount;
  }

  /** Returns whether no further request should be parsed for now. */
  boolean isFull() {
    return reads.hasWaitingReads()
        || replies.size() + queuedKeyCount >= MAX_QUEUED_ITEMS
        || queuedRequestBytes >= Gateway.MAX_REQUEST_BYTES;
  }

  /** Returns whether the socket has taken the reply to every request. */
  boolean isIdle() {
    return replies.isEmpty() && output.isIdle();
  }

  /** Returns whether {@code reply} is written as soon as it has its results. */
  boolean isNext(Reply reply) {
    return reply == replies.peek() && channel.isWritable() && !output.isStreaming();
  }

  boolean isClosing() {
    return isClosing;
  }

  boolean isRefusingRequests() {
    return refusal != null;
  }

  /** Ignores further requests, and closes the connection after the replies that are queued. */
  void closeAfterReplies() {
    isClosing = true;
    scheduleWrite();
  }

  /** Answers all queued and further requests with {@code error}. */
  void refuseRequests(HttpException error) {
    refusal = error;
    replies.forEach(reply -> reply.setFailure(error));
    scheduleWrite();
  }

  /** Records the end of a lookup or of background work that {@link Reply#taskCount} includes. */
  void finishTask(Reply reply) {
    if (--reply.taskCount == 0 && reply.isRemoved) {
      memory.releaseBytes(takeReservations(reply));
    }
    scheduleWrite();
  }

  void scheduleWrite() {
    if (!isWriteScheduled && channel.isActive()) {
      isWriteScheduled = true;
      if (output.isStreaming()) {
        // Unlike execute, schedule lets the loop read its sockets between two chunks.
        channel.eventLoop().schedule(writeTask, 0, NANOSECONDS);
      } else {
        channel.eventLoop().execute(writeTask);
      }
    }
  }

  void scheduleWriteAfter(long delayNanos) {
    cancelDelayedWrite();
    delayedWrite = channel.eventLoop().schedule(this::scheduleWrite, delayNanos, NANOSECONDS);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    scheduleWrite();
    context.fireChannelWritabilityChanged();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    isClosing = true;
    if (!replies.isEmpty()) {
      refuseRequests(new HttpException(503, "unavailable", "The connection is closed"));
    }
    for (Reply reply; (reply = replies.poll()) != null; ) {
      retireReply(reply);
    }
    reads.removeFailedReads();
    cancelDelayedWrite();
    output.discardOutput();
    partialRequest.releaseAll();
  }

  private void cancelDelayedWrite() {
    if (delayedWrite != null) {
      delayedWrite.cancel(false);
      delayedWrite = null;
    }
  }

  /** Frees the memory that waits for the caller. Only output that was begun needs a close. */
  private void evictStalledData() {
    if (memory.versionWait.isStalled()) {
      HttpException error = MemoryAccount.createOverloadError();
      replies.stream()
          .filter(reply -> reply.reads.stream().anyMatch(read -> read.isAwaitingVersion))
          .forEach(reply -> reply.setFailure(error));
      memory.versionWait.recordProgress();
      scheduleWrite();
    }
    boolean isInputStalled = memory.inputWait.isStalled();
    if (isInputStalled) {
      channel.pipeline().fireUserEventTriggered(PartialRequest.EVICTION_EVENT);
      memory.inputWait.recordProgress();
    }
    if (memory.outputWait.isStalled()
        || (isInputStalled
            && partialRequest.getUndecodedBytes() > MemoryAccount.GUARANTEED_BYTES)) {
      channel.close();
    }
  }

  private void writeReadyReplies() {
    isWriteScheduled = false;
    if (!channel.isActive()) {
      return;
    }
    try {
      if (output.isStreaming() && channel.isWritable()) {
        output.writeNextChunk();
      }
      while (!replies.isEmpty() && isNext(replies.element()) && prepareReply(replies.element())) {
        writeReply(replies.remove());
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // A missing or partial reply would pair all later replies with the wrong requests.
      channel.pipeline().fireExceptionCaught(e);
      channel.close();
      return;
    }
    output.flushReplies();
    if (output.isStreaming() && channel.isWritable()) {
      scheduleWrite();
    }
    input.resumeInput();
    if (isClosing && isIdle() && !hasEndedOutput) {
      hasEndedOutput = true;
      input.closeGracefully();
    }
  }

  private void writeReply(Reply reply) {
    queuedKeyCount -= reply.getKeyCount();
    queuedRequestBytes -= reply.requestBytes;
    cancelDelayedWrite();
    if (reply.hasFailed()) {
      reads.removeFailedReads();
    }
    try {
      reply.write();
    } finally {
      retireReply(reply);
    }
  }

  private void retireReply(Reply reply) {
    reply.isRemoved = true;
    output.releaseWhenSent(reply.taskCount == 0 ? takeReservations(reply) : 0);
  }

  private long takeReservations(Reply reply) {
    return reply.reservedBytes + reads.takeReservations(reply);
  }

  /** Returns whether {@code reply} can be written now; if not, starts what it still needs. */
  private boolean prepareReply(Reply reply) {
    if (reply.hasFailed() || reply.isSuspended) {
      return reply.hasFailed();
    }
    if (reply.prerequisite != null) {
      suspendUntil(reply.prerequisite.get(), reply);
      reply.prerequisite = null;
      return false;
    }
    if (reply.needsMemory) {
      reads.retryWithinBudget(reply);
      return reply.hasFailed();
    }
    FloorStore floors = backend.floors();
    for (TableRead read : reply.reads) {
      if (read.results.isEmpty()) {
        if (!read.isInFlight) {
          reads.startRead(reply, read);
        } else if (read.isAwaitingTurn) {
          reads.expireWait(reply);
        }
        return reply.hasFailed();
      }
      if (read.getVersion() > read.maxVersion) {
        reply.setFailure(
            new HttpException(
                410,
                "version_gone",
                "Version %d of table '%s' has been replaced; repeat the lookups from the first"
                    .formatted(read.maxVersion, read.table)));
        return true;
      }
      if (floors != null) {
        String dataset = backend.client().getDataset(read.table);
        long datasetFloor = floors.getFloor(dataset);
        // A table keeps the floor that it had before it joined its dataset.
        long floor = Math.max(datasetFloor, floors.getFloor(read.table));
        if (read.getVersion() < floor) {
          restartReadsBelow(read.table, floor);
          return false;
        }
        if (read.getVersion() > datasetFloor && !floors.tryRaiseFloor(dataset, read.getVersion())) {
          awaitFloorWrite(floors.saveFloors(Map.of(dataset, read.getVersion())), reply);
          return false;
        }
      }
    }
    if (reply.reads.size() > 1 && restartMismatchedReads(reply)) {
      return false;
    }
    CompletableFuture<?> encoding = reply.startEncodingIfLarge();
    if (encoding != null) {
      // The floor may rise meanwhile, so the checks above run again afterwards.
      suspendUntil(encoding, reply);
    }
    return encoding == null;
  }

  /**
   * Repeats the reads that are older than another of the same dataset, and returns whether any was.
   */
  private boolean restartMismatchedReads(Reply reply) {
    boolean hasMismatch = false;
    for (List<TableRead> datasetReads :
        reply.reads.stream()
            .collect(Collectors.groupingBy(read -> backend.client().getDataset(read.table)))
            .values()) {
      long newestVersion =
          datasetReads.stream().mapToLong(TableRead::getVersion).max().orElseThrow();
      for (TableRead read : datasetReads) {
        if (read.getVersion() < newestVersion) {
          hasMismatch = true;
          read.minVersion = newestVersion;
          reads.discardResults(reply, read);
          reads.startRead(reply, read);
        }
      }
    }
    return hasMismatch;
  }

  private void restartReadsBelow(String table, long floor) {
    for (Reply reply : replies) {
      for (TableRead read : reply.reads) {
        if (!reply.hasFailed()
            && !read.results.isEmpty()
            && read.table.equals(table)
            && read.getVersion() < floor) {
          reads.discardResults(reply, read);
          reads.startRead(reply, read);
        }
      }
    }
  }

  /** The replies of a pipeline share one timeout for the same write. */
  @SuppressWarnings("ReferenceEquality") // The store returns one future for each write.
  private void awaitFloorWrite(CompletableFuture<?> write, Reply reply) {
    long nowNanos = System.nanoTime();
    if (write != lastFloorWrite) {
      lastFloorWrite = write;
      floorWaitStartNanos = nowNanos;
    }
    long remainingNanos =
        reply.getTimeout(backend.timeout()).toNanos() - (nowNanos - floorWaitStartNanos);
    suspendUntil(FloorStore.limitWrite(write, remainingNanos), reply);
  }

  private void suspendUntil(CompletableFuture<?> task, Reply reply) {
    reply.isSuspended = true;
    reply.taskCount++;
    task.whenCompleteAsync(
        (_, failure) -> {
          reply.isSuspended = false;
          if (failure != null) {
            reply.setFailure(failure);
          }
          finishTask(reply);
        },
        channel.eventLoop());
  }
}
