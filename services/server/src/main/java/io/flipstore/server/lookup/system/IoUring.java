package io.flipstore.server.lookup.system;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * A Linux io_uring instance for file reads. Confined to the thread that opened it. Offsets and
 * constants are those of {@code linux/io_uring.h}.
 *
 * <pre>
 *  0        4    8        16        24       32          64    0           8        16
 * +--------+----+--------+---------+--------+-----------+     +-----------+--------+
 * | opcode | fd | offset | address | length | user data |     | user data | result |
 * +--------+----+--------+---------+--------+-----------+     +-----------+--------+
 *                 submission entry                              completion entry
 * </pre>
 */
public final class IoUring implements AutoCloseable {

  private static final int EINTR = 4;
  private static final int EAGAIN = 11;
  private static final int ENOMEM = 12;
  private static final int EBUSY = 16;
  private static final int EINVAL = 22;

  private static final int SYS_SETUP = 425;
  private static final int SYS_ENTER = 426;

  /** Not DEFER_TASKRUN: with it, only a wait in io_uring_enter is sure to see a completion. */
  private static final int SETUP_COOP_TASKRUN = 1 << 8;

  private static final int ENTER_GETEVENTS = 1;

  private static final byte OP_READ = 22;
  private static final long SUBMISSIONS_MAP_OFFSET = 0x1000_0000L;

  /** Added in Linux 5.7, after OP_READ, the single mapping and lossless completions. */
  private static final int FEATURE_FAST_POLL = 1 << 5;

  // struct io_uring_params. From byte 40 on, each field holds an offset into the mapped rings.
  private static final int PARAMETERS_BYTES = 120;
  private static final int FLAGS_FIELD = 8;
  private static final int FEATURES_FIELD = 20;
  private static final int SUBMISSION_TAIL_FIELD = 44;
  private static final int SUBMISSION_ARRAY_FIELD = 64;
  private static final int COMPLETION_HEAD_FIELD = 80;
  private static final int COMPLETION_TAIL_FIELD = 84;
  private static final int COMPLETIONS_FIELD = 100;

  /** Submitted without waiting for the end of the cycle, so that the disk works meanwhile. */
  private static final int MAX_BATCH_COUNT = 16;

  private static final int SUBMISSION_COUNT = 256;
  private static final int COMPLETION_COUNT = 2 * SUBMISSION_COUNT;
  private static final long SUBMISSION_BYTES = 64;
  private static final long COMPLETION_BYTES = 16;
  private static final VarHandle RING_INDEX = JAVA_INT.varHandle();

  /** Receives a read's {@code userData}, and its byte count or a negated errno. */
  public interface CompletionHandler {
    void handleCompletion(long userData, int result);
  }

  private final int descriptor;
  private final MemorySegment rings;
  private final MemorySegment submissions;
  private final long submissionTailOffset;
  private final long completionHeadOffset;
  private final long completionTailOffset;
  private final long completionsOffset;

  private final MemorySegment callState = Libc.allocateCallState(Arena.ofAuto());

  private int submissionTail;
  private int completionHead;
  private int queuedCount;

  private IoUring(int descriptor, MemorySegment parameters) throws IOException {
    this.descriptor = descriptor;
    int features = parameters.get(JAVA_INT, FEATURES_FIELD);
    if ((features & FEATURE_FAST_POLL) == 0) {
      throw new IOException("Linux 5.7 or later is required");
    }

    submissionTailOffset = parameters.get(JAVA_INT, SUBMISSION_TAIL_FIELD);
    completionHeadOffset = parameters.get(JAVA_INT, COMPLETION_HEAD_FIELD);
    completionTailOffset = parameters.get(JAVA_INT, COMPLETION_TAIL_FIELD);
    completionsOffset = parameters.get(JAVA_INT, COMPLETIONS_FIELD);
    long arrayOffset = parameters.get(JAVA_INT, SUBMISSION_ARRAY_FIELD);
    rings = Libc.mapShared(descriptor, 0, arrayOffset + (long) SUBMISSION_COUNT * Integer.BYTES);
    try {
      submissions =
          Libc.mapShared(descriptor, SUBMISSIONS_MAP_OFFSET, SUBMISSION_COUNT * SUBMISSION_BYTES);
    } catch (IOException e) {
      Libc.unmapMemory(rings);
      throw e;
    }
    for (int index = 0; index < SUBMISSION_COUNT; index++) {
      rings.set(JAVA_INT, arrayOffset + (long) index * Integer.BYTES, index);
    }
  }

