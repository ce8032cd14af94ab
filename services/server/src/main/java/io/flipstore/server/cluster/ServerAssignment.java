package io.flipstore.server.cluster;

import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.ReplicaLists;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.storage.BuildIdentity;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one {@link Routing} asks of one server. Immutable. */
public final class ServerAssignment {
  public static final ServerAssignment EMPTY = new ServerAssignment(Routing.EMPTY, null, Map.of());

  private static final int MAX_PEER_COUNT = 8;

  /** One version, with the partitions that it assigns to this server. */
  public record AssignedVersion(BuildKey build, VersionRouting routing, BitSet partitions) {
    public boolean isRetained() {
      return routing.phase() == VersionPhase.RETAINED;
    }
  }

  private final Routing routing;
  private final @Nullable ServerInfo self;
  private final Map<BuildKey, List<AssignedVersion>> versionsByBuild;
  private final List<AssignedVersion> versions;

  private ServerAssignment(
      Routing routing,
      @Nullable ServerInfo self,
      Map<BuildKey, List<AssignedVersion>> versionsByBuild) {
    this.routing = routing;
    this.self = self;
    this.versionsByBuild = versionsByBuild;
    versions = versionsByBuild.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the assignment in {@code next}, scanning only the placements that changed. */
  public ServerAssignment withRouting(Routing next, String serverId) {
    return withRouting(next, serverId, ServerAssignment::findPartitions);
  }

  /**
   * With {@code partitionFinder}, many servers in one process can share an index of a placement.
   */
  public ServerAssignment withRouting(
      Routing next,
      String serverId,
      BiFunction<VersionRouting, ServerInfo, BitSet> partitionFinder) {
    if (next.revision() == routing.revision()) {
      return this;
    }
    ServerInfo nextSelf =
        self != null && self.equals(next.servers().get(self.number()))
            ? self
            : next.servers().values().stream()
                .filter(server -> server.id().equals(serverId))
                .findAny()
                .orElse(null);

    IdentityHashMap<ReplicaLists, BitSet> scanned = new IdentityHashMap<>();
    if (self != null && nextSelf != null && self.number() == nextSelf.number()) {
      versions.forEach(
          version -> scanned.put(version.routing().partitions(), version.partitions()));
    }
    Map<BuildKey, List<AssignedVersion>> nextVersions = new LinkedHashMap<>();
    for (TableRouting table : next.tables().values()) {
      for (VersionRouting version : table.versions()) {
        BuildKey build = new BuildKey(table.name(), version.buildId());
        BitSet partitions =
            scanned.computeIfAbsent(
                version.partitions(),
                _ -> nextSelf == null ? new BitSet() : partitionFinder.apply(version, nextSelf));
        nextVersions
            .computeIfAbsent(build, _ -> new ArrayList<>())
            .add(new AssignedVersion(build, version, partitions));
      }
    }
    return new ServerAssignment(next, nextSelf, nextVersions);
  }

  public Routing getRouting() {
    return routing;
  }

  /** Returns this server's entry, or null if the routing does not list it. */
  public @Nullable ServerInfo getSelf() {
    return self;
  }

  /** Returns every version in the routing, also those with no partition on this server. */
  public List<AssignedVersion> getVersions() {
    return versions;
  }

  public List<AssignedVersion> getVersions(BuildKey build) {
    return versionsByBuild.getOrDefault(build, List.of());
  }

  public Set<BuildKey> getBuilds() {
    return versionsByBuild.keySet();
  }

  /**
   * Returns whether the routing means another build by {@code build} than {@code identity} does.
   */
  public boolean namesOtherBuild(BuildKey build, @Nullable BuildIdentity identity) {
    return identity != null
        && !getVersions(build).stream()
            .allMatch(version -> identity.matchesVersion(version.routing()));
  }

  /** Returns the partitions whose files must not be deleted. A null {@code identity} is unknown. */
  public BitSet getKeptPartitions(BuildKey build, @Nullable BuildIdentity identity) {
    return namesOtherBuild(build, identity) ? new BitSet() : mergePartitions(build, _ -> true);
  }

  /** Returns the partitions whose files must be downloaded if they are missing. */
  public BitSet getRequiredPartitions(BuildKey build, @Nullable BuildIdentity identity) {
    return namesOtherBuild(build, identity)
        ? new BitSet()
        : mergePartitions(build, version -> !version.isRetained());
  }

  /** Returns the versions that the clients in this server's zone ask for. */
  public List<AssignedVersion> getActiveVersions() {
    String zone = self == null ? "" : self.zone();
    return versions.stream()
        .filter(version ->
            getTable(version).activeVersions().getOrDefault(zone, 0L)
                == version.routing().version())
        .toList();
  }

  /** Returns the lowest activated version above {@code version}, or 0 if there is none. */
  long findActivatedSuccessor(AssignedVersion version) {
    return getTable(version).versions().stream()
        .filter(other -> other.phase() == VersionPhase.ACTIVATED)
        .mapToLong(VersionRouting::version)
        .filter(number -> number > version.routing().version())
        .findFirst()
        .orElse(0);
  }

  /** Returns whether {@code build} is served, so that its download is a move or a repair. */
  public boolean isActivated(BuildKey build) {
    return getVersions(build).stream()
        .anyMatch(version -> version.routing().phase() == VersionPhase.ACTIVATED);
  }

  /** Returns whether one of {@code partitions} is served, but by no server of this zone. */
  public boolean lacksReplicaInZone(BuildKey build, BitSet partitions) {
    return getVersions(build).stream()
        .map(AssignedVersion::routing)
        .filter(version -> version.phase() == VersionPhase.ACTIVATED)
        .flatMap(version -> partitions.stream().mapToObj(version.partitions()::get))
        .anyMatch(replicas -> replicas.stream().noneMatch(this::isAvailableInZone));
  }

  private boolean isAvailableInZone(Replica replica) {
    ServerInfo server = routing.servers().get(replica.serverNumber());
    return replica.isReady()
        && self != null
        && server != null
        && server.zone().equals(self.zone())
        && server.state() != ServerState.UNAVAILABLE;
  }

  /** Returns other servers that hold {@code file}: this zone's first, otherwise in random order. */
  public List<ServerInfo> findPeers(FileKey file) {
    if (self == null) {
      return List.of();
    }
    ServerInfo server = self;
    List<ServerInfo> peers =
        getVersions(file.build()).stream()
            .map(version -> version.routing().partitions())
            .flatMap(partitions ->
                file.isManifest()
                    ? partitions.stream()
                    : Stream.of(partitions.get(file.partition())))
            .flatMap(List::stream)
            .filter(replica -> replica.isReady() && replica.serverNumber() != server.number())
            .map(replica -> routing.servers().get(replica.serverNumber()))
            .filter(peer -> peer != null && peer.state() != ServerState.UNAVAILABLE)
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(peers);
    peers.sort(Comparator.comparing(peer -> !peer.zone().equals(server.zone())));
    return peers.subList(0, Math.min(peers.size(), MAX_PEER_COUNT));
  }

  /**
   * Returns whether another server is the seeder of a partition file: the one replica that keeps
   * downloading it from a slow blob store. Servers with the same routing choose the same one.
   */
  public boolean hasOtherSeeder(FileKey file) {
    List<ServerInfo> servers =
        getVersions(file.build()).stream()
            .flatMap(version -> version.routing().partitions().get(file.partition()).stream())
            .map(replica -> routing.servers().get(replica.serverNumber()))
            .filter(server -> server != null && server.state() == ServerState.SERVING)
            .distinct()
            .toList();
    return !servers.isEmpty() && !servers.get(file.partition() % servers.size()).equals(self);
  }

  private TableRouting getTable(AssignedVersion version) {
    return Objects.requireNonNull(routing.tables().get(version.build().table()));
  }

  private BitSet mergePartitions(BuildKey build, Predicate<AssignedVersion> filter) {
    BitSet partitions = new BitSet();
    for (AssignedVersion version : getVersions(build)) {
      if (filter.test(version)) {
        partitions.or(version.partitions());
      }
    }
    return partitions;
  }

  private static BitSet findPartitions(VersionRouting version, ServerInfo server) {
    return version.partitions().findPartitions(server.number());
  }
}
