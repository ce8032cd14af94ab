package io.flipstore.adminapi.admin;

/** {@code isForced} purges a table although its last publish failed. */
public record PurgeRequest(boolean isForced) {}
