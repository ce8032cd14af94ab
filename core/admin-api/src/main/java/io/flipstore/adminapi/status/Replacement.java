package io.flipstore.adminapi.status;

/**
 * Why the builds of a version that went live are no longer the published ones.
 *
 * @param outcome ROLLED_BACK, REPLACED or DROPPED
 */
public record Replacement(SwapOutcome outcome, String reason) {}
