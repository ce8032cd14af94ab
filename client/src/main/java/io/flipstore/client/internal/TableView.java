package io.flipstore.client.internal;

import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The routing of one table with its version rule and a cached hasher. Confined to one event loop.
 */
final class TableView {
  final TableRouting routing;
  final VersionRule versionRule;
  private @Nullable KeyHasher hasher;
  private long hashSeed;

  TableView(TableRouting routing, VersionRule versionRule) {
    this.routing = routing;
    this.versionRule = versionRule;
  }

  int computePartition(VersionRouting version, byte[] key) {
    if (hasher == null || hashSeed != version.hashSeed()) {
      hashSeed = version.hashSeed();
      hasher = new KeyHasher(hashSeed);
    }
    return KeyHasher.getPartition(hasher.hashKey(key), version.partitionCount());
  }

  /** Returns the replicas of the lookup's partition; none if its version has left the routing. */
  List<Replica> getReplicas(KeyLookup lookup) {
    VersionRouting version = routing.findVersion(lookup.version);
    return version == null ? List.of() : version.partitions().get(lookup.partition);
  }

  boolean isStaging(long versionNumber) {
    VersionRouting version = routing.findVersion(versionNumber);
    return version != null && version.phase() == VersionPhase.STAGING;
  }
}
