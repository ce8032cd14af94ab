package io.flipstore.load.generator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One request: checks its answers, and records its latency from the intended send time. */
final class CheckedRequest implements LoadTarget.ResponseListener {
  /** Runs after a request has been recorded. */
  interface Continuation {
    /** If {@code canSendInline} is false, sending from this call could recurse without bound. */
    void onCompletion(boolean canSendInline);
  }

  /** Bounds memory when a target accepts requests faster than it completes them. */
  private static final int MAX_PENDING_KEYS_PER_ZONE = 200_000;

  private final LoadClient client;
  private final TableChecker checker;
  private final long[] keyIndexes;
  private final long intendedNanos;
  private final Continuation continuation;
  private final long highestVersionAtSend;

  // Needs no synchronization: a thread only compares it with its own id.
  private long sendingThreadId;
  private long firstVersion;
  private int absentCount;

  CheckedRequest(
      LoadClient client,
      TableChecker checker,
      long[] keyIndexes,
      long intendedNanos,
      Continuation continuation) {
    this.client = client;
    this.checker = checker;
    this.keyIndexes = keyIndexes;
    this.intendedNanos = intendedNanos;
    this.continuation = continuation;
    highestVersionAtSend = checker.getOrderChecker(client.index()).getHighestVersion();
  }

  void sendToTarget() {
    client.recorder().recordSend(System.nanoTime() - intendedNanos);
    if (client.recorder().getPendingCount() * keyIndexes.length > MAX_PENDING_KEYS_PER_ZONE) {
      onFailure("LoadGeneratorOverflow");
      return;
    }
    byte[][] keys = new byte[keyIndexes.length][];
    for (int position = 0; position < keys.length; position++) {
      keys[position] = checker.getTable().getKey(keyIndexes[position]);
    }
    sendingThreadId = Thread.currentThread().threadId();
    try {
      client.target().sendRequest(checker.getTable().getName(), Arrays.asList(keys), this);
    } catch (RuntimeException e) {
      onFailure(e.getClass().getSimpleName());
    }
    sendingThreadId = 0;
  }

  @Override
  public void onAnswer(int position, long version, byte @Nullable [] value) {
    if (position == 0) {
      firstVersion = version;
      checkVersionOrder(version);
    }
    if (value == null) {
      absentCount++;
    }
    long sendMillis = LoadClock.toEpochMillis(intendedNanos);
    long keyIndex = keyIndexes[position];
    if (!checker.getVersion(version).acceptAnswer(client.index(), sendMillis, keyIndex, value)) {
      reportWrongAnswer(
          version, (value == null ? "false absent" : "wrong value") + " for key index " + keyIndex);
    } else if (version != firstVersion) {
      reportWrongAnswer(version, "batch also has answers from version " + firstVersion);
    }
  }

  @Override
  public void onSuccess() {
    client
        .recorder()
        .recordSuccess(System.nanoTime() - intendedNanos, keyIndexes.length, absentCount);
    continuation.onCompletion(!isRunBySender());
  }

  @Override
  public void onFailure(String errorType) {
    client.recorder().recordFailures(errorType, 1, intendedNanos);
    continuation.onCompletion(false);
  }

  private boolean isRunBySender() {
    return sendingThreadId == Thread.currentThread().threadId();
  }

  private void checkVersionOrder(long version) {
    VersionOrderChecker order = checker.getOrderChecker(client.index());
    if (!order.acceptVersion(version, highestVersionAtSend, isRunBySender())) {
      client.recorder().recordRegression();
      checker.reportViolation(
          client.index(), version, "P2: regression from version " + order.getHighestVersion());
    }
  }

  private void reportWrongAnswer(long version, String problem) {
    client.recorder().recordWrongAnswer();
    checker.reportViolation(client.index(), version, "P1: " + problem);
  }
}
