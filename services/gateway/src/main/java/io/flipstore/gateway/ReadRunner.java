package io.flipstore.gateway;

import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.CallTrace;
import io.flipstore.client.embedding.ProxiedCaller;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.runtime.http.HttpException;
import java.time.Duration;
import java.util.LinkedList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads of one connection within the {@link LookupThrottle} and the memory budget.
 * Confined to the connection's event loop.
 *
 * <p>A read whose values find no room ends at once. If its reply is not the next, it is repeated in
 * its turn. Otherwise the reply gives up all its results and waits until it can reserve what it is
 * expected to need, so that waiting replies never hold the memory that they wait for.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callback handles every outcome.
final class ReadRunner {
  /** The limit on the values of replies that cannot be written yet. */
  private static final long MAX_BUFFERED_VALUE_BYTES = 4 << 20;

  /** The client's objects for one key, and the buffers that frame its value. */
  private static final int LOOKUP_OVERHEAD_BYTES = 320;

  private static final long MEMORY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_MEMORY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record WaitingRead(Reply reply, TableRead read) {}

  private final Backend backend;
  private final LookupThrottle throttle;
  private final ReplyQueue queue;
  private final MemoryAccount memory;

  @SuppressWarnings("JdkObsolete") // An idle connection would retain an ArrayDeque's array.
  private final Queue<WaitingRead> waitingReads = new LinkedList<>();

  private boolean isAwaitingTurn;
  private long bufferedValueBytes;
  private int versionWaitCount;

  ReadRunner(Backend backend, LookupThrottle throttle, ReplyQueue queue) {
    this.backend = backend;
    this.throttle = throttle;
    this.queue = queue;
    memory = queue.memory;
  }

  boolean hasWaitingReads() {
    return !waitingReads.isEmpty();
  }

  /** Starts {@code read} with the whole timeout of its reply. */
  void startRead(Reply reply, TableRead read) {
    reply.startTimeout(backend.timeout());
    submitOrQueue(reply, read, reply.getTimeout(backend.timeout()));
  }

  /**
   * Repeats the reads of the next reply once the budget has room for them. Until then it fails the
   * reply or schedules another call.
   */
  void retryWithinBudget(Reply reply) {
    if (reply.reads.stream().anyMatch(read -> read.isInFlight)) {
      return;
    }
    discardAllResults(reply);
    long lookupBytes = reply.reads.stream().mapToLong(ReadRunner::countLookupBytes).sum();
    long valueBytes = reply.reads.stream().mapToLong(read -> read.expectedValueBytes).sum();
    long neededBytes = lookupBytes + Math.min(valueBytes, backend.budget().getMaxValueBytes());
    if (reply.getRemainingWaitNanos() <= 0) {
      reply.setFailure(MemoryAccount.createOverloadError());
    } else if (memory.tryReserveForResults(neededBytes)) {
      reply.needsMemory = false;
      reply.spareBytes = neededBytes;
      reply.reads.forEach(read -> submitOrQueue(reply, read, reply.getRemainingTime()));
    } else {
      queue.scheduleWriteAfter(MEMORY_POLL_NANOS);
    }
  }

  /** Fails the next reply if it has waited too long for a turn, and otherwise schedules a check. */
  void expireWait(Reply reply) {
    long remainingNanos = reply.getRemainingWaitNanos();
    if (remainingNanos > 0) {
      queue.scheduleWriteAfter(remainingNanos);
    } else {
      reply.setFailure(createTurnError());
    }
  }

  /** Forgets the reads of failed replies that wait for a turn. */
  void removeFailedReads() {
    waitingReads.removeIf(waiting -> waiting.reply().hasFailed());
  }

  void discardResults(Reply reply, TableRead read) {
    memory.releaseBytes(takeReservation(reply, read));
  }

  void discardAllResults(Reply reply) {
    memory.releaseBytes(takeReservations(reply));
  }

