package io.flipstore.reconciler.state;

import io.flipstore.protocol.BuildId;

/** A build whose deletion from the bucket has started and has not finished. */
public record BuildDeletion(String table, BuildId buildId) {}
