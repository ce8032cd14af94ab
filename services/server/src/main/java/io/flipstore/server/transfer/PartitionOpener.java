package io.flipstore.server.transfer;

import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.nio.file.Path;

/** Opens a local partition file for lookups, and verifies its index. */
@FunctionalInterface
public interface PartitionOpener {
  OpenPartition openPartition(Volume volume, FileKey file, Path path) throws IOException;
}
