package io.flipstore.adminapi.status;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the cluster. In this package, components named {@code ...AtMillis} are epoch
 * milliseconds and are for display only.
 *
 * @param isRepairSuspended whether the leader hears from too few servers to trust its own view
 * @param tables the tables that are not dropped, each with only the versions that servers hold and
 *     its newest version
 * @param events the most recent events, oldest first
 * @param bucketProblem why the leader cannot read the bucket
 * @param featureLevel the level that every coordinator and server must support
 * @param cleanupProblem why the deletion of old builds from the bucket fails or waits
 */
public record ClusterStatus(
    String clusterId,
    long revision,
    boolean isRepairSuspended,
    List<ZoneStatus> zones,
    List<TableStatus> tables,
    List<ServerStatus> servers,
    List<PublishResult> waitingPublishes,
    List<ClusterEvent> events,
    @Nullable String bucketProblem,
    int featureLevel,
    @Nullable String cleanupProblem) {
  /** A status without a cleanup problem, which the reconciler does not know. */
  public ClusterStatus(
      String clusterId,
      long revision,
      boolean isRepairSuspended,
      List<ZoneStatus> zones,
      List<TableStatus> tables,
      List<ServerStatus> servers,
      List<PublishResult> waitingPublishes,
      List<ClusterEvent> events,
      @Nullable String bucketProblem,
      int featureLevel) {
    this(
        clusterId,
        revision,
        isRepairSuspended,
        zones,
        tables,
        servers,
        waitingPublishes,
        events,
        bucketProblem,
        featureLevel,
        null);
  }

  public ClusterStatus withCleanupProblem(@Nullable String problem) {
    return new ClusterStatus(
        clusterId,
        revision,
        isRepairSuspended,
        zones,
        tables,
        servers,
        waitingPublishes,
        events,
        bucketProblem,
        featureLevel,
        problem);
  }

  public ClusterStatus addWaitingPublishes(List<PublishResult> publishes) {
    return new ClusterStatus(
        clusterId,
        revision,
        isRepairSuspended,
        zones,
        tables,
        servers,
        Stream.concat(waitingPublishes.stream(), publishes.stream()).toList(),
        events,
        bucketProblem,
        featureLevel,
        cleanupProblem);
  }
}
