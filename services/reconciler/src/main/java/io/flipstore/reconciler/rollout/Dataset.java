package io.flipstore.reconciler.rollout;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.state.HistoryGap;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unit of versioning: tables that are published, flipped and rolled back together. A lone table
 * is a dataset of one, with the table's name.
 *
 * <p>The versions that tables had before they joined stay in the history, each with its own table
 * only. So numbers can repeat there, and a zone has several active versions until it flips.
 */
public final class Dataset {
  public final String name;

  /**
   * When a zone last flipped or a table was dropped, and the routing revision that announces it.
   */
  long lastFlipMillis = Timing.DISTANT_PAST;

  long lastFlipRevision;

  /** When the servers were first known to hold {@link #lastFlipRevision}. */
  long flipAcknowledgedMillis = Timing.DISTANT_FUTURE;

  /** The last tick in which a suppression kept a publish from being admitted or committed. */
  long lastSuppressionMillis = Timing.DISTANT_PAST;

  private record VersionKey(@Nullable String dataset, long number, @Nullable String loneTable) {}

  private final boolean isLoneTable;
  private final NavigableMap<String, Table> tables = new TreeMap<>();
  private @Nullable List<DatasetVersion> cachedPlacedVersions;

  Dataset(String name, boolean isLoneTable) {
    this.name = name;
    this.isLoneTable = isLoneTable;
  }

  /**
   * Loads a dataset from the durable state of its tables.
   *
   * @param latestExpiryMillis the latest time at which an inherited deadline can end a lease
   */
  public static Dataset fromRecords(
      String name, List<TableRecord> records, long latestExpiryMillis) {
    Dataset dataset = new Dataset(name, records.getFirst().dataset() == null);
    Map<VersionKey, DatasetVersion> versions = new HashMap<>();
    for (TableRecord record : records) {
      Table table = new Table(record, dataset);
      dataset.tables.put(table.name, table);
      for (VersionRecord version : record.versions()) {
        String issuer = version.publication().dataset();
        VersionKey key =
            new VersionKey(
                issuer, version.publication().version(), issuer == null ? table.name : null);
        versions.computeIfAbsent(key, _ -> new DatasetVersion(version)).addTable(table, version);
      }
      boolean hasSuccessor = false;
      for (Version version : table.getVersions().reversed()) {
        version.datasetVersion.initialDeadlineMillis = latestExpiryMillis;
        if (hasSuccessor) {
          version.datasetVersion.expiry.markInherited(latestExpiryMillis);
        }
        hasSuccessor |= version.datasetVersion.wasPublished();
      }
      table.markStored(record);
    }
    return dataset;
  }

  /** Returns the name that {@code dataset create} gave, or null for a lone table. */
  public @Nullable String findExplicitName() {
    return isLoneTable ? null : name;
  }

  public Collection<Table> getTables() {
    return tables.values();
  }

  public List<String> getTableNames() {
    return List.copyOf(tables.keySet());
  }

  void addTable(Table table) {
    tables.put(table.name, table);
    table.setDataset(this);
  }

  /** Returns the history in ascending order. */
  List<DatasetVersion> getVersions() {
    return mergeVersions(Table::getVersions);
  }

  /** Returns the versions that have placements, in ascending order. */
  List<DatasetVersion> getPlacedVersions() {
    if (cachedPlacedVersions == null) {
      cachedPlacedVersions = mergeVersions(Table::getPlacedVersions);
    }
    return cachedPlacedVersions;
  }

  public List<DatasetVersion> getVersionsInState(VersionState state) {
    return getPlacedVersions().stream().filter(version -> version.getState() == state).toList();
  }

  /** Returns the highest version in {@code state}. At most one is reserved and one downloads. */
  public @Nullable DatasetVersion findNewest(VersionState state) {
    for (DatasetVersion version : getPlacedVersions().reversed()) {
      if (version.getState() == state) {
        return version;
      }
    }
    return null;
  }

  public boolean hasPendingVersion() {
    return getPlacedVersions().stream().anyMatch(DatasetVersion::isPending);
  }

  /** Returns each table's newest active version, unless a rollback has ended its only build. */
  List<Version> getLiveVersions() {
    return getLiveVersionsBelow(Long.MAX_VALUE);
  }

  /** Like {@link #getLiveVersions()}, as it was before version {@code number} became active. */
  List<Version> getLiveVersionsBelow(long number) {
    Map<String, Version> versionsByTable = new TreeMap<>();
    for (DatasetVersion active : getVersionsInState(VersionState.ACTIVE)) {
      if (active.number < number) {
        if (active.hasExplicitDataset()) {
          // It replaces the dataset's older versions, but not those of tables that joined later.
          versionsByTable.values().removeIf(older -> older.datasetVersion.hasExplicitDataset());
        }
        active
            .getTableVersions()
            .forEach(version -> versionsByTable.put(version.table.name, version));
      }
    }
    return List.copyOf(versionsByTable.values());
  }

  /**
   * Returns the live versions that {@code version} replaces, or none if they have retired. A still
   * older version, which is active only for an unreachable zone, does not take their place.
   */
  List<Version> getPredecessors(DatasetVersion version) {
    List<Version> candidates = getLiveVersionsBelow(version.number);
    return candidates.stream()
            .anyMatch(older -> older.table.hasActivatedVersionBetween(older.number, version))
        ? List.of()
        : candidates;
  }

  /** Returns what an automatic rollback restores: the live versions before any cancelled ones. */
  List<Version> getFallbackVersions() {
    long limit = Long.MAX_VALUE;
    for (DatasetVersion active : getVersionsInState(VersionState.ACTIVE).reversed()) {
      if (!canBeSkipped(active)) {
        break;
      }
      limit = active.number;
    }
    return getLiveVersionsBelow(limit);
  }

