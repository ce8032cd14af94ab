package io.flipstore.server.canary;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.heartbeat.CanaryShare;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.lookup.cache.ProbeResult;
import io.flipstore.server.lookup.catalog.DistinctKeySample;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** One server's real sample, comparison and choice of replicas, on a model of the builds. */
public final class SimulatedSampler {
  /** The servers that this one has sent probes to. */
  public final Set<Integer> peerNumbers = new HashSet<>();

  /** The keys that this server has looked up in the new version. */
  public long probedKeyCount;

  /** Whether this server's lookups find far fewer keys than before the flip. */
  public boolean hasHitRateFallen;

  private final DistinctKeySample sample = new DistinctKeySample();
  private final BiFunction<Long, byte[], ProbeResult> builds;
  private KeyComparison comparison;
  private long lookupCount;

  /** {@code builds} gives the result for a version number and a key. */
  public SimulatedSampler(BiFunction<Long, byte[], ProbeResult> builds) {
    this.builds = builds;
  }

  public void recordLookup(byte[] key) {
    sample.offerKey(key, 0, key.length);
    lookupCount++;
  }

  /** Returns the report after a round for the routing's only table, or null if there is none. */
  public CanaryReport runRound(Routing routing, ServerInfo self, CanaryShare share) {
    for (CanarySampler.VersionPair pair : CanarySampler.findPairs(routing)) {
      if (comparison == null) {
        comparison = new KeyComparison(pair.baseline().version());
      }
      comparison.updateShare(share);
      comparison.setHitRateFallen(hasHitRateFallen);
      ReplicaProber prober =
          new ReplicaProber((server, request) ->
              request.keys().stream()
                  .map(key -> probeKey(pair, request.version(), self, server, key))
                  .toList());
      comparison.runRound(
          sample, lookupCount, 32, new PairProber(prober, _ -> {}, routing, self, pair));
    }
    return comparison == null ? null : comparison.findReport();
  }

  public static List<Replica> getReplicas(VersionRouting version, byte[] key) {
    long hash = new KeyHasher(version.hashSeed()).hashKey(key);
    return version.partitions().get(KeyHasher.getPartition(hash, version.partitionCount()));
  }

  private ProbeResult probeKey(
      CanarySampler.VersionPair pair, long number, ServerInfo self, ServerInfo server, byte[] key) {
    boolean isNew = number == pair.version().version();
    if (!server.equals(self)) {
      peerNumbers.add(server.number());
    } else if (isNew) {
      probedKeyCount++;
    }
    return getReplicas(isNew ? pair.version() : pair.baseline(), key).stream()
            .anyMatch(replica -> replica.serverNumber() == server.number())
        ? builds.apply(number, key)
        : ProbeResult.NOT_HELD;
  }
}
