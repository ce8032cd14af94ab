package io.flipstore.reconciler.rollout;

import io.flipstore.control.admin.AdminException;
import io.flipstore.control.status.SwapOutcome;
import io.flipstore.control.status.TablePolicy;
import io.flipstore.control.status.VersionStage;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One table: its version history and the version that each zone has active. */
public final class Table {
  private static final int MAX_HISTORY_LENGTH = 250;

  public final String name;

  /** When a zone last flipped, and the routing revision that announces it. */
  long lastFlipMillis = Timing.DISTANT_PAST;

  long lastFlipRevision;

  /** When every live server was first known to hold {@link #lastFlipRevision}. */
  long flipAcknowledgedMillis = Timing.DISTANT_FUTURE;

  private final NavigableMap<Long, Version> versions = new TreeMap<>();
  private final Map<String, Long> activeVersions;
  private long highestVersion;
  private boolean isFrozen;
  private boolean isDropped;
  private TablePolicy policy;
  private @Nullable TableRecord cachedRecord;
  private @Nullable List<Version> cachedPlacedVersions;

  /**
   * Loads a table from the durable state.
   *
   * @param latestExpiryMillis the latest time at which an inherited deadline can end a lease
   */
  public Table(TableRecord record, long latestExpiryMillis) {
    name = record.name();
    highestVersion = record.highestVersion();
    isFrozen = record.isFrozen();
    isDropped = record.isDropped();
    policy = record.policy();
    activeVersions = new TreeMap<>(record.activeVersions());
    cachedRecord = record;
    boolean hasSuccessor = false;
    for (VersionRecord versionRecord : record.versions().reversed()) {
      Version version = new Version(this, versionRecord);
      version.initialDeadlineMillis = latestExpiryMillis;
      if (hasSuccessor) {
        version.expiry.markInherited(latestExpiryMillis);
      }
      hasSuccessor |= version.wasPublished();
      versions.put(version.number, version);
    }
  }

  public static Table createEmpty(String name) {
    return new Table(
        new TableRecord(name, 0, false, false, TablePolicy.DEFAULTS, Map.of(), List.of()),
        Timing.DISTANT_FUTURE);
  }

  /** Returns the history in ascending order. */
  public List<Version> getVersions() {
    return List.copyOf(versions.values());
  }

  public @Nullable Version findVersion(long number) {
    return versions.get(number);
  }

  public Version getVersion(long number) {
    Version version = versions.get(number);
    if (version == null) {
      throw new AdminException(
          AdminException.Code.NOT_FOUND, "Table '" + name + "' has no version " + number);
    }
    return version;
  }

  public @Nullable Version findByIdempotencyKey(String key) {
    return versions.values().stream()
        .filter(version -> !key.isEmpty() && version.publication.idempotencyKey().equals(key))
        .findFirst()
        .orElse(null);
  }

  /** Returns the versions that have a placement, in ascending order. */
  public List<Version> getPlacedVersions() {
    if (cachedPlacedVersions == null) {
      cachedPlacedVersions =
          versions.values().stream()
              .filter(version -> version.getStage() != VersionStage.REMOVED)
              .toList();
    }
    return cachedPlacedVersions;
  }

  public List<Version> getRoutedVersions() {
    return getPlacedVersions().stream()
        .filter(version -> version.getStage() != VersionStage.RESERVED)
        .toList();
  }

  public List<Version> getVersionsInStage(VersionStage stage) {
    return getPlacedVersions().stream().filter(version -> version.getStage() == stage).toList();
  }

  /** Returns the highest version in {@code stage}. At most one is reserved and one is staging. */
  public @Nullable Version findNewest(VersionStage stage) {
    Version newest = null;
    for (Version version : getPlacedVersions()) {
      if (version.getStage() == stage) {
        newest = version;
      }
    }
    return newest;
  }

  public boolean hasPendingVersion() {
    return getPlacedVersions().stream().anyMatch(Version::isPending);
  }

  public @Nullable Version findActiveVersion(Zone zone) {
    Long number = activeVersions.get(zone.name);
    return number == null ? null : versions.get(number);
  }

  public Map<String, Long> getActiveVersions() {
    return toRecord().activeVersions();
  }

  public boolean isActiveIn(Version version, Zone zone) {
    return activeVersions.getOrDefault(zone.name, 0L) == version.number;
  }

  void setActiveVersion(String zone, long number) {
    activeVersions.put(zone, number);
    markChanged();
  }

  /** Forgets zones that no longer exist, and starts new zones on the oldest active version. */
  public void updateZones(Set<String> zones) {
    if (!activeVersions.isEmpty() && !zones.isEmpty() && !activeVersions.keySet().equals(zones)) {
      Long oldestNumber = Collections.min(activeVersions.values());
      zones.forEach(zone -> activeVersions.putIfAbsent(zone, oldestNumber));
      activeVersions.keySet().retainAll(zones);
      markChanged();
    }
  }

  public void recordFlip(long nowMillis, long revision) {
    lastFlipMillis = nowMillis;
    lastFlipRevision = revision;
    flipAcknowledgedMillis = Timing.DISTANT_FUTURE;
  }

  public long getNextVersionNumber() {
    return highestVersion + 1;
  }

  /** Adds a reserved version whose number is {@link #getNextVersionNumber()}. */
  Version reserveVersion(Publication publication) {
    Version version =
        new Version(
            this,
            new VersionRecord(
                publication,
                VersionStage.RESERVED,
                SwapOutcome.PENDING,
                null,
                List.of(),
                null,
                Map.of(),
                null));
    highestVersion = version.number;
    isDropped = false;
    versions.put(version.number, version);
    for (Iterator<Version> history = versions.values().iterator();
        versions.size() > MAX_HISTORY_LENGTH && history.hasNext(); ) {
      Version oldest = history.next();
      if (oldest.getStage() == VersionStage.REMOVED && oldest.hasFlag(Flag.RECORDED)) {
        history.remove();
      }
    }
    markChanged();
    return version;
  }

  public TablePolicy getPolicy() {
    return policy;
  }

  public void setPolicy(TablePolicy newPolicy) {
    policy = newPolicy;
    markChanged();
  }

  public boolean isFrozen() {
    return isFrozen;
  }

  public void setFrozen(boolean isFrozen) {
    this.isFrozen = isFrozen;
    markChanged();
  }

  public boolean isDropped() {
    return isDropped;
  }

  public void dropVersions(long epochMillis) {
    for (Version version : getPlacedVersions()) {
      version.abortSwap(SwapOutcome.REJECTED, "the table was dropped", epochMillis);
    }
    activeVersions.clear();
    isDropped = true;
    markChanged();
  }

  void markChanged() {
    cachedRecord = null;
    cachedPlacedVersions = null;
  }

  public TableRecord toRecord() {
    if (cachedRecord == null) {
      cachedRecord =
          new TableRecord(
              name,
              highestVersion,
              isFrozen,
              isDropped,
              policy,
              Collections.unmodifiableMap(new TreeMap<>(activeVersions)),
              versions.values().stream().map(Version::toRecord).toList());
    }
    return cachedRecord;
  }
}
