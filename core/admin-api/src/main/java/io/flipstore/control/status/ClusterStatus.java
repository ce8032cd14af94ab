package io.flipstore.control.status;

import java.util.List;

/**
 * The leader's view of the cluster. In this package, components named {@code ...AtMillis} are epoch
 * milliseconds and are for display only.
 *
 * @param isRepairSuspended whether the leader hears from too few servers to trust its own view
 * @param tables the tables that are not dropped, each with only the versions that servers hold and
 *     its newest version
 * @param events the most recent events under this leader, oldest first
 */
public record ClusterStatus(
    String clusterId,
    long revision,
    boolean isRepairSuspended,
    List<ZoneStatus> zones,
    List<TableStatus> tables,
    List<ServerStatus> servers,
    List<PublishResult> waitingPublishes,
    List<ClusterEvent> events) {}
