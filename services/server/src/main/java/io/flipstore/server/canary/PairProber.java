package io.flipstore.server.canary;

import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.canary.CanarySampler.VersionPair;
import io.flipstore.server.lookup.cache.ProbeResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** Probes a version and its baseline under one routing. Not thread-safe. */
final class PairProber implements KeyComparison.Prober {
  private final Map<Integer, Long> distancesByPartition = new HashMap<>();
  private final ReplicaProber prober;
  private final IntConsumer lookupPacer;
  private final Routing routing;
  private final ServerInfo self;
  private final VersionPair pair;
  private final KeyHasher baselineHasher;

  PairProber(
      ReplicaProber prober,
      IntConsumer lookupPacer,
      Routing routing,
      ServerInfo self,
      VersionPair pair) {
    this.prober = prober;
    this.lookupPacer = lookupPacer;
    this.routing = routing;
    this.self = self;
    this.pair = pair;
    baselineHasher = new KeyHasher(pair.baseline().hashSeed());
  }

  @Override
  public List<ProbeResult> probeVersion(List<byte[]> keys) {
    return probeKeys(pair.version(), keys);
  }

  @Override
  public List<ProbeResult> probeBaseline(List<byte[]> keys) {
    return probeKeys(pair.baseline(), keys);
  }

  @Override
  public long getBaselineDistance(byte[] key) {
    VersionRouting baseline = pair.baseline();
    return distancesByPartition.computeIfAbsent(
        KeyHasher.getPartition(baselineHasher.hashKey(key), baseline.partitionCount()),
        partition ->
            ReplicaProber.getDistance(routing, self, baseline.partitions().get(partition)));
  }

  private List<ProbeResult> probeKeys(VersionRouting version, List<byte[]> keys) {
    lookupPacer.accept(keys.size());
    return prober.probeKeys(routing, self, pair.table(), version, keys);
  }
}
