package io.flipstore.reconciler.state;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.ZoneState;
import java.util.List;
import java.util.Map;

/**
 * What a leader must know of its predecessors' actions, apart from tables and servers.
 *
 * @param appliedRequestIds the latest server commands that took effect, oldest first
 * @param maxLeaseMillis the longest lease duration that may still be running; 0 if unknown
 * @param hasEndpointMarkers whether every endpoint of the bucket has received its marker
 * @param unknownLeaseServerIds the servers that may hold a lease of any duration
 * @param removedServerIds the decommissioned servers that may still be running with a lease
 * @param buildDeletions the builds that a delayed request may still delete from the bucket
 * @param uncheckedAfterRevision the last revision before the first {@link HistoryGap} that no
 *     leader has compared with the bucket, or 0
 * @param zoneStates the zones that are not active
 */
public record ControlRecord(
    List<String> appliedRequestIds,
    long maxLeaseMillis,
    boolean hasEndpointMarkers,
    List<String> unknownLeaseServerIds,
    List<String> removedServerIds,
    List<BuildDeletion> buildDeletions,
    long uncheckedAfterRevision,
    FeatureLevelRecord featureLevel,
    Map<String, ZoneState> zoneStates) {
  public static final ControlRecord EMPTY =
      new ControlRecord(
          List.of(),
          0,
          false,
          List.of(),
          List.of(),
          List.of(),
          0,
          FeatureLevelRecord.INITIAL,
          Map.of());

  public ControlRecord {
    unknownLeaseServerIds = requireNonNullElse(unknownLeaseServerIds, List.of());
    removedServerIds = requireNonNullElse(removedServerIds, List.of());
    buildDeletions = requireNonNullElse(buildDeletions, List.of());
    featureLevel = requireNonNullElse(featureLevel, FeatureLevelRecord.INITIAL);
    zoneStates = requireNonNullElse(zoneStates, Map.of());
  }

  /** Returns this record with a feature level of at least {@code minLevel}. */
  public ControlRecord raiseFeatureLevel(int minLevel) {
    return new ControlRecord(
        appliedRequestIds,
        maxLeaseMillis,
        hasEndpointMarkers,
        unknownLeaseServerIds,
        removedServerIds,
        buildDeletions,
        uncheckedAfterRevision,
        featureLevel.raiseTo(minLevel),
        zoneStates);
  }

  public ControlRecord withZoneStates(Map<String, ZoneState> states) {
    return new ControlRecord(
        appliedRequestIds,
        maxLeaseMillis,
        hasEndpointMarkers,
        unknownLeaseServerIds,
        removedServerIds,
        buildDeletions,
        uncheckedAfterRevision,
        featureLevel,
        states);
  }
}
