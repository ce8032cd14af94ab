package io.flipstore.server.cluster;

import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.lookup.LookupServer;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.routing.RoutingValidity;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.storage.Inventory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Combines routing, leases and open files into the catalog of the read path. Thread-safe.
 *
 * <p>A change is installed in the catalog before the getters return it. So a heartbeat never
 * reports a partition or a lease that a lookup would not find.
 */
public final class ServingState {
  private static final Logger LOG = LoggerFactory.getLogger(ServingState.class);

  /** The age that clients are told of routing that no coordinator has confirmed to this process. */
  private static final Duration UNCONFIRMED_AGE = Duration.ofDays(1);

  /** How long confirmed routing is valid without a lease, as in a cluster with no tables. */
  private static final Duration MIN_ROUTING_LIFETIME = Duration.ofSeconds(3);

  private final Readiness readiness = new Readiness();
  private final String serverId;
  private final RoutingStore routingStore;
  private final RoutingLog clientRouting;
  private final LookupServer lookupServer;
  private volatile ClusterView view = ClusterView.EMPTY;
  private volatile Inventory inventory = Inventory.EMPTY;
  private volatile Map<String, LoadedLists> listsByTable = Map.of();
  private volatile Runnable routingListener = () -> {};

  /** {@code clientRouting} is the log that {@code lookupServer} relays to clients. */
  public ServingState(
      String serverId,
      RoutingStore routingStore,
      RoutingLog clientRouting,
      LookupServer lookupServer) {
    this.serverId = serverId;
    this.routingStore = routingStore;
    this.clientRouting = clientRouting;
    this.lookupServer = lookupServer;
  }

  public ClusterView getView() {
    return view;
  }

  public Inventory getInventory() {
    return inventory;
  }

  public synchronized void setInventory(Inventory next) {
    installCatalog(view, next, listsByTable);
  }

  /** Sets what is called after a new routing has been installed. It must not block. */
  public void setRoutingListener(Runnable listener) {
    routingListener = listener;
  }

  public LoadedLists getSuppressionLists(String table) {
    return listsByTable.getOrDefault(table, LoadedLists.EMPTY);
  }

  public synchronized void setSuppressionLists(String table, LoadedLists lists) {
    Map<String, LoadedLists> next = new HashMap<>(listsByTable);
    next.put(table, lists);
    installCatalog(view, inventory, next);
  }

  /**
   * Returns whether the server has the version's suppression list, without which it is not ready.
   */
  public boolean hasSuppressionList(ServerAssignment.AssignedVersion version) {
    return getSuppressionLists(version.build().table()).findList(version.routing()) != null;
  }

  public synchronized void applyResponse(HeartbeatResponse response, long sentNanos)
      throws IOException {
    boolean hadOverride = view.leases().getOverrideRemainingMillis(sentNanos) > 0;
    if (response.rejection() != null) {
      installView(new ClusterView(view.assignment(), LeaseTable.EMPTY, false, null), List.of());
    } else {
      ServerAssignment assignment = applyRouting(response.routingUpdates(), sentNanos);
      LeaseTable leases = LeaseTable.fromLeases(response.leases(), sentNanos);
      installView(
          new ClusterView(
              assignment,
              hadOverride ? leases.keepOverride(view.leases(), assignment.getRouting()) : leases,
              response.usesTransferTurns(),
              sentNanos),
          response.routingUpdates());
    }
    if (hadOverride && view.leases().getOverrideRemainingMillis(sentNanos) == 0) {
      LOG.warn("Lease override ended: the coordinators answered a heartbeat");
    }
  }

  /**
   * Answers from every version that is not retired until {@code expiryNanos}, or until the
   * coordinators reject this server or decide the lease of every active version.
   *
   * @param routingSnapshot used if it is newer than this server's own routing; may be empty
   */
  public synchronized void overrideLeases(byte[] routingSnapshot, long nowNanos, long expiryNanos)
      throws IOException {
    List<byte[]> snapshots =
        Stream.of(routingStore.getWitness().routingSnapshot(), routingSnapshot)
            .filter(snapshot -> snapshot.length > 0)
            .toList();
    installView(
        new ClusterView(
            applyRouting(snapshots, nowNanos),
            view.leases().withOverride(expiryNanos),
            view.usesTransferTurns(),
            view.confirmedAtNanos()),
        snapshots);
  }

  public boolean isReady(long nowNanos) {
    return readiness.isReady(view, nowNanos)
        && view.assignment().getActiveVersions().stream().allMatch(this::hasSuppressionList);
  }

  private ServerAssignment applyRouting(List<byte[]> updates, long nowNanos) throws IOException {
    return view.assignment().withRouting(routingStore.applyUpdates(updates, nowNanos), serverId);
  }

  private void installView(ClusterView next, List<byte[]> routingUpdates) {
    installCatalog(next, inventory, listsByTable);
    Routing routing = next.assignment().getRouting();
    if (routing.revision() > clientRouting.getRouting().revision()) {
      clientRouting.publish(routing, routingUpdates);
      routingListener.run();
    }
    long confirmedAtNanos =
        Objects.requireNonNullElse(
            next.confirmedAtNanos(), BootClock.readNanos() - UNCONFIRMED_AGE.toNanos());
    LeaseTable granted = next.leases().withOverride(LeaseTable.NO_LEASE);
    lookupServer.confirmRouting(
        new RoutingValidity(
            confirmedAtNanos,
            next.assignment().getVersions().stream()
                .filter(version -> version.routing().phase() == VersionPhase.ACTIVATED)
                .mapToLong(version ->
                    granted.getExpiryNanos(version.build().table(), version.routing().version()))
                .reduce(Long.MAX_VALUE, Math::min),
            Math.max(
                granted.getLastExpiryNanos(), confirmedAtNanos + MIN_ROUTING_LIFETIME.toNanos()),
            next.leases().getOverrideExpiryNanos()));
  }

  private void installCatalog(
      ClusterView nextView, Inventory nextInventory, Map<String, LoadedLists> nextLists) {
    List<ServedVersion> catalog = new ArrayList<>();
    for (ServerAssignment.AssignedVersion version : nextView.assignment().getVersions()) {
      if (!version.routing().isPublished()) {
        continue; // Not even a lease override may expose a staged build.
      }
      String table = version.build().table();
      VersionRouting routing = version.routing();
      SuppressionList list = nextLists.getOrDefault(table, LoadedLists.EMPTY).findList(routing);
      catalog.add(
          new ServedVersion(
              table,
              routing.version(),
              routing.buildId(),
              routing.hashSeed(),
              routing.partitionCount(),
              version.isRetained() || list == null
                  ? Map.of()
                  : nextInventory.getPartitions(version.build(), routing),
              nextView.leases().getExpiryNanos(table, routing.version()),
              version.isRetained()
                  ? nextView.assignment().findActivatedSuccessor(version)
                  : nextView.leases().getSuccessorVersion(table, routing.version()),
              version.isRetained(),
              Objects.requireNonNullElse(list, SuppressionList.EMPTY)));
    }
    lookupServer.setCatalog(catalog);
    view = nextView;
    inventory = nextInventory;
    listsByTable = nextLists;
    readiness.updateProgress(nextView.assignment(), nextInventory, BootClock.readNanos());
  }
}
