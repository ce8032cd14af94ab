package io.flipstore.server.canary;

import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.server.lookup.cache.ProbeResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds what a build holds, as opposed to what one server's files hold: a key that this server
 * cannot answer goes to the other replicas of its partition. Not thread-safe.
 */
final class ReplicaProber {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaProber.class);
  private static final int CONFIRMING_FAILURE_COUNT = 2;

  /** Runs a request on this server or on a peer, and returns one result per key. */
  interface Sender {
    List<ProbeResult> sendRequest(ServerInfo server, ProbeRequest request) throws IOException;
  }

  private static final class KeyProbe {
    final byte[] key;
    final Iterator<ServerInfo> remainingServers;
    ProbeResult result = ProbeResult.NOT_HELD;
    int failureCount;

    KeyProbe(byte[] key, List<ServerInfo> servers) {
      this.key = key;
      remainingServers = servers.iterator();
    }

    void addResult(ProbeResult replicaResult) {
      if (replicaResult != ProbeResult.FAILED || ++failureCount == CONFIRMING_FAILURE_COUNT) {
        result = replicaResult;
      }
    }
  }

  private final Sender sender;

  /** Asked last until they answer, so that a paused peer does not delay every call. */
  private final Set<String> unresponsiveServerIds = new HashSet<>();

  ReplicaProber(Sender sender) {
    this.sender = sender;
  }

  /**
   * Returns one result per key: an answer, {@code FAILED} if two replicas failed to read it, or
   * otherwise {@code NOT_HELD}.
   */
  List<ProbeResult> probeKeys(
      Routing routing, ServerInfo self, String table, VersionRouting version, List<byte[]> keys) {
    KeyHasher hasher = new KeyHasher(version.hashSeed());
    long qualifiedBuildId = version.buildId().getQualifiedId(table);
    List<KeyProbe> probes = new ArrayList<>();
    for (byte[] key : keys) {
      int partition = KeyHasher.getPartition(hasher.hashKey(key), version.partitionCount());
      probes.add(
          new KeyProbe(key, orderServers(routing, self, version.partitions().get(partition))));
    }
    Map<ServerInfo, List<KeyProbe>> batches = new HashMap<>();
    do {
      batches.clear();
      for (KeyProbe probe : probes) {
        if (probe.result == ProbeResult.NOT_HELD && probe.remainingServers.hasNext()) {
          batches.computeIfAbsent(probe.remainingServers.next(), _ -> new ArrayList<>()).add(probe);
        }
      }
      batches.forEach(
          (server, batch) -> sendBatch(server, version.version(), qualifiedBuildId, batch));
    } while (!batches.isEmpty());
    return probes.stream().map(probe -> probe.result).toList();
  }

  /**
   * Returns 0 if {@code self} has the partition ready. Otherwise it orders the partitions by their
   * nearest ready replica: first the following servers of the own group, in a ring of their
   * numbers.
   */
  static long getDistance(Routing routing, ServerInfo self, List<Replica> replicas) {
    long distance = Long.MAX_VALUE;
    for (Replica replica : replicas) {
      ServerInfo server = routing.servers().get(replica.serverNumber());
      if (replica.isReady() && server != null && server.state() != ServerState.UNAVAILABLE) {
        distance = Math.min(distance, getDistance(self, server));
      }
    }
    return distance;
  }

  private static long getDistance(ServerInfo self, ServerInfo server) {
    long tier = !server.zone().equals(self.zone()) ? 2 : server.group() != self.group() ? 1 : 0;
    return (tier << Integer.SIZE) + Integer.toUnsignedLong(server.number() - self.number());
  }

  private List<ServerInfo> orderServers(Routing routing, ServerInfo self, List<Replica> replicas) {
    Stream<ServerInfo> peers =
        replicas.stream()
            .filter(replica -> replica.isReady() && replica.serverNumber() != self.number())
            .map(replica -> routing.servers().get(replica.serverNumber()))
            .filter(Objects::nonNull)
            .filter(peer -> peer.state() != ServerState.UNAVAILABLE)
            .sorted(
                Comparator.<ServerInfo, Boolean>comparing(
                        peer -> unresponsiveServerIds.contains(peer.id()))
                    .thenComparingLong(peer -> getDistance(self, peer)));
    return Stream.concat(Stream.of(self), peers).toList();
  }

  private void sendBatch(
      ServerInfo server, long version, long qualifiedBuildId, List<KeyProbe> batch) {
    List<byte[]> keys = batch.stream().map(probe -> probe.key).toList();
    try {
      List<ProbeResult> results =
          sender.sendRequest(server, new ProbeRequest(version, qualifiedBuildId, keys));
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).addResult(results.get(index));
      }
      unresponsiveServerIds.remove(server.id());
    } catch (IOException | HttpException e) {
      unresponsiveServerIds.add(server.id());
      LOG.debug("Server {} did not answer a canary probe", server.id(), e);
    }
  }
}
