package io.flipstore.format;

import io.flipstore.protocol.BuildId;
import java.util.Optional;

/**
 * Identifies the patch of one partition.
 *
 * @param targetBytes the size of the file that the patch produces
 */
public record PatchSpec(BuildId buildId, BuildId baseBuildId, int partition, long targetBytes) {
  /** Returns empty if the partition has no patch. */
  public static Optional<PatchSpec> findInManifest(Manifest manifest, int partition) {
    PartitionInfo info = manifest.partitions().get(partition);
    return Optional.ofNullable(manifest.baseBuildId())
        .filter(baseBuildId -> info.hasPatch())
        .map(baseBuildId ->
            new PatchSpec(manifest.buildId(), baseBuildId, partition, info.sizeBytes()));
  }

  public static PatchSpec between(PartitionIndex base, PartitionIndex target) {
    return new PatchSpec(
        target.getSpec().buildId(),
        base.getSpec().buildId(),
        target.getSpec().partition(),
        target.getFileBytes());
  }
}
