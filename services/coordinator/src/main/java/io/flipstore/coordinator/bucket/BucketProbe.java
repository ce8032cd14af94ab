package io.flipstore.coordinator.bucket;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.protocol.Durations;
import io.flipstore.runtime.Errors;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a few objects periodically during a term, so that an outage is known before a swap needs
 * the bucket.
 */
public record BucketProbe(LeaderLoop loop, BlobStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(BucketProbe.class);
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  public void runUntilTermEnds() {
    try {
      while (!loop.isEnded()) {
        Thread.sleep(INTERVAL);
        FutureTask<?> read =
            new FutureTask<>(() -> {
              BucketLossDetector.checkRecords(store, loop.getCommittedState());
              return store.get(BucketWitness.MARKER_KEY);
            });
        Thread.ofVirtual().name("bucket-probe-read").start(read);
        reportProblem(waitForProblem(read));
        read.cancel(/* mayInterruptIfRunning= */ true);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static @Nullable String waitForProblem(FutureTask<?> read) throws InterruptedException {
    try {
      read.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      return null;
    } catch (TimeoutException e) {
      return "no read succeeded within " + Durations.format(TIMEOUT);
    } catch (ExecutionException e) {
      return Errors.describe(e);
    }
  }

  private void reportProblem(@Nullable String problem) {
    try {
      loop.runCommand(reconciler -> reconciler.setBucketProblem(problem));
    } catch (AdminException e) {
      LOG.debug("Cannot record the state of the bucket; the next probe retries", e);
    }
  }
}
