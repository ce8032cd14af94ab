package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.reconciler.AppliedRequests;
import io.flipstore.reconciler.Withdrawal;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.state.HistoryGap;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.TableRecord;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table: its version history and the version that each zone has active. */
public final class Table {
  private static final int MAX_HISTORY_LENGTH = 250;

  /** Versions that only suppressions have made have their own limit. */
  private static final int MAX_SUPPRESSION_HISTORY_LENGTH = 32;

  private static final int MAX_REQUESTED_BUILD_COUNT = 64;

  public final String name;

  private final NavigableMap<Long, Version> versions = new TreeMap<>();
  private final Map<String, Long> activeVersions;
  private final AppliedRequests appliedRequests;
  private Dataset dataset;
  private long highestVersion;
  private long droppedVersion;
  private boolean isFrozen;
  private boolean isDropped;
  private boolean hasDiscardedStagedBuild;
  private TablePolicy policy;
  private List<HistoryGap> historyGaps;
  private List<BuildId> requestedBuildIds;
  private @Nullable StagedBuildRecord stagedBuild;
  private @Nullable PublishRejection lastRejection;
  private SuppressionListId suppressionList;
  private Withdrawal lastDrop = Withdrawal.NONE;
  private @Nullable TableRecord cachedRecord;
  private @Nullable List<Version> cachedPlacedVersions;

  /** Loads a table from the durable state, without its versions, which {@code dataset} adds. */
  Table(TableRecord record, Dataset dataset) {
    this.dataset = dataset;
    name = record.name();
    highestVersion = record.highestVersion();
    droppedVersion = record.droppedVersion();
    isFrozen = record.isFrozen();
    isDropped = record.isDropped();
    policy = record.policy();
    historyGaps = record.historyGaps();
    requestedBuildIds = record.requestedBuildIds();
    appliedRequests = new AppliedRequests(record.appliedRequestIds());
    stagedBuild = record.stagedBuild();
    hasDiscardedStagedBuild = record.hasDiscardedStagedBuild();
    lastRejection = record.lastRejection();
    suppressionList = record.suppressionList();
    activeVersions = new TreeMap<>(record.activeVersions());
  }

  public Dataset getDataset() {
    return dataset;
  }

  /** Adds the table's name to {@code reason} if its dataset has other tables. */
  public String qualifyReason(String reason) {
    return dataset.getTables().size() == 1 ? reason : "table " + name + ": " + reason;
  }

  void setDataset(Dataset newDataset) {
    dataset = newDataset;
    markChanged();
  }

