package io.flipstore.reconciler.restore;

/**
 * The bucket's copy of a part of the durable state.
 *
 * @param revision the routing revision of the commit that it was taken from
 */
public record Snapshot<T>(long revision, T value) {}
