package io.flipstore.reconciler.restore;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of one version during a restore, which all of its tables share. The routing says
 * whether servers hold the version, and the bucket's history how its swap ended.
 */
final class WitnessedVersion {
  final long number;
  final List<WitnessedTable> tables;
  final VersionState state;

  private final Routing routing;
  private final @Nullable VersionPhase phase;

  /** The version in the newest history that has it. */
  private final @Nullable VersionRecord stored;

  private final long storedRevision;
  private boolean isAbandoned;

  WitnessedVersion(long number, List<WitnessedTable> tables, Routing routing) {
    this.number = number;
    this.tables = tables;
    this.routing = routing;
    WitnessedTable newest =
        tables.stream()
            .filter(table -> table.storedVersions.containsKey(number))
            .max(Comparator.comparingLong(WitnessedTable::getHistoryRevision))
            .orElse(null);
    stored = newest == null ? null : newest.storedVersions.get(number);
    storedRevision = newest == null ? 0 : newest.getHistoryRevision();
    phase =
        tables.stream()
            .flatMap(table -> Stream.ofNullable(table.findPhase(number)))
            .findAny()
            .orElse(null);
    isAbandoned =
        (stored != null && stored.flags().contains(Flag.ABANDONED))
            || tables.stream()
                .anyMatch(table -> table.witness.settings().abandonedVersions().contains(number));
    if (phase == null
        || phase == VersionPhase.DOWNLOADING
        || getUndroppedTables().stream()
            .anyMatch(table -> table.getPurgedBuilds().contains(table.getBuildId(number)))) {
      state = VersionState.REMOVED;
    } else {
      state =
          phase == VersionPhase.ACTIVATED ? getStateOfActivatedVersion() : VersionState.RETAINED;
    }
  }

  /** A history that is newer than the routing overrides it, if the version has been retired. */
  private VersionState getStateOfActivatedVersion() {
    if (stored == null) {
      if (isIssuedFromOldState()) {
        return isOperatorRollback() || getUndroppedTables().stream().allMatch(this::isBuildActive)
            ? VersionState.ACTIVE
            : VersionState.REMOVED;
      }
      // A history omits only its oldest versions.
      return tables.stream().anyMatch(WitnessedTable::isHistoryNewer)
          ? VersionState.REMOVED
          : VersionState.ACTIVE;
    }
    boolean isRetired =
        stored.stage() == VersionState.RETAINED || stored.stage() == VersionState.REMOVED;
    if (isRetired && routing.lacksSnapshot(storedRevision)) {
      return stored.stage();
    }
    return tables.stream().anyMatch(this::hasUnroutedFlip)
        ? VersionState.RETAINED
        : VersionState.ACTIVE;
  }

  /**
   * Returns whether a newer history has activated a successor that the routing does not announce. A
   * flip follows the announcement to a quorum, so clients may have read that successor.
   */
  private boolean hasUnroutedFlip(WitnessedTable table) {
    return table.isHistoryNewer()
        && table.storedVersions.values().stream()
            .filter(later -> !later.activatedAtMillis().isEmpty())
            .map(later -> later.publication().version())
            .filter(laterNumber -> laterNumber > number)
            .anyMatch(laterNumber -> {
              VersionRouting routed = table.getRouting().findVersion(laterNumber);
              return routed == null || !routed.isAnnounced();
            });
  }

  /** Returns whether a leader with an old disk issued it, unaware of the bucket's history. */
  boolean isIssuedFromOldState() {
    return stored == null
        && tables.stream().noneMatch(table -> table.hasPublishRecord(number))
        && tables.stream()
            .anyMatch(table -> routing.hasSkippedSnapshot(table.getHistoryRevision()));
  }

  private boolean isOperatorRollback() {
    return !getPublication(tables.getFirst()).idempotencyKey().isEmpty();
  }

  /**
   * Returns whether it is an automatic rollback that undoes no publish: its leader had an old disk,
   * or had reserved a retry that the bucket lacks.
   */
  boolean isProvisionalRollback() {
    return stored == null
        && !isOperatorRollback()
        && (isIssuedFromOldState() || tables.stream().anyMatch(this::precedesWaitingRetry));
  }

  private boolean precedesWaitingRetry(WitnessedTable table) {
    TableRouting routed = table.getRouting();
    return routed.fields().getValue(TableRouting.HAS_WAITING_RETRY)
        && routed.versions().getLast().version() == number;
  }

  /** Returns whether the history of {@code table} has this version's build active. */
  private boolean isBuildActive(WitnessedTable table) {
    return table.storedVersions.values().stream()
        .filter(other -> other.stage() == VersionState.ACTIVE)
        .anyMatch(other -> other.publication().build().buildId().equals(table.getBuildId(number)));
  }

  List<WitnessedTable> getUndroppedTables() {
    return tables.stream().filter(table -> number > table.droppedVersion).toList();
  }

  Publication getPublication(WitnessedTable table) {
    return requireNonNull(table.publications.get(number));
  }

  Set<BuildId> getBuildIds() {
    return getUndroppedTables().stream()
        .map(table -> table.getBuildId(number))
        .collect(Collectors.toSet());
  }

  boolean hasDataset() {
    return getPublication(tables.getFirst()).dataset() != null;
  }

