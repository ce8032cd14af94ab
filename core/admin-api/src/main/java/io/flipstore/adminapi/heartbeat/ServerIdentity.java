package io.flipstore.adminapi.heartbeat;

import java.util.List;
import java.util.Objects;

/**
 * The facts about a server that are fixed while its process runs.
 *
 * @param incarnation a random number chosen at process start
 * @param diskId a random number chosen when the data directory was created
 * @param copyIds identifies each file-level copy that leads from the original with {@code diskId}
 *     to this data directory, oldest first; empty for the original
 * @param maxFormatVersion the newest partition file format that the server reads
 * @param fallbacks one message for each fast path (io_uring, direct I/O) that is unavailable
 */
public record ServerIdentity(
    String clusterId,
    String id,
    String zone,
    long incarnation,
    long diskId,
    List<Long> copyIds,
    String lookupAddress,
    String httpAddress,
    int maxFormatVersion,
    List<String> fallbacks) {
  public ServerIdentity {
    copyIds =
        List.copyOf(
            Objects.requireNonNull(
                copyIds, "copy_ids is required. Servers before release 0.4.0 must be upgraded"));
  }
}
