package io.flipstore.server.transfer;

import io.flipstore.protocol.BuildId;
import io.flipstore.server.lookup.OpenPartition;
import java.io.IOException;
import java.nio.file.Path;

/** Opens a local partition file for lookups, and verifies its index. */
@FunctionalInterface
public interface PartitionOpener {
  OpenPartition openPartition(Path path, BuildId buildId, int partition) throws IOException;
}
