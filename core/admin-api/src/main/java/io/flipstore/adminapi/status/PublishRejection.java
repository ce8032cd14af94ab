package io.flipstore.adminapi.status;

import io.flipstore.protocol.BuildId;

/** A publish that was refused before it took a version number. */
public record PublishRejection(BuildId buildId, String reason, long rejectedAtMillis) {}
