package io.flipstore.server.storage;

import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionRouting;

/**
 * Distinguishes builds with the same table and build id. A server that was down while the table was
 * dropped and built again still has the files of the first.
 */
public record BuildIdentity(long builtAtMillis, long hashSeed, int partitionCount) {
  public static BuildIdentity fromManifest(Manifest manifest) {
    return new BuildIdentity(
        manifest.createdAt().toEpochMilli(), manifest.hashSeed(), manifest.getPartitionCount());
  }

  public boolean matchesVersion(VersionRouting version) {
    long routedMillis = version.fields().getValue(VersionRouting.BUILT_AT_MILLIS);
    return (routedMillis == 0 || routedMillis == builtAtMillis)
        && version.hashSeed() == hashSeed
        && version.partitionCount() == partitionCount;
  }
}
