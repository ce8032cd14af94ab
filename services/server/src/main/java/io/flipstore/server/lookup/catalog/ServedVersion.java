package io.flipstore.server.lookup.catalog;

import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.protocol.BuildId;
import io.flipstore.server.lookup.disk.OpenPartition;
import java.util.Map;

/**
 * What a server holds of one version, and whether it may answer from it.
 *
 * @param partitions the open files, by partition index
 * @param leaseExpiryNanos the {@code BootClock} time at which answers stop; {@link Long#MIN_VALUE}
 *     for no lease
 * @param successorVersion the newer version that an error names once this one is retired or its
 *     lease has expired, or 0
 */
public record ServedVersion(
    String table,
    long version,
    BuildId buildId,
    long hashSeed,
    int partitionCount,
    Map<Integer, OpenPartition> partitions,
    long leaseExpiryNanos,
    long successorVersion,
    boolean isRetired,
    SuppressionList suppressionList) {

  /** Creates a version without suppressed keys. */
  public ServedVersion(
      String table,
      long version,
      BuildId buildId,
      long hashSeed,
      int partitionCount,
      Map<Integer, OpenPartition> partitions,
      long leaseExpiryNanos,
      long successorVersion,
      boolean isRetired) {
    this(
        table,
        version,
        buildId,
        hashSeed,
        partitionCount,
        partitions,
        leaseExpiryNanos,
        successorVersion,
        isRetired,
        SuppressionList.EMPTY);
  }
}