  /** Drops the results of {@code reply}, and returns their bytes, which the caller must release. */
  long takeReservations(Reply reply) {
    long byteCount = reply.spareBytes;
    reply.spareBytes = 0;
    for (TableRead read : reply.reads) {
      byteCount += takeReservation(reply, read);
    }
    return byteCount;
  }

  private long takeReservation(Reply reply, TableRead read) {
    long byteCount = read.reservedBytes;
    bufferedValueBytes -= read.valueBytes;
    reply.valueBytes -= read.valueBytes;
    reply.resultBytes -= byteCount;
    read.valueBytes = 0;
    read.reservedBytes = 0;
    read.results = List.of();
    return byteCount;
  }

  private void submitOrQueue(Reply reply, TableRead read, Duration timeout) {
    read.isInFlight = true;
    if (throttle.selectThrottle(reply.caller).admitsConnection(queue.getKeyCount())) {
      submitRead(reply, read, timeout);
      return;
    }
    read.isAwaitingTurn = true;
    waitingReads.add(new WaitingRead(reply, read));
    awaitTurn();
    queue.scheduleWrite();
  }

  private void awaitTurn() {
    if (!isAwaitingTurn && !waitingReads.isEmpty()) {
      isAwaitingTurn = true;
      throttle
          .selectThrottle(waitingReads.element().reply().caller)
          .awaitTurn(this::submitWaitingReads);
    }
  }

  private void submitWaitingReads() {
    for (int keyCount = 0; keyCount < LookupThrottle.KEYS_PER_TURN && !waitingReads.isEmpty(); ) {
      WaitingRead next = waitingReads.remove();
      Reply reply = next.reply();
      next.read().isAwaitingTurn = false;
      if (reply.getRemainingWaitNanos() <= 0) {
        reply.setFailure(createTurnError());
      }
      if (!reply.hasFailed()) {
        keyCount += next.read().keys.size();
        submitRead(reply, next.read(), reply.getRemainingTime());
      }
    }
    isAwaitingTurn = false;
    awaitTurn();
    queue.scheduleWrite();
  }

  private void submitRead(Reply reply, TableRead read, Duration timeout) {
    if (!tryReserveBytes(reply, read, countLookupBytes(read))) {
      read.isInFlight = false;
      recordRefusal(reply);
      queue.scheduleWrite();
      return;
    }
    Call call = new Call(reply, read);
    CompletableFuture<List<LookupResult>> future;
    try {
      future =
          !read.chainedTables.isEmpty()
              ? ChainLookup.startChain(backend.client(), read, timeout, call)
              : backend.client().getAllAsync(read.table, read.keys, read.minVersion, timeout, call);
    } catch (IllegalArgumentException e) {
      reply.setFailure(e);
      queue.scheduleWrite();
      return;
    }
    reply.taskCount++;
    throttle.selectThrottle(reply.caller).acquireKeys(read.keys.size());
    future.whenComplete(call::finishCall);
  }

  private boolean tryReserveBytes(Reply reply, TableRead read, long byteCount) {
    long missingBytes = byteCount - reply.spareBytes;
    if (missingBytes > 0) {
      if (reply.resultBytes + byteCount <= MemoryAccount.GUARANTEED_BYTES && queue.isNext(reply)) {
        memory.chargeBytes(missingBytes);
      } else if (!memory.tryReserveForResults(missingBytes)) {
        return false;
      }
    }
    reply.spareBytes = Math.max(0, -missingBytes);
    reply.resultBytes += byteCount;
    read.reservedBytes += byteCount;
    return true;
  }

  private void recordRefusal(Reply reply) {
    if (queue.isNext(reply)) {
      reply.needsMemory = true;
      reply.limitWait(MAX_MEMORY_WAIT_NANOS);
    }
  }

  private static long countLookupBytes(TableRead read) {
    return read.keyBytes
        + (read.keys.size() + read.chainedTables.size() + 1L) * LOOKUP_OVERHEAD_BYTES;
  }

