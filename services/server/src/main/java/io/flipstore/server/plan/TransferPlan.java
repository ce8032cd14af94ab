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
 * @param downloads the missing partitions of those pending builds that may be downloaded now, in
 *     the order of their priority
 * @param urgentBuilds the pending builds that are downloaded at full speed
 * @param deadlineBytesPerSecond the rate, while transfers run, that finishes each swap by half of
 *     its deadline
 * @param floorBytesPerSecond the rate, while transfers run, that meets each deadline with a margin
 * @param isDownloadingReplica whether one of the downloads is of a served version, as in a drain
 */
public record TransferPlan(
    Map<BuildKey, BitSet> unassignedPartitions,
    Set<BuildKey> pendingBuilds,
    SequencedMap<BuildKey, BitSet> downloads,
    boolean hasTurn,
    boolean isScrubPermitted,
    Set<BuildKey> urgentBuilds,
    long deadlineBytesPerSecond,
    long floorBytesPerSecond,
    boolean isDownloadingReplica) {}
