package io.flipstore.adminapi.status;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One table.
 *
 * @param dataset null for a lone table
 * @param activeVersions for each zone, the version that its clients ask for
 * @param dataAgeMillis the age of the oldest active build, from its data time if it has one and
 *     from its creation otherwise; a rollback does not reset it
 * @param coverage the replicas of each zone's active version. A new leader omits a zone until its
 *     servers have reported, for at most two server timeouts
 * @param versions in ascending order
 * @param lastRejection the latest refused publish, unless a publish or a requested rollback
 *     followed it
 * @param purgePendingServerIds the servers that may still hold files of a purged build
 * @param swapFailure null unless the last publish was rejected or rolled back automatically
 * @param suppression that of the newest list; null if the table never had one
 */
public record TableStatus(
    String name,
    @Nullable String dataset,
    boolean isFrozen,
    boolean isDropped,
    TablePolicy policy,
    Map<String, Long> activeVersions,
    @Nullable Long dataAgeMillis,
    List<ZoneCoverage> coverage,
    List<VersionStatus> versions,
    @Nullable StagedBuildStatus stagedBuild,
    @Nullable PublishRejection lastRejection,
    List<String> purgePendingServerIds,
    @Nullable String swapFailure,
    @Nullable SuppressionStatus suppression) {}
