package io.flipstore.lakehouse;

import org.jspecify.annotations.Nullable;

/**
 * Which snapshot of a table to read.
 *
 * @param name a Delta Lake version, or an Iceberg snapshot id, branch or tag; null for the current
 * @param usesNewestMetadata whether to read the directory of an Iceberg table that a catalog
 *     manages by its highest metadata file. That saves asking the catalog. It is off because that
 *     file may belong to a commit that failed or is in progress, so turn it on only if the writer
 *     has succeeded and no other is running. See journal/lakehouse-inputs.md.
 */
public record SnapshotSelection(@Nullable String name, boolean usesNewestMetadata) {
  public static final SnapshotSelection CURRENT = new SnapshotSelection(null, false);
}
