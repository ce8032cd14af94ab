package io.flipstore.adminapi;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.wire.AnswerDetails;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Polls the coordinators until a publish or a swap is decided. Not thread-safe.
 *
 * <p>One timeout covers all calls of an instance. A call that reaches it returns its last,
 * undecided result. After the first answer, an outage of the coordinators only delays a call.
 */
public final class SwapWaiter {
  private static final long MIN_POLL_MILLIS = 25;
  private static final long MAX_POLL_MILLIS = 500;

  private final CoordinatorClient client;
  private final Duration timeout;
  private final Consumer<String> onWaitReason;
  private final long startNanos = System.nanoTime();
  private boolean hasReceivedAnswer;

  /** {@code onWaitReason} receives, at each poll, why a publish waits or a call failed. */
  public SwapWaiter(CoordinatorClient client, Duration timeout, Consumer<String> onWaitReason) {
    this.client = client;
    this.timeout = timeout;
    this.onWaitReason = onWaitReason;
  }

  /** Waits until the request is published or rejected. */
  public PublishResult publish(PublishRequest request) {
    return waitForDecision(() -> client.requestPublish(request));
  }

  /** Waits until the request is published or rejected. */
  public PublishResult rollBack(RollbackRequest request) {
    return waitForDecision(() -> client.requestRollback(request));
  }

  /** Repeats {@code request} until its result is neither WAITING nor RESERVED. */
  public PublishResult waitForDecision(Supplier<PublishResult> request) {
    return pollUntil(request, this::checkDecided);
  }

  /** Returns the status of the version or, if the leader has retried it, of its last retry. */
  public VersionStatus getLatestAttempt(String table, long version) {
    return pollUntil(() -> followRetries(table, version), _ -> true);
  }

  private VersionStatus followRetries(String table, long version) {
    VersionStatus status = client.getVersionStatus(table, version);
    Long retryVersion = status.retryVersion();
    return retryVersion == null ? status : followRetries(table, retryVersion);
  }

  /**
   * Waits until the outcome of the version's last attempt is decided. {@code onProgress} receives
   * pending statuses.
   */
  public VersionStatus waitForOutcome(
      String table, long version, Consumer<VersionStatus> onProgress) {
    return pollUntil(
        () -> followRetries(table, version),
        status -> {
          if (status.outcome() != SwapOutcome.PENDING) {
            return true;
          }
          onProgress.accept(status);
          return false;
        });
  }

  /** Repeats {@code call}, with a growing delay, until its result satisfies {@code isFinal}. */
  public <T> T pollUntil(Supplier<T> call, Predicate<T> isFinal) {
    long firstCallNanos = System.nanoTime();
    while (true) {
      try {
        T result = call.get();
        hasReceivedAnswer = true;
        if (isFinal.test(result) || isTimedOut()) {
          return result;
        }
      } catch (AdminException e) {
        if (e.getCode() != AdminException.Code.UNAVAILABLE || !hasReceivedAnswer || isTimedOut()) {
          throw e;
        }
        onWaitReason.accept(String.valueOf(e.getMessage()));
      }
      long elapsedMillis = Duration.ofNanos(System.nanoTime() - firstCallNanos).toMillis();
      LeaderConnection.sleepBeforeRetry(
          Duration.ofMillis(Math.clamp(elapsedMillis / 20, MIN_POLL_MILLIS, MAX_POLL_MILLIS)));
    }
  }

  /**
   * Waits until no client repeats an answer that a server gave before this call. A command that has
   * seen all servers stop serving some data calls it before it reports that data as gone.
   */
  public static void waitForClientCaches() {
    LeaderConnection.sleepBeforeRetry(Duration.ofNanos(AnswerDetails.MAX_REUSE_NANOS));
  }

  private boolean checkDecided(PublishResult result) {
    boolean isDecided =
        result.state() != PublishResult.State.WAITING
            && result.state() != PublishResult.State.RESERVED;
    if (!isDecided && result.reason() != null) {
      onWaitReason.accept(result.describeWait());
    }
    return isDecided;
  }

  private boolean isTimedOut() {
    return Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0;
  }
}
