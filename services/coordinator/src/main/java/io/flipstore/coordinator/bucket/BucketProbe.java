package io.flipstore.coordinator.bucket;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.EndpointMarkers;
import io.flipstore.protocol.Durations;
import io.flipstore.runtime.Errors;
import java.time.Duration;
import java.util.concurrent.Callable;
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
        reportProblem(
            findProblem(() -> {
              BucketLossDetector.checkRecords(store, loop.getCommittedState());
              return store.get(BucketWitness.MARKER_KEY);
            }));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether this process can reach every endpoint of the bucket, whatever that holds. */
  public static boolean canReadBucket(BlobStore store) {
    try {
      return findProblem(() -> {
        store.get(BucketWitness.MARKER_KEY);
        return new EndpointMarkers(store).findUnmarkedEndpoints();
      })
          == null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private static @Nullable String findProblem(Callable<?> reader) throws InterruptedException {
    FutureTask<?> read = new FutureTask<>(reader);
    Thread.ofVirtual().name("bucket-probe-read").start(read);
    try {
      read.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      return null;
    } catch (TimeoutException e) {
      return "no read succeeded within " + Durations.format(TIMEOUT);
    } catch (ExecutionException e) {
      return Errors.describe(e);
    } finally {
      read.cancel(/* mayInterruptIfRunning= */ true);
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
