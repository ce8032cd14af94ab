package io.flipstore.objectstore;

import org.jspecify.annotations.Nullable;

/**
 * The witness that a table was dropped, so that a restore does not serve it again.
 *
 * @param zxid the ZooKeeper transaction that holds the drop
 */
public record DropRecord(long highestVersion, @Nullable Long zxid) {}
