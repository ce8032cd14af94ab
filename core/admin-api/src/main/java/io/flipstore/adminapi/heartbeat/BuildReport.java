package io.flipstore.adminapi.heartbeat;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server's files of one build. A build is reported until its last file is deleted.
 *
 * @param readyPartitions the partitions that are verified, on disk and open, in ascending order
 * @param partialBytes the bytes received so far of partitions that are not ready
 * @param problem the latest download or integrity failure that is still unresolved
 */
public record BuildReport(
    String table,
    BuildId buildId,
    List<Integer> readyPartitions,
    long partialBytes,
    @Nullable String problem) {
  public BuildReport {
    readyPartitions = IntList.copyOf(readyPartitions);
  }
}