  /**
   * Returns the active version whose expiry is the deadline of version {@code number}. That is the
   * newest older one, unless it is cancelled and a zone is still on its predecessor.
   */
  @Nullable DatasetVersion findReplacedVersion(long number) {
    DatasetVersion replaced = null;
    for (DatasetVersion active : getVersionsInState(VersionState.ACTIVE).reversed()) {
      if (active.number < number) {
        replaced = replaced == null || active.isActiveInAnyZone() ? active : replaced;
        if (!canBeSkipped(active)) {
          break;
        }
      }
    }
    return replaced;
  }

  private boolean canBeSkipped(DatasetVersion active) {
    return active.isCancelled() && !getPredecessors(active).isEmpty();
  }

  /** Notes that a server of {@code zone} has lost its traffic counts and canary results. */
  public void recordServerStart(Zone zone, long nowMillis) {
    getActiveVersions(zone).stream()
        .filter(Version::isPending)
        .forEach(version -> version.restartCanaryCheck(nowMillis));
  }

  /** Returns the version of each table that the clients of {@code zone} ask for. */
  public List<Version> getActiveVersions(Zone zone) {
    return tables.values().stream()
        .flatMap(table -> Stream.ofNullable(table.findActiveVersion(zone)))
        .toList();
  }

  /**
   * Forgets zones that no longer exist, and starts new zones on the oldest active version.
   *
   * @return whether that moves clients to a newer version, as a flip does
   */
  public boolean updateZones(Set<String> zones) {
    Map<String, Long> numbersByZone = new TreeMap<>();
    for (Table table : tables.values()) {
      table
          .getActiveVersions()
          .forEach((zone, number) -> numbersByZone.merge(zone, number, Math::min));
    }
    if (!numbersByZone.isEmpty() && !zones.isEmpty() && !numbersByZone.keySet().equals(zones)) {
      String oldestZone =
          Collections.min(numbersByZone.entrySet(), Map.Entry.comparingByValue()).getKey();
      for (Table table : tables.values()) {
        long number = table.getActiveVersions().getOrDefault(oldestZone, 0L);
        zones.stream()
            .filter(zone -> !numbersByZone.containsKey(zone))
            .forEach(zone -> table.setActiveVersion(zone, number));
        table.retainZones(zones);
      }
      long oldestNumber = Collections.min(numbersByZone.values());
      return zones.stream()
          .allMatch(zone -> numbersByZone.getOrDefault(zone, oldestNumber) > oldestNumber);
    }
    return false;
  }

  public void recordFlip(long nowMillis, long revision) {
    lastFlipMillis = nowMillis;
    lastFlipRevision = revision;
    flipAcknowledgedMillis = Timing.DISTANT_FUTURE;
  }

  public long getHighestVersion() {
    return tables.values().stream().mapToLong(Table::getHighestVersion).max().orElse(0);
  }

  /**
   * Adds a reserved version with the newest suppression lists. Each publication has the dataset's
   * next number.
   */
  DatasetVersion reserveVersion(List<Publication> publications) {
    tables
        .values()
        .forEach(table ->
            table.setHistoryGaps(
                table.getHistoryGaps().stream().filter(HistoryGap::awaitsBucketCheck).toList()));
    List<VersionRecord> records =
        publications.stream()
            .sorted(Comparator.comparing(Publication::table))
            .map(this::applyNewestList)
            .map(publication ->
                new VersionRecord(
                    publication,
                    VersionState.RESERVED,
                    SwapOutcome.PENDING,
                    null,
                    List.of(),
                    null,
                    Map.of(),
                    null,
                    null))
            .toList();
    DatasetVersion version = new DatasetVersion(records.getFirst());
    for (VersionRecord record : records) {
      version.addTable(requireNonNull(tables.get(record.publication().table())), record);
    }
    tables.values().forEach(Table::trimHistory);
    return version;
  }

  private Publication applyNewestList(Publication publication) {
    return publication.withSuppressionList(
        requireNonNull(tables.get(publication.table())).getSuppressionList());
  }

  /** Stops serving one table. It stays a member, and the other tables keep their versions. */
  public void dropTable(Table table, long epochMillis) {
    List<DatasetVersion> placedVersions = getPlacedVersions();
    table.markDropped();
    for (DatasetVersion version : placedVersions) {
      if (version.getTableVersions().isEmpty()) {
        if (version.isServed() && version.isPending() && version.hasExplicitDataset()) {
          removeReplacedVersions(version, epochMillis);
        }
        version.markDropped(epochMillis);
      }
    }
  }

  /**
   * Completes a swap that has no table left. Only a rollback can leave other tables behind: those
   * that got their first builds in the version that it cancels.
   */
  private void removeReplacedVersions(DatasetVersion emptied, long epochMillis) {
    for (DatasetVersion older : getVersionsInState(VersionState.ACTIVE)) {
      if (older.number < emptied.number && older.hasFlag(Flag.ABANDONED)) {
        older.getTableVersions().forEach(version -> version.table.deactivateVersion(version));
        older.markDropped(epochMillis);
      }
    }
  }

  void markChanged() {
    cachedPlacedVersions = null;
  }

  private List<DatasetVersion> mergeVersions(Function<Table, List<Version>> versions) {
    return tables.values().stream()
        .flatMap(table -> versions.apply(table).stream())
        .map(version -> version.datasetVersion)
        .distinct()
        .sorted(Comparator.comparingLong(version -> version.number))
        .toList();
  }

  @Override
  public String toString() {
    return (isLoneTable ? "table " : "dataset ") + name;
  }
}
