package io.flipstore.coordinator.bucket;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.coordinator.bucket.SnapshotStore.CommitId;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.reconciler.state.FleetRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.runtime.RepeatedErrorLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Records each table's state and the list of servers in the bucket during one term, so that a
 * restore keeps them. Thread-safe.
 *
 * <p>Nothing is written before the leader has compared its state with the bucket, which may be
 * newer or belong to another cluster. Nor is anything written while the bucket has lost objects:
 * snapshots on an empty mount point would displace the intact ones on other endpoints.
 *
 * <p>Every three seconds, and for a command that changes nothing, it checks that its last snapshot
 * still exists, and otherwise writes another.
 */
public final class TableRecorder {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration CONFIRMATION_POLL_INTERVAL = Duration.ofMillis(2);

  private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(3);
  private static final Duration VERIFICATION_TIMEOUT = Duration.ofMillis(500);

  /** Below the request timeout of {@code CoordinatorClient}, which repeats the request. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

  /** The last probe of the bucket may predate its recovery, so a new wait does not rely on it. */
  private static final Duration MIN_WAIT_FOR_PROBE = Duration.ofSeconds(6);

  /** A longer gap between two timeouts ends a series of retries. */
  private static final Duration MAX_TIMEOUT_GAP = Duration.ofSeconds(4);

  private record Fact(String table, String failureSummary) {}

  /** The first transaction at which a {@link Fact} was known to hold for {@code sequence}. */
  private record Observation(long sequence, long zxid) {}