  /** Opens a ring. It fails if the kernel lacks or forbids io_uring, or has no memory for it. */
  public static IoUring open() throws IOException {
    if (!Libc.IS_AVAILABLE || !Epoll.isAvailable()) {
      throw new IOException("Linux on x86-64 or Arm64 and the native epoll transport are required");
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment parameters = arena.allocate(PARAMETERS_BYTES, Long.BYTES);
      parameters.set(JAVA_INT, FLAGS_FIELD, SETUP_COOP_TASKRUN);
      int result = Libc.callSystem(SYS_SETUP, SUBMISSION_COUNT, parameters.address());
      if (result == -EINVAL) {
        // The flag needs Linux 5.19.
        result = Libc.callSystem(SYS_SETUP, SUBMISSION_COUNT, parameters.fill((byte) 0).address());
      }
      if (result < 0) {
        throw new IOException(
            "io_uring_setup failed with errno "
                + -result
                + (result == -ENOMEM ? "; raise the limit on locked memory" : ""));
      }
      try {
        return new IoUring(result, parameters);
      } catch (IOException e) {
        Libc.closeDescriptor(result);
        throw e;
      }
    }
  }

  /** Returns a descriptor that is readable while a completion is ready. */
  public int getDescriptor() {
    return descriptor;
  }

  /** Returns the count of reads that are queued, running, or finished and not yet handled. */
  public int getPendingCount() {
    return submissionTail - completionHead;
  }

  /**
   * Returns the count of finished reads that {@link #handleCompletions} gets without a system call.
   */
  public int getCompletionCount() {
    return (int) RING_INDEX.getAcquire(rings, completionTailOffset) - completionHead;
  }

  public int getQueuedCount() {
    return queuedCount;
  }

  /** Queues a read for {@link #submitReads}. Returns false if the kernel accepts no more now. */
  public boolean queueRead(int file, long fileOffset, long address, int length, long userData) {
    if (queuedCount >= MAX_BATCH_COUNT) {
      submitReads();
      if (queuedCount == SUBMISSION_COUNT) {
        return false;
      }
    }
    long entry = (submissionTail++ & (SUBMISSION_COUNT - 1)) * SUBMISSION_BYTES;
    submissions.set(JAVA_BYTE, entry, OP_READ);
    submissions.set(JAVA_INT, entry + 4, file);
    submissions.set(JAVA_LONG, entry + 8, fileOffset);
    submissions.set(JAVA_LONG, entry + 16, address);
    submissions.set(JAVA_INT, entry + 24, length);
    submissions.set(JAVA_LONG, entry + 32, userData);
    queuedCount++;
    return true;
  }

  /**
   * Starts the queued reads and collects the finished ones, in one system call. It does not wait.
   */
  public void submitReads() {
    submitReads(/* minCompletionCount= */ 0);
  }

  /** Starts the queued reads, and returns once {@code handler} has received every pending one. */
  public void completeReads(CompletionHandler handler) {
    while (getPendingCount() > 0) {
      submitReads(getPendingCount());
      handleCompletions(handler);
    }
  }

  private void submitReads(int minCompletionCount) {
    RING_INDEX.setRelease(rings, submissionTailOffset, submissionTail);
    long result =
        Libc.callSystem(
            callState,
            SYS_ENTER,
            descriptor,
            queuedCount,
            minCompletionCount,
            ENTER_GETEVENTS,
            0,
            0);
    if (result >= 0) {
      queuedCount -= (int) result;
    } else if (result != -EINTR && result != -EAGAIN && result != -EBUSY && result != -ENOMEM) {
      throw new IllegalStateException("io_uring_enter failed with errno " + -result);
    }
  }

  /** Passes the collected completions to {@code handler}, and returns their count. */
  public int handleCompletions(CompletionHandler handler) {
    int count = getCompletionCount();
    for (int i = 0; i < count; i++) {
      long entry =
          completionsOffset + (completionHead++ & (COMPLETION_COUNT - 1)) * COMPLETION_BYTES;
      long userData = rings.get(JAVA_LONG, entry);
      int result = rings.get(JAVA_INT, entry + 8);
      RING_INDEX.setRelease(rings, completionHeadOffset, completionHead);
      handler.handleCompletion(userData, result);
    }
    return count;
  }

  @Override
  public void close() {
    Libc.unmapMemory(submissions);
    Libc.unmapMemory(rings);
    Libc.closeDescriptor(descriptor);
  }
}
