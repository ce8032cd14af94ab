package io.flipstore.server.plan;

import io.flipstore.server.storage.BuildKey;
import java.util.BitSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * What a server should do with its files now.
 *
 * @param unassignedPartitions the held partitions to delete, for each local build; no entry while
 *     the routing is too old to delete by
 * @param pendingBuilds the builds that lack a file
 * @param downloads the missing partitions of those pending builds that may be downloaded now, most
 *     urgent build first
 * @param isOutOfTurn whether clients expect this server to be idle
 * @param requiredBytesPerSecond the rate that the deadlines need while transfers run
 */
public record TransferPlan(
    Map<BuildKey, BitSet> unassignedPartitions,
    Set<BuildKey> pendingBuilds,
    SequencedMap<BuildKey, BitSet> downloads,
    boolean hasTurn,
    boolean isScrubPermitted,
    boolean isOutOfTurn,
    long requiredBytesPerSecond) {}
