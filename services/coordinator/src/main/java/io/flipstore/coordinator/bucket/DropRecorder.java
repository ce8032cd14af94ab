package io.flipstore.coordinator.bucket;

import io.flipstore.control.admin.AdminException;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.reconciler.state.TableRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Records dropped tables in the bucket during one term, so that no restore serves them.
 * Thread-safe.
 */
public final class DropRecorder {
  private final Set<TableRecord> recordedDrops = ConcurrentHashMap.newKeySet();
  private final BackgroundCalls<TableRecord, TableRecord> dropWrites =
      new BackgroundCalls<>(Duration.ZERO);
  private final LeaderLoop loop;
  private final BucketWitness witness;

  public DropRecorder(LeaderLoop loop, BucketWitness witness) {
    this.loop = loop;
    this.witness = witness;
  }

  /**
   * Returns once the bucket records the committed drop of {@code table}.
   *
   * @throws AdminException if the record is not written yet
   */
  public void confirmDrop(String table) {
    String summary =
        "Table '%s' is no longer served, but the drop is not final until the bucket records it. Repeat the drop"
            .formatted(table);
    for (TableRecord record : findUnrecordedDrops()) {
      if (record.name().equals(table) && !pollDropWrite(record, summary)) {
        throw new AdminException(AdminException.Code.UNAVAILABLE, summary);
      }
    }
  }

  void recordDrops() throws IOException {
    for (TableRecord table : findUnrecordedDrops()) {
      recordDrop(table);
    }
  }

  private List<TableRecord> findUnrecordedDrops() {
    return loop.getCommittedState().tables().stream()
        .filter(table -> table.isDropped() && !recordedDrops.contains(table))
        .toList();
  }

  private boolean pollDropWrite(TableRecord table, String failureSummary) {
    try {
      return dropWrites
          .pollResult(
              table,
              () -> {
                recordDrop(table);
                return table;
              })
          .isPresent();
    } catch (AdminException e) {
      throw new AdminException(e.getCode(), failureSummary + ". " + e.getMessage());
    }
  }

  private void recordDrop(TableRecord table) throws IOException {
    witness.writeDropRecord(table.name(), table.highestVersion(), loop.getCommittedZxid());
    recordedDrops.add(table);
  }
}
