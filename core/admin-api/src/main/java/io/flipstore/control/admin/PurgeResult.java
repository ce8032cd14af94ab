package io.flipstore.control.admin;

import io.flipstore.protocol.BuildId;
import java.util.List;

/**
 * The result of one step of a purge.
 *
 * @param buildIds the builds that the step marked or deleted
 * @param isBucketPurged whether the table's old builds are gone from the bucket
 */
public record PurgeResult(List<BuildId> buildIds, boolean isBucketPurged) {}
