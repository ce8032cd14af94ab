package io.flipstore.coordinator.bucket;

import io.flipstore.coordinator.bucket.SnapshotStore.CommitId;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.RepeatedErrorLog;
import java.io.IOException;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bucket's copy of one part of the committed state current, with one write at a time, on
 * a thread of its own. Thread-safe.
 */
final class SnapshotWriter<T> {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  @FunctionalInterface
  interface WriteAction<T> {
    void writeValue(CommitId commit, T value) throws IOException;
  }

  private final WriteAction<T> action;
  private final BucketFunction<CommitId, Boolean> presenceCheck;
  private final UnaryOperator<T> requestIdRemover;
  private final RepeatedErrorLog errorLog;

  /** Null while unknown: a write that has failed may still arrive. */
  private @Nullable T recordedValue;

  /** The commit in the key of the snapshot that has {@link #recordedValue}. */
  private @Nullable CommitId writtenCommit;

  private long recordedZxid;
  private boolean isWriting;
  private @Nullable String failure;
  private long failureNanos;

  /**
   * Values that are equal after {@code requestIdRemover} need only one write. The id of a command
   * without an effect matters only after a later change, whose snapshot has it.
   */
  SnapshotWriter(
      WriteAction<T> action,
      BucketFunction<CommitId, Boolean> presenceCheck,
      UnaryOperator<T> requestIdRemover,
      RepeatedErrorLog errorLog) {
    this.requestIdRemover = requestIdRemover;
    this.action = action;
    this.presenceCheck = presenceCheck;
    this.errorLog = errorLog;
  }

  /** Starts a write of {@code value}, unless the bucket has it or a write runs or just failed. */
  synchronized void offerValue(CommitId commit, T value) {
    if (isWriting
        || commit.zxid() <= recordedZxid
        || (failure != null && System.nanoTime() - failureNanos < RETRY_DELAY.toNanos())) {
      return;
    }
    if (requestIdRemover.apply(value).equals(recordedValue)) {
      recordedZxid = commit.zxid();
      return;
    }
    isWriting = true;
    recordedValue = null;
    writtenCommit = null;
    failure = null;
    Thread.ofVirtual().name("snapshot-write").start(() -> writeValue(commit, value));
  }

  /** Returns whether the bucket has the value of transaction {@code zxid}, or a later one. */
  synchronized boolean isRecorded(long zxid) {
    return recordedZxid >= zxid;
  }

  /** Returns the error of the last write, unless another has started. */
  synchronized @Nullable String findFailure() {
    return failure;
  }

  /** Lets the next {@link #offerValue} retry without a delay. */
  synchronized void clearFailure() {
    failure = null;
  }

  /** Makes the next {@link #offerValue} write if the bucket has lost the last snapshot. Blocks. */
  void verifySnapshot() {
    CommitId commit = findWrittenCommit();
    try {
      if (commit != null && !presenceCheck.apply(commit)) {
        forgetSnapshot(commit);
      }
    } catch (IOException | RuntimeException e) {
      errorLog.warn("Cannot check that the bucket still has a snapshot: " + Errors.describe(e));
    }
  }

  private synchronized @Nullable CommitId findWrittenCommit() {
    return writtenCommit;
  }

  private synchronized void forgetSnapshot(CommitId commit) {
    if (commit.equals(writtenCommit)) {
      errorLog.warn("The bucket has lost a snapshot, which will be written again");
      writtenCommit = null;
      recordedValue = null;
      recordedZxid = 0;
    }
  }

  private void writeValue(CommitId commit, T value) {
    String error = "the write was aborted";
    try {
      action.writeValue(commit, value);
      error = null;
    } catch (IOException | RuntimeException e) {
      error = Errors.describe(e);
      errorLog.warn(
          "The bucket lacks a change of the state, and the write will be retried: " + error);
    } finally {
      finishWrite(commit, value, error);
    }
  }

  private synchronized void finishWrite(CommitId commit, T value, @Nullable String error) {
    isWriting = false;
    failure = error;
    failureNanos = System.nanoTime();
    if (error == null) {
      recordedValue = requestIdRemover.apply(value);
      writtenCommit = commit;
      recordedZxid = commit.zxid();
    }
  }
}
