package io.flipstore.adminapi.heartbeat;

import io.flipstore.adminapi.status.ProcessStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the leader needs to know of one server. Each heartbeat replaces the one before,
 * so a new leader rebuilds its soft state from one round.
 *
 * @param sequence grows with each heartbeat of one incarnation, so that a delayed one is ignored
 * @param isStopping whether the process should leave rotation: it is shutting down, or its
 *     certificate has expired
 * @param routingRevision the revision that the server holds now; the response has the updates since
 * @param routingDigests {@code RoutingLog.getDigests()} at that revision; null in a delta with the
 *     revision of its base
 * @param highestRevision the highest revision that this data directory has ever seen
 * @param builds the builds that the server holds or is downloading
 * @param versions the versions on which the server holds a lease
 * @param isRoutingUnstored whether the server failed to write that routing to its disk, and so is
 *     no witness of it
 * @param hasUnscannedDisk whether an unavailable disk may hold builds that {@code builds} lacks
 * @param acceptsDatagrams whether the server has bound its datagram port
 * @param traffic null if it had no lookups, and from release 0.4.0
 */
public record Heartbeat(
    ServerIdentity identity,
    long sequence,
    boolean isStopping,
    long routingRevision,
    @Nullable List<Long> routingDigests,
    long highestRevision,
    ServerResources resources,
    List<BuildReport> builds,
    List<VersionReport> versions,
    boolean isRoutingUnstored,
    boolean hasUnscannedDisk,
    ProcessStatus process,
    boolean acceptsDatagrams,
    @Nullable TrafficReport traffic) {
  /** Returns a copy without users' keys, which may be kept. */
  public Heartbeat withoutTraffic() {
    return copyWith(routingDigests, builds, null);
  }

  Heartbeat withInventory(@Nullable List<Long> newDigests, List<BuildReport> newBuilds) {
    return copyWith(newDigests, newBuilds, traffic);
  }

  private Heartbeat copyWith(
      @Nullable List<Long> newDigests,
      List<BuildReport> newBuilds,
      @Nullable TrafficReport newTraffic) {
    return new Heartbeat(
        identity,
        sequence,
        isStopping,
        routingRevision,
        newDigests,
        highestRevision,
        resources,
        newBuilds,
        versions,
        isRoutingUnstored,
        hasUnscannedDisk,
        process,
        acceptsDatagrams,
        newTraffic);
  }
}