  private static HttpException createTurnError() {
    return new HttpException(
        503, "overloaded", "The request's timeout was spent waiting behind other batches");
  }

  /** One read while it is in the client. */
  private final class Call implements ChainLookup.Observer {
    private final Reply reply;
    private final TableRead read;
    private @Nullable FieldSelection fields;
    private int throttledKeyCount;
    private int answerCount;
    private boolean isRefused;
    private boolean isAwaitingVersion;

    Call(Reply reply, TableRead read) {
      this.reply = reply;
      this.read = read;
      fields = read.fields;
      throttledKeyCount = read.keys.size();
    }

    @Override
    public @Nullable FieldSelection getFields() {
      return fields;
    }

    @Override
    public void setFields(@Nullable FieldSelection fields) {
      this.fields = fields;
    }

    @Override
    public boolean tryKeepAnswer(int valueBytes) {
      long maxValueBytes = backend.budget().getMaxValueBytes();
      if (reply.valueBytes + valueBytes > maxValueBytes) {
        reply.setFailure(
            new HttpException(
                413,
                "batch_too_large",
                "The values of the request exceed " + maxValueBytes + " bytes"));
      }
      if (reply.hasFailed()) {
        return false;
      }
      if ((bufferedValueBytes + valueBytes > MAX_BUFFERED_VALUE_BYTES && !queue.isNext(reply))
          || !tryReserveBytes(reply, read, valueBytes)) {
        recordDroppedValue(valueBytes);
        return false;
      }
      answerCount++;
      read.valueBytes += valueBytes;
      reply.valueBytes += valueBytes;
      bufferedValueBytes += valueBytes;
      releaseKeys(1);
      return true;
    }

    @Override
    public void recordDroppedValue(int valueBytes) {
      isRefused = true;
      read.expectedValueBytes =
          (read.valueBytes + valueBytes)
              * (read.keys.size() + read.chainedTables.size())
              / (answerCount + 1);
      recordRefusal(reply);
    }

    @Override
    public void recordRestart() {
      // The reservation stays with the reply, for the values of the other version.
      reply.spareBytes += read.valueBytes;
      reply.resultBytes -= read.valueBytes;
      reply.valueBytes -= read.valueBytes;
      bufferedValueBytes -= read.valueBytes;
      read.reservedBytes -= read.valueBytes;
      read.valueBytes = 0;
      answerCount = 0;
    }

    @Override
    public void recordRoutingWait() {
      setAwaitingVersion(true);
      releaseKeys(throttledKeyCount);
    }

    @Override
    public boolean isAbandoned() {
      return reply.hasFailed();
    }

    @Override
    public ProxiedCaller getCaller() {
      return reply.caller;
    }

    @Override
    public boolean needsTrace() {
      return reply.needsTrace;
    }

    @Override
    public void recordTrace(CallTrace trace) {
      reply.trace = trace;
    }

    void finishCall(List<LookupResult> results, @Nullable Throwable failure) {
      read.isInFlight = false;
      setAwaitingVersion(false);
      if (failure == null) {
        read.results = results;
        read.expectedValueBytes = read.valueBytes;
      } else {
        discardResults(reply, read);
        if (!isRefused) {
          reply.setFailure(failure);
        }
      }
      queue.finishTask(reply);
      releaseKeys(throttledKeyCount);
    }

    private void setAwaitingVersion(boolean isAwaiting) {
      if (isAwaiting != isAwaitingVersion) {
        isAwaitingVersion = isAwaiting;
        read.isAwaitingVersion = isAwaiting;
        versionWaitCount += isAwaiting ? 1 : -1;
        memory.versionWait.setWaiting(versionWaitCount > 0);
      }
    }

    private void releaseKeys(int maxKeyCount) {
      int keyCount = Math.min(maxKeyCount, throttledKeyCount);
      throttledKeyCount -= keyCount;
      throttle.selectThrottle(reply.caller).releaseKeys(keyCount);
    }
  }
}
