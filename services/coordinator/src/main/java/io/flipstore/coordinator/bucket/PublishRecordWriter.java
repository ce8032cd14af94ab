package io.flipstore.coordinator.bucket;

import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.RepeatedErrorLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/** Writes the publish record of each committed version number, off the leader's thread. */
public final class PublishRecordWriter implements LeaderLoop.CommitListener, AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration CHECK_POLL_INTERVAL = Duration.ofMillis(20);

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(PublishRecordWriter.class));
  private final LeaderLoop loop;
  private final BucketWitness bucket;
  private volatile Set<UnwrittenRecord> unwrittenRecords = Set.of();

  public PublishRecordWriter(LeaderLoop loop, BucketWitness bucket) {
    this.loop = loop;
    this.bucket = bucket;
  }

  @Override
  public void onCommit(long zxid, List<UnwrittenRecord> records) {
    Set<UnwrittenRecord> startedRecords = unwrittenRecords;
    unwrittenRecords = Set.copyOf(records);
    for (UnwrittenRecord record : records) {
      if (!startedRecords.contains(record)) {
        Thread.ofVirtual().name("publish-record").start(() -> writeUntilConfirmed(record, zxid));
      }
    }
  }

  @Override
  public void close() {
    unwrittenRecords = Set.of();
  }

  private void writeUntilConfirmed(UnwrittenRecord record, long zxid) {
    while (unwrittenRecords.contains(record)) {
      if (!loop.isBucketChecked()) {
        // The bucket may belong to another cluster.
        LockSupport.parkNanos(CHECK_POLL_INTERVAL.toNanos());
        continue;
      }
      try {
        bucket.checkForLoss(loop.getCommittedState());
        BuildId storedBuildId = bucket.writePublishRecord(record, zxid);
        bucket.checkForLoss(loop.getCommittedState());
        loop.runCommand(
            reconciler -> reportRecord(reconciler, record.publication(), storedBuildId));
        return;
      } catch (IOException | RuntimeException e) {
        errorLog.warn(
            "The publish record of version %d of table %s is not confirmed yet: %s"
                .formatted(
                    record.publication().version(),
                    record.publication().table(),
                    Errors.describe(e)));
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private static void reportRecord(Reconciler reconciler, Publication record, BuildId storedId) {
    if (storedId.equals(record.build().buildId())) {
      reconciler.confirmPublishRecord(record.table(), record.version());
    } else {
      reconciler.rejectPublishRecord(
          record.table(),
          record.version(),
          "the bucket already has a publish record for version %d, which names build %s"
              .formatted(record.version(), storedId));
    }
  }
}
