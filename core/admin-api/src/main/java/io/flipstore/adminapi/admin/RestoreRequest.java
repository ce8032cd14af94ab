package io.flipstore.adminapi.admin;

/**
 * Asks a gated coordinator to rebuild the cluster's state from the bucket and the servers.
 *
 * @param isForced whether to continue although no majority of the servers answers
 */
public record RestoreRequest(boolean isForced) {}
