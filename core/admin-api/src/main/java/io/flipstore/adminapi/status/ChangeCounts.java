package io.flipstore.adminapi.status;

import io.flipstore.protocol.BuildId;

/** The exact numbers of keys that a build adds to, removes from and changes in another build. */
public record ChangeCounts(
    BuildId againstBuildId, long addedCount, long removedCount, long changedCount) {}
