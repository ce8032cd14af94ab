package io.flipstore.server.lookup.catalog;

import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.server.lookup.disk.OpenPartition;
import org.jspecify.annotations.Nullable;

/** A {@link ServedVersion} in the form that lookups read without allocating. Immutable. */
public final class CatalogEntry {
  public final ServedVersion served;
  public final long version;

  /** The qualified build id, which names the table too. */
  public final long buildId;

  public final KeyHasher hasher;
  public final VersionTraffic traffic;
  private final @Nullable OpenPartition[] partitions;

  @SuppressWarnings(
      "ReferenceEquality") // Most heartbeats change only leases, and must do no work per partition.
  CatalogEntry(ServedVersion served, long buildId, @Nullable CatalogEntry earlier) {
    this.served = served;
    traffic = earlier == null ? new VersionTraffic() : earlier.traffic;
    version = served.version();
    this.buildId = buildId;
    hasher = new KeyHasher(served.hashSeed());
    partitions =
        earlier != null
                && earlier.served.partitions() == served.partitions()
                && earlier.served.hashSeed() == served.hashSeed()
                && earlier.partitions.length == served.partitionCount()
            ? earlier.partitions
            : indexPartitions(served);
  }

  private static @Nullable OpenPartition[] indexPartitions(ServedVersion served) {
    @Nullable OpenPartition[] partitions = new OpenPartition[served.partitionCount()];
    served
        .partitions()
        .forEach((index, partition) -> {
          // A file with another seed or hash range would answer "absent" for a present key.
          PartitionSpec expected =
              new PartitionSpec(
                  served.buildId(), served.hashSeed(), index, served.partitionCount());
          if (!partition.getIndex().getSpec().equals(expected)) {
            throw new IllegalArgumentException(
                partition.getPath()
                    + " holds "
                    + partition.getIndex().getSpec()
                    + ", expected "
                    + expected);
          }
          partitions[index] = partition;
        });
    return partitions;
  }

  public @Nullable OpenPartition findPartition(long hash) {
    return partitions[KeyHasher.getPartition(hash, partitions.length)];
  }

  /** Returns why this version may not be answered at {@code nowNanos}, or null if it may. */
  public @Nullable ErrorCode findRefusal(long nowNanos) {
    if (served.isRetired()) {
      return ErrorCode.VERSION_RETIRED;
    }
    return nowNanos < served.leaseExpiryNanos() ? null : ErrorCode.LEASE_EXPIRED;
  }
}
