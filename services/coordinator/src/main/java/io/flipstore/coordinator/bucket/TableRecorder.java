package io.flipstore.coordinator.bucket;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.reconciler.state.TableSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records drops and table settings in the bucket during one term, so that a restore keeps them.
 * Thread-safe.
 */
public final class TableRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(TableRecorder.class);

  private record Entry(String table, long droppedVersion, TableSettings settings) {}

  private final Map<String, Entry> recordedEntries = new ConcurrentHashMap<>();
  private final Map<String, Object> locksByTable = new ConcurrentHashMap<>();
  private final BackgroundCalls<Entry, Entry> writes = new BackgroundCalls<>(Duration.ZERO);
  private final LeaderLoop loop;
  private final BucketWitness witness;

  public TableRecorder(LeaderLoop loop, BucketWitness witness) {
    this.loop = loop;
    this.witness = witness;
  }

  /**
   * Returns once the bucket records the committed state of {@code table}.
   *
   * @throws AdminException starting with {@code failureSummary}, if it is not recorded yet
   */
  public void confirmTable(String table, String failureSummary) {
    // A term that started after the change has no committed transaction id until its first write.
    loop.runCommand(_ -> {});
    Optional<Entry> entry = findUnrecordedEntry(table);
    try {
      if (entry.isEmpty()
          || writes
              .pollResult(
                  entry.get(),
                  () -> {
                    recordTable(table);
                    return entry.get();
                  })
              .isPresent()) {
        return;
      }
    } catch (AdminException e) {
      throw new AdminException(e.getCode(), failureSummary + ". " + e.getMessage());
    }
    throw new AdminException(AdminException.Code.UNAVAILABLE, failureSummary);
  }

  /**
   * Like {@link #confirmTable}, for a change that must also succeed while the blob store is down.
   */
  public void tryConfirmTable(String table) {
    try {
      confirmTable(
          table, "The bucket lacks the settings of table " + table + "; the write will be retried");
    } catch (AdminException e) {
      LOG.warn("{}", e.getMessage());
    }
  }

  void recordTables() throws IOException {
    BucketStep.runAllSteps(
        loop.getCommittedState().tables().stream()
            .<BucketStep>map(table -> () -> recordTable(table.name()))
            .toList());
  }

  private Optional<Entry> findUnrecordedEntry(String name) {
    return loop.getCommittedState().tables().stream()
        .filter(table -> table.name().equals(name))
        .map(table -> new Entry(name, table.droppedVersion(), TableSettings.fromRecord(table)))
        .filter(entry -> !entry.equals(recordedEntries.get(name)))
        .findAny();
  }

  /** Reads the state under the table's lock, so that no write replaces a later one. */
  private void recordTable(String table) throws IOException {
    synchronized (locksByTable.computeIfAbsent(table, _ -> new Object())) {
      Entry entry = findUnrecordedEntry(table).orElse(null);
      long zxid = loop.getCommittedZxid();
      if (entry == null || zxid == 0) {
        return;
      }
      long storedDroppedVersion = witness.updateDropRecord(table, entry.droppedVersion(), zxid);
      if (entry.droppedVersion() < storedDroppedVersion) {
        loop.runCommand(reconciler -> reconciler.recordEarlierDrop(table, storedDroppedVersion));
      }
      witness.settings.writeSettings(table, entry.settings(), zxid);
      recordedEntries.put(table, entry);
    }
  }
}
