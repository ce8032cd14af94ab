package io.flipstore.adminapi.status;

import io.flipstore.protocol.BuildId;
import org.jspecify.annotations.Nullable;

/**
 * What a requested publish changes in one table that has a version.
 *
 * @param liveBuildId the build that the publish is compared with
 * @param counts null if the builder recorded none. They may be against another build.
 */
public record PlannedChanges(String table, BuildId liveBuildId, @Nullable ChangeCounts counts) {}
