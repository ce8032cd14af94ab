package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.Feature;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.SuppressionStatus;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Withdrawal;
import io.flipstore.reconciler.status.SwapProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Brings each table's newest suppression list into service.
 *
 * <p>A command only replaces the table's list, and {@link Dataset#reserveVersion} gives every new
 * version the lists of that moment. A served version with an older list is <i>outdated</i>. Each
 * tick replaces the outdated versions if no other swap must finish first: the live builds are
 * published again, and a downloading version is numbered again behind them. So changes are batched,
 * and a new leader or a restore needs no record of a change in progress.
 *
 * <p>The routing keeps the build of a renumbered version as version -2 meanwhile, and the
 * suppression inherits the live version's expiry. While a publish is downloading or waits for
 * admission, suppressions are 2.5 s apart.
 */
public final class Suppressions {
  /** The time that a publish gets between two suppressions, to be admitted or to download. */
  private static final long MIN_INTERVAL_MILLIS = 2_500;

  private static final int MAX_WITHDRAWAL_COUNT = 256;
  private static final int MAX_NAMED_SERVER_COUNT = 10;

  /** By table and by the sequence of a list, when the versions with older lists were withdrawn. */
  private final Map<String, NavigableMap<Long, Withdrawal>> withdrawalsByTable = new HashMap<>();

  private final Cluster cluster;
  private final VersionLedger ledger;
  private final Publisher publisher;
  private final SwapProgress progress;

