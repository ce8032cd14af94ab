package io.flipstore.adminapi.heartbeat;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A version that a server would answer now, from its ready partitions. The two remaining times are
 * as of sending, and are witnesses for a new leader.
 *
 * @param deadlineRemainingMillis what is left of the last {@link Lease#deadlineRemainingMillis()}
 * @param lookupsPerSecond the recent rate of lookups of this version on this server
 * @param isWarmingCache whether the server is still loading the hot keys of the previous version
 * @param canary null unless the version is replacing another and the server has compared them
 */
@JsonInclude(NON_NULL)
public record VersionReport(
    String table,
    long version,
    long leaseRemainingMillis,
    @Nullable Long deadlineRemainingMillis,
    double lookupsPerSecond,
    @JsonInclude(NON_DEFAULT) boolean isWarmingCache,
    @Nullable CanaryReport canary) {}