  /** Returns whether the table still serves a version number that its dataset did not issue. */
  public boolean isJoining() {
    return dataset.findExplicitName() != null
        && getPlacedVersions().stream()
            .anyMatch(version -> version.isServed() && version.publication.dataset() == null);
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

  public @Nullable Version findByIdempotencyKey(VersionKind requestKind, String key) {
    return versions.values().stream()
        .filter(version -> !key.isEmpty() && version.hasIdempotencyKey(requestKind, key))
        .findFirst()
        .or(() ->
            versions.reversed().values().stream()
                .filter(version -> requestKind == VersionKind.PUBLISH && version.hasLostKey(key))
                .findFirst())
        .orElse(null);
  }

  /**
   * Does not count an interrupted publish whose builds {@code upper} repeats after a restore. A
   * rollback counts, so that its repetition is never compared with the version that it left.
   */
  boolean hasActivatedVersionBetween(long lowerNumber, DatasetVersion upper) {
    return versions.subMap(lowerNumber, false, upper.number, false).values().stream()
        .filter(version ->
            upper.kind != VersionKind.RESTORE
                || version.datasetVersion.isRollback()
                || !version.datasetVersion.getBuilds().equals(upper.getBuilds()))
        .anyMatch(version -> version.datasetVersion.wasActivated());
  }

  /** Returns the versions that have a placement, in ascending order. */
  public List<Version> getPlacedVersions() {
    if (cachedPlacedVersions == null) {
      cachedPlacedVersions =
          versions.values().stream()
              .filter(version -> version.getState() != VersionState.REMOVED)
              .toList();
    }
    return cachedPlacedVersions;
  }

  public List<Version> getRoutedVersions() {
    return getPlacedVersions().stream()
        .filter(version -> version.getState() != VersionState.RESERVED)
        .toList();
  }

  /**
   * Returns the highest version in {@code state}. At most one is reserved and one is downloading.
   */
  public @Nullable Version findNewest(VersionState state) {
    Version newest = null;
    for (Version version : getPlacedVersions()) {
      if (version.getState() == state) {
        newest = version;
      }
    }
    return newest;
  }

  public boolean hasWaitingRetry() {
    Version reserved = findNewest(VersionState.RESERVED);
    return reserved != null && reserved.datasetVersion.isWaitingRetry();
  }

  /** Returns the newest active version, or the rollback that is about to replace it. */
  public @Nullable Version findCurrentVersion() {
    Version downloading = findNewest(VersionState.STAGING);
    Version live = findNewest(VersionState.ACTIVE);
    return live == null || (downloading != null && downloading.datasetVersion.isRollback())
        ? downloading
        : live;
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

  /** Flips a zone. If the table has no build in version {@code number}, the zone has none. */
  void setActiveVersion(String zone, long number) {
    if (number > droppedVersion && versions.containsKey(number)) {
      activeVersions.put(zone, number);
    } else {
      activeVersions.remove(zone);
    }
    markChanged();
  }

  void deactivateVersion(Version version) {
    activeVersions.values().removeIf(number -> number == version.number);
    markChanged();
  }

  void retainZones(Set<String> zones) {
    activeVersions.keySet().retainAll(zones);
    markChanged();
  }

  public long getHighestVersion() {
    return highestVersion;
  }

  public List<HistoryGap> getHistoryGaps() {
    return historyGaps;
  }

  public void setHistoryGaps(List<HistoryGap> gaps) {
    if (!gaps.equals(historyGaps)) {
      historyGaps = gaps;
      markChanged();
    }
  }

  void addVersion(Version version) {
    versions.put(version.number, version);
    if (version.number > highestVersion) {
      highestVersion = version.number;
      isDropped = false;
    }
    markChanged();
  }

  void removeVersion(Version version) {
    versions.remove(version.number);
    markChanged();
  }

  void trimHistory() {
    Map<Boolean, List<Version>> versionsByKind =
        getVersions().stream().collect(Collectors.partitioningBy(Version::isSuppressionStep));
    trimVersions(versionsByKind.getOrDefault(true, List.of()), MAX_SUPPRESSION_HISTORY_LENGTH);
    trimVersions(versionsByKind.getOrDefault(false, List.of()), MAX_HISTORY_LENGTH);
  }

  private void trimVersions(List<Version> candidates, int maxCount) {
    int targetSize = versions.size() - candidates.size() + maxCount;
    for (Version version : candidates) {
      if (versions.size() > targetSize) {
        version.datasetVersion.deleteIfObsolete();
      }
    }
  }

  public @Nullable StagedBuildRecord findStagedBuild() {
    return stagedBuild;
  }

  public boolean isStaged(BuildId buildId) {
    return stagedBuild != null && stagedBuild.build().buildId().equals(buildId);
  }

  /** Discards the staged build, if there is one, and stages {@code build} unless it is null. */
  void replaceStagedBuild(@Nullable StagedBuildRecord build) {
    hasDiscardedStagedBuild |= stagedBuild != null;
    stagedBuild = build;
    isDropped &= build == null;
    markChanged();
  }

  void markStagedBuildPublished() {
    stagedBuild = null;
    markChanged();
  }

  boolean hasDiscardedStagedBuild() {
    return hasDiscardedStagedBuild;
  }

  /** Does not return a publish that is only unfinished. */
  public @Nullable PublishRejection findLastRejection() {
    return lastRejection == null || lastRejection.reason().equals(TableRecord.UNFINISHED_REASON)
        ? null
        : lastRejection;
  }

  /** The next restore needs this mark to leave the table unserved. */
  boolean isPossiblyDropped() {
    return lastRejection != null && lastRejection.reason().equals(TableRecord.POSSIBLE_DROP_REASON);
  }

  /** Notes that a publish names {@code buildId}. A repeated request keeps its position. */
  void addRequestedBuild(BuildId buildId) {
    if (!requestedBuildIds.contains(buildId)) {
      // Release 0.3.0 stores no order of requests, so its versions give the order.
      Stream<BuildId> earlierBuildIds =
          requestedBuildIds.isEmpty()
              ? versions.values().stream().map(version -> version.buildId)
              : requestedBuildIds.stream();
      List<BuildId> buildIds =
          Stream.concat(earlierBuildIds, Stream.of(buildId)).distinct().toList();
      requestedBuildIds =
          buildIds.stream().skip(Math.max(0, buildIds.size() - MAX_REQUESTED_BUILD_COUNT)).toList();
      markChanged();
    }
  }

  void setLastRejection(@Nullable PublishRejection rejection) {
    lastRejection = rejection;
    markChanged();
  }

  public boolean isApplied(String requestId) {
    return appliedRequests.isApplied(requestId);
  }

  public void markApplied(String requestId) {
    appliedRequests.addRequest(requestId);
    markChanged();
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

  long getDroppedVersion() {
    return droppedVersion;
  }

  void markDropped() {
    activeVersions.clear();
    lastRejection = null;
    droppedVersion = highestVersion;
    isDropped = true;
    markChanged();
  }

  public boolean hasNoLiveVersionSinceDrop() {
    return droppedVersion > 0
        && versions.tailMap(droppedVersion, false).values().stream()
            .noneMatch(version -> version.toRecord().outcome() == SwapOutcome.LIVE);
  }

  /** Notes the first routing revision of this term that lacks the dropped versions. */
  public void recordDropRevision(long nowMillis, long revision) {
    lastDrop = new Withdrawal(revision, nowMillis);
  }

  public Withdrawal getLastDrop() {
    return lastDrop;
  }

  public SuppressionListId getSuppressionList() {
    return suppressionList;
  }

  void setSuppressionList(SuppressionListId list) {
    suppressionList = list;
    markChanged();
  }

  /** Adopts the bucket's record of a drop, which state format 1 forgot at the next publish. */
  public void recordEarlierDrop(long highestDroppedVersion) {
    if (getPlacedVersions().stream().allMatch(version -> version.number > highestDroppedVersion)) {
      droppedVersion = Math.clamp(highestDroppedVersion, droppedVersion, highestVersion);
      markChanged();
    }
  }

  void markStored(TableRecord record) {
    cachedRecord = record;
  }

  void markChanged() {
    cachedRecord = null;
    cachedPlacedVersions = null;
    dataset.markChanged();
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
              versions.values().stream().map(Version::toRecord).toList(),
              dataset.findExplicitName(),
              droppedVersion,
              stagedBuild,
              hasDiscardedStagedBuild,
              lastRejection,
              historyGaps,
              appliedRequests.getRequestIds(),
              requestedBuildIds,
              suppressionList);
    }
    return cachedRecord;
  }
}