  private final Map<Fact, Observation> observationsByFact = new ConcurrentHashMap<>();
  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(TableRecorder.class));
  private final Map<String, SnapshotWriter<TableRecord>> writersByTable = new ConcurrentHashMap<>();
  private final SnapshotWriter<FleetRecord> serverWriter;
  private final LeaderLoop loop;
  private final BucketWitness witness;
  private long firstTimeoutNanos;
  private long lastTimeoutNanos = System.nanoTime() - MAX_TIMEOUT_GAP.toNanos();

  public TableRecorder(LeaderLoop loop, BucketWitness witness) {
    this.loop = loop;
    this.witness = witness;
    serverWriter =
        new SnapshotWriter<>(
            this::recordServers,
            witness::hasServerSnapshot,
            FleetRecord::withoutRequestIds,
            errorLog);
  }

  public void runUntilTermEnds() {
    Thread.ofVirtual().name("snapshot-verification").start(this::verifyUntilTermEnds);
    while (!loop.isEnded()) {
      startWrites();
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** A backup of the bucket can have every publish record, but older snapshots. */
  private void verifyUntilTermEnds() {
    while (!loop.isEnded()) {
      LockSupport.parkNanos(VERIFICATION_INTERVAL.toNanos());
      serverWriter.verifySnapshot();
      writersByTable.values().forEach(SnapshotWriter::verifySnapshot);
    }
  }

  /**
   * Returns once the bucket records the committed state of {@code table}.
   *
   * @throws AdminException starting with {@code failureSummary}, if it is not recorded yet
   */
  public void confirmTable(String table, String failureSummary) {
    long zxid = commitState();
    if (loop.getCommittedState().tables().stream().anyMatch(known -> known.name().equals(table))) {
      waitUntilRecorded(getWriter(table), zxid, failureSummary);
    }
  }

  /**
   * Like {@link #confirmTable}, for a fact that stays true, and that implies the same fact for each
   * lower {@code sequence}. A repeated call does not wait for changes since the first one, with
   * which a slow bucket may not catch up during a swap. {@code failureSummary} identifies the fact.
   */
  public void confirmSequence(String table, long sequence, String failureSummary) {
    Observation observation =
        observationsByFact.merge(
            new Fact(table, failureSummary),
            new Observation(sequence, commitState()),
            (first, current) -> first.sequence() >= current.sequence() ? first : current);
    waitUntilRecorded(getWriter(table), observation.zxid(), failureSummary);
  }

  /** Like {@link #confirmTable}, for the list of servers. */
  public void confirmServers(String failureSummary) {
    waitUntilRecorded(serverWriter, commitState(), failureSummary);
  }

  /** Returns a transaction that includes every earlier change, also those of earlier terms. */
  private long commitState() {
    loop.runCommand(_ -> {});
    return loop.getCommittedZxid();
  }

  private void waitUntilRecorded(SnapshotWriter<?> writer, long zxid, String failureSummary) {
    long startNanos = System.nanoTime();
    writer.clearFailure();
    startWrites();
    if (writer.isRecorded(zxid)) {
      verifyWithTimeout(writer);
    }
    for (startWrites(); !writer.isRecorded(zxid); startWrites()) {
      String failure = writer.findFailure();
      if (failure != null) {
        throw new AdminException(
            AdminException.Code.BLOB_STORE_ERROR, failureSummary + ". " + failure);
      }
      if (System.nanoTime() - startNanos >= CONFIRMATION_TIMEOUT.toNanos()) {
        // A caller repeats an UNAVAILABLE request, which is of use only if the bucket is just slow.
        boolean isProbeCurrent = recordTimeout().compareTo(MIN_WAIT_FOR_PROBE) >= 0;
        throw loop.callReconciler(reconciler -> Optional.ofNullable(reconciler.findBucketProblem()))
            .filter(_ -> isProbeCurrent)
            .map(problem ->
                new AdminException(
                    AdminException.Code.BLOB_STORE_ERROR,
                    failureSummary + ". The blob store is unavailable: " + problem))
            .orElseGet(() -> new AdminException(AdminException.Code.UNAVAILABLE, failureSummary));
      }
      LockSupport.parkNanos(CONFIRMATION_POLL_INTERVAL.toNanos());
    }
  }

  /** A command without an effect relies on an earlier write, also if the bucket does not answer. */
  private static void verifyWithTimeout(SnapshotWriter<?> writer) {
    try {
      Thread.ofVirtual()
          .name("snapshot-verification")
          .start(writer::verifySnapshot)
          .join(VERIFICATION_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Notes that a wait for a write has timed out, and returns for how long such waits have. */
  private synchronized Duration recordTimeout() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastTimeoutNanos >= MAX_TIMEOUT_GAP.toNanos()) {
      firstTimeoutNanos = nowNanos;
    }
    lastTimeoutNanos = nowNanos;
    return Duration.ofNanos(nowNanos - firstTimeoutNanos);
  }

  private void startWrites() {
    if (loop.isBucketChecked()) {
      LeaderLoop.Commit commit = loop.getLastCommit();
      CommitId id = new CommitId(commit.zxid(), commit.revision());
      commit.state().tables().forEach(table -> getWriter(table.name()).offerValue(id, table));
      serverWriter.offerValue(id, FleetRecord.fromState(commit.state()));
    }
  }

  private SnapshotWriter<TableRecord> getWriter(String table) {
    return writersByTable.computeIfAbsent(
        table,
        _ ->
            new SnapshotWriter<>(
                this::recordTable,
                commit -> witness.settings.hasSnapshot(table, commit),
                TableRecord::withoutRequestIds,
                errorLog));
  }

  private void recordTable(CommitId commit, TableRecord table) throws IOException {
    witness.checkForLoss(loop.getCommittedState());
    long storedDroppedVersion =
        witness.updateDropRecord(table.name(), table.droppedVersion(), commit.zxid());
    if (table.droppedVersion() < storedDroppedVersion) {
      loop.runCommand(
          reconciler -> reconciler.recordEarlierDrop(table.name(), storedDroppedVersion));
    }
    witness.settings.writeTable(commit, table);
    witness.checkForLoss(loop.getCommittedState());
  }

  private void recordServers(CommitId commit, FleetRecord fleet) throws IOException {
    witness.checkForLoss(loop.getCommittedState());
    witness.writeServers(commit, fleet);
    witness.checkForLoss(loop.getCommittedState());
  }
}