  public Suppressions(
      Cluster cluster, VersionLedger ledger, Publisher publisher, SwapProgress progress) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.publisher = publisher;
    this.progress = progress;
  }

  /**
   * Makes an uploaded list the table's newest, and returns whether that was still {@code
   * baseDigest}. A list that was derived from another would lose keys.
   */
  public boolean replaceList(Table table, String baseDigest, String digest, int keyCount) {
    SuppressionListId base = table.getSuppressionList();
    if (!base.digest().equals(baseDigest)) {
      return false;
    }
    if (!digest.equals(baseDigest)) {
      cluster.featureLevel.enableFeature(Feature.SUPPRESSION, cluster.fleet.getServers());
      long sequence = Math.max(base.sequence() + 1, cluster.requestRevision());
      table.setSuppressionList(new SuppressionListId(sequence, keyCount, digest));
      cluster.events.addInfo("Table %s has %d suppressed keys", table.name, keyCount);
    }
    return true;
  }

  /** Call it after the dataset's other decisions of a tick. */
  public void advanceDataset(Dataset dataset) {
    if (dataset.getTables().stream().allMatch(table -> table.getSuppressionList().isNone())) {
      return;
    }
    liftUnusedExpiry(dataset);
    boolean isLiveOutdated = isLiveVersionOutdated(dataset);
    DatasetVersion downloading = dataset.findNewest(VersionState.STAGING);
    DatasetVersion blocker = findBlockingVersion(dataset);
    if (blocker != null && blocker.isSuppression()) {
      dataset.lastSuppressionMillis = cluster.nowMillis;
    } else if (blocker == null
        && (isLiveOutdated || (downloading != null && isOutdated(downloading)))
        && !yieldsToPublish(dataset)) {
      if (isLiveOutdated) {
        publishLiveBuilds(dataset, downloading);
      } else if (downloading != null) {
        ledger.reserveRetry(downloading, /* isRenumbering= */ true);
        cluster.updatePlacementRoles();
      }
      dataset.lastSuppressionMillis = cluster.nowMillis;
    }
    dataset.getTables().forEach(this::recordWithdrawal);
  }

  /** Describes the change that made the list with {@code sequence}. */
  public SuppressionStatus getStatus(Table table, long sequence) {
    SuppressionListId list = table.getSuppressionList();
    if (sequence > list.sequence()) {
      throw new AdminException(
          AdminException.Code.NOT_FOUND,
          "Table '%s' has no suppression list with sequence %d".formatted(table.name, sequence));
    }
    String keyColumn =
        table.getVersions().isEmpty()
            ? null
            : table.getVersions().getLast().publication.build().keyColumn();
    if (sequence <= 0) {
      return new SuppressionStatus(list, null, List.of(), keyColumn);
    }
    Map.Entry<Long, Withdrawal> withdrawal = getWithdrawals(table).ceilingEntry(sequence);
    if (withdrawal == null) {
      return new SuppressionStatus(list, describeWait(table.getDataset()), List.of(), keyColumn);
    }
    List<String> ids = withdrawal.getValue().getPendingServerIds(cluster);
    return new SuppressionStatus(
        list, ids.isEmpty() ? null : describePendingServers(ids), ids, keyColumn);
  }

  private void publishLiveBuilds(Dataset dataset, @Nullable DatasetVersion downloading) {
    List<Version> live = dataset.getLiveVersions();
    long expiryMillis = downloading == null ? 0 : LeaseIssuer.estimateSwapExpiryMillis(downloading);
    long number = cluster.getNextVersionNumber(dataset);
    DatasetVersion version =
        ledger.republishBuilds(
            live,
            VersionKind.SUPPRESSION,
            "",
            "it is numbered again as version %d, behind the suppression in version %d"
                .formatted(number + 1, number),
            downloading);
    if (live.stream().allMatch(source -> source.datasetVersion.isVerified())) {
      version.markCanaryPassed();
    }
    if (downloading != null) {
      // The deadline of a swap is the expiry of the version that it replaces.
      version.expiry.limitTo(expiryMillis);
    }
  }

  /** A suppression must not expire if the renumbered version is rejected, or lacks its record. */
  private void liftUnusedExpiry(Dataset dataset) {
    List<DatasetVersion> served =
        dataset.getPlacedVersions().stream().filter(DatasetVersion::isServed).toList();
    DatasetVersion newest = served.isEmpty() ? null : served.getLast();
    if (newest != null
        && newest.isSuppression()
        && (dataset.findNewest(VersionState.RESERVED) == null
            || cluster.nowMillis
                >= newest.expiry.getSafeMillis() - cluster.timing.downloadMarginMillis)
        && dataset.getVersions().reversed().stream()
            .takeWhile(later -> later.number > newest.number)
            .noneMatch(DatasetVersion::wasPublished)) {
      newest.expiry.removeLimit();
    }
  }

  /**
   * An older active version counts too, since only a suppression moves the clients of an
   * unreachable zone away from it before the deadline.
   */
  private static boolean isLiveVersionOutdated(Dataset dataset) {
    List<DatasetVersion> active = dataset.getVersionsInState(VersionState.ACTIVE);
    return dataset.getLiveVersions().stream().anyMatch(Suppressions::isOutdated)
        || (active.stream().anyMatch(Suppressions::isOutdated)
            && !active.getLast().isSuppression());
  }

  private static boolean isOutdated(DatasetVersion version) {
    return version.getTableVersions().stream().anyMatch(Suppressions::isOutdated);
  }

  private static boolean isOutdated(Version version) {
    return !version.publication.suppressionList().equals(version.table.getSuppressionList());
  }

  /** Returns the oldest version whose swap must go on before a suppression can start. */
  private @Nullable DatasetVersion findBlockingVersion(Dataset dataset) {
    DatasetVersion active = dataset.findNewest(VersionState.ACTIVE);
    if (active != null && active.isPending() && !canSupersede(active)) {
      return active;
    }
    DatasetVersion downloading = dataset.findNewest(VersionState.STAGING);
    return downloading != null && !canRenumber(downloading)
        ? downloading
        : dataset.findNewest(VersionState.RESERVED);
  }

  /**
   * Until its canary check has ended, a suppression would carry an unchecked build to every zone.
   * And each flip postpones the one that a suppression forces on an unreachable zone.
   */
  private boolean canSupersede(DatasetVersion active) {
    return Rollout.waitsOnlyForUnreachableZones(cluster, active)
        && !active.isAwaitingClients()
        && (!active.isSuppression()
            || cluster.fleet.getZones().stream()
                .allMatch(zone ->
                    zone.isReachable
                        || active.isActiveIn(zone)
                        || active.getDataset().getActiveVersions(zone).isEmpty()));
  }

  /** A version that is about to flip or to be rolled back goes first, or it might never. */
  private boolean canRenumber(DatasetVersion downloading) {
    return downloading.kind == VersionKind.PUBLISH
        && LeaseIssuer.estimateSwapExpiryMillis(downloading) - cluster.nowMillis
            > cluster.timing.downloadMarginMillis + cluster.timing.serverTimeoutMillis
        && cluster.fleet.getActiveZones().stream()
            .filter(zone -> zone.isReachable)
            .flatMap(zone ->
                downloading.getTableVersions().stream()
                    .map(version -> new Coverage(cluster.getPlacement(version), zone)))
            .anyMatch(coverage -> !coverage.isComplete() || coverage.isGrowing());
  }

  private boolean yieldsToPublish(Dataset dataset) {
    return cluster.nowMillis - dataset.lastSuppressionMillis < MIN_INTERVAL_MILLIS
        && (dataset.findNewest(VersionState.STAGING) != null
            || publisher.getWaitingRequests().stream()
                .anyMatch(request -> dataset.equals(cluster.findDataset(request.table()))));
  }

  private void recordWithdrawal(Table table) {
    long oldestSequence =
        table.getPlacedVersions().stream()
            .filter(version -> version.getState() != VersionState.RETAINED)
            .mapToLong(version -> version.publication.suppressionList().sequence())
            .reduce(table.getSuppressionList().sequence(), Math::min);
    NavigableMap<Long, Withdrawal> withdrawals = getWithdrawals(table);
    if (oldestSequence > 0 && !withdrawals.containsKey(oldestSequence)) {
      withdrawals.put(oldestSequence, new Withdrawal(cluster.requestRevision(), cluster.nowMillis));
      if (withdrawals.size() > MAX_WITHDRAWAL_COUNT) {
        withdrawals.pollFirstEntry(); // Its callers then wait for a later one.
      }
    }
  }

  private NavigableMap<Long, Withdrawal> getWithdrawals(Table table) {
    return withdrawalsByTable.computeIfAbsent(table.name, _ -> new TreeMap<>());
  }

  private String describeWait(Dataset dataset) {
    DatasetVersion blocker = findBlockingVersion(dataset);
    DatasetVersion pending = blocker != null ? blocker : dataset.findNewest(VersionState.ACTIVE);
    return pending == null || !pending.isPending()
        ? "waiting for a version with the list to start"
        : "waiting for the swap to version "
            + pending.number
            + ": "
            + progress.describeWait(pending);
  }

  private static String describePendingServers(List<String> ids) {
    return "these servers have not confirmed it, and may answer from an older version until their leases end: "
        + ids.stream().limit(MAX_NAMED_SERVER_COUNT).collect(Collectors.joining(", "))
        + (ids.size() > MAX_NAMED_SERVER_COUNT ? " and others" : "");
  }
}