  boolean isInHistory() {
    return stored != null;
  }

  boolean isDownloading() {
    return phase == VersionPhase.DOWNLOADING;
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  void markAbandoned() {
    isAbandoned = true;
  }

  /** Returns null if no witness gives the kind. */
  @Nullable VersionKind findKind() {
    WitnessedTable table = tables.getFirst();
    return table.versionsWithoutKind.contains(number) ? null : getPublication(table).kind();
  }

  /** Returns false for a number that was abandoned before its commit. */
  boolean mayBePublished() {
    return stored == null
        || phase != null
        || stored.publishedAtMillis() != null
        || stored.outcome() == SwapOutcome.PENDING;
  }

  boolean wasActivated() {
    return (phase != null && !isDownloading())
        || (stored != null && !stored.activatedAtMillis().isEmpty());
  }

  /** Returns the outcome, which is PENDING unless a witness shows that the swap has ended. */
  SwapOutcome getOutcome() {
    if (stored != null && stored.outcome() != SwapOutcome.PENDING) {
      return stored.outcome();
    } else if (isAbandoned) {
      return SwapOutcome.ROLLED_BACK;
    } else if (phase == null) {
      return wasRejected() ? SwapOutcome.REJECTED : SwapOutcome.PENDING;
    }
    return isDownloading() || (state == VersionState.ACTIVE && hasActivePredecessor())
        ? SwapOutcome.PENDING
        : SwapOutcome.LIVE;
  }

  /** Returns one table's record. A pending swap ends unless some zone has flipped. */
  VersionRecord createRecord(Publication publication, List<Flag> tableFlags, long epochMillis) {
    SwapOutcome outcome = getOutcome();
    String reason = stored == null ? null : stored.reason();
    if (outcome == SwapOutcome.PENDING && state != VersionState.ACTIVE) {
      outcome = SwapOutcome.SUPERSEDED;
      reason =
          stored != null || phase != null
              ? "the coordinators were restored during its swap"
              : "the coordinators were restored, and only its publish record is known";
    } else if (reason == null && outcome != SwapOutcome.PENDING && outcome != SwapOutcome.LIVE) {
      reason = "its reason was lost when the coordinators were restored";
    }
    Long publishedAtMillis = stored == null ? null : stored.publishedAtMillis();
    if (publishedAtMillis == null && mayBePublished()) {
      publishedAtMillis = publication.requestedAtMillis();
    }
    Long finishedAtMillis = stored == null ? null : stored.finishedAtMillis();
    if (finishedAtMillis == null && outcome != SwapOutcome.PENDING) {
      finishedAtMillis = epochMillis;
    }
    List<Flag> flags = new ArrayList<>(tableFlags);
    if (isAbandoned) {
      flags.add(Flag.ABANDONED);
    }
    if (stored != null && stored.flags().contains(Flag.RENUMBERED)) {
      flags.add(Flag.RENUMBERED);
    }
    if (outcome != SwapOutcome.LIVE && publishedAtMillis != null && !wasActivated()) {
      // No witness shows that it was never delivered, so its successor must be announced.
      flags.add(Flag.FULLY_STAGED);
    }
    VersionRecord own =
        tables.stream()
            .filter(table -> table.name.equals(publication.table()))
            .flatMap(table -> Stream.ofNullable(table.storedVersions.get(number)))
            .findAny()
            .orElse(null);
    return new VersionRecord(
        publication,
        state,
        outcome,
        reason,
        flags.stream().sorted().toList(),
        publishedAtMillis,
        getActivationTimes(epochMillis),
        finishedAtMillis,
        own == null ? null : own.latency(),
        own == null ? List.of() : own.aliasKeys(),
        List.of(),
        stored != null && stored.hasPassedCanary());
  }

  private Map<String, Long> getActivationTimes(long epochMillis) {
    Map<String, Long> times = new TreeMap<>(stored == null ? Map.of() : stored.activatedAtMillis());
    if (phase != null && !isDownloading()) {
      tables.stream()
          .flatMap(table -> table.getRouting().activeVersions().entrySet().stream())
          .filter(
              zone -> zone.getValue() == number || (times.isEmpty() && zone.getValue() > number))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(zone -> times.putIfAbsent(zone, epochMillis));
    }
    return times;
  }

  private boolean hasActivePredecessor() {
    return tables.stream()
        .flatMap(table -> table.getRouting().versions().stream())
        .anyMatch(other -> other.version() < number && other.phase() == VersionPhase.ACTIVATED);
  }

  /** Requires that the routing lacks the version, and that no history has its outcome. */
  private boolean wasRejected() {
    if (stored == null) {
      // Releases up to 0.3.0 record only the build of the last failed publish.
      return findKind() == null
          && tables.stream()
              .anyMatch(table -> {
                PublishRejection failure = table.witness.settings().failedPublish();
                return failure != null
                    && number == table.publications.lastKey()
                    && failure.buildId().equals(table.getBuildId(number));
              });
    }
    // The same leader removed it from the routing later, and left nothing in its place.
    return stored.stage() == VersionState.STAGING
        && routing.revision() > storedRevision
        && Routing.getEpoch(routing.revision()) == Routing.getEpoch(storedRevision)
        && tables.stream().noneMatch(table -> table.getRouting().hasPublishedVersion());
  }
}
