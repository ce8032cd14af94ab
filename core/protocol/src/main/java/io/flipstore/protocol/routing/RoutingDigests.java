package io.flipstore.protocol.routing;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.flipstore.protocol.wire.ProtocolException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * The content hashes of the large parts of one {@link Routing}: the servers, and the partitions of
 * each version. A new leader has no delta from its predecessor's revisions, so it sends a
 * <em>partial snapshot</em>, in which the parts whose digests the receiver has reported are empty.
 * Immutable.
 */
final class RoutingDigests {
  static final RoutingDigests EMPTY = new RoutingDigests(Routing.EMPTY, new IdentityHashMap<>());

  private final Routing routing;
  private final IdentityHashMap<Object, Long> hashesByPart = new IdentityHashMap<>();

  private RoutingDigests(Routing routing, IdentityHashMap<Object, Long> knownHashesByPart) {
    this.routing = routing;
    Long serversHash = knownHashesByPart.get(routing.servers());
    hashesByPart.put(
        routing.servers(), serversHash != null ? serversHash : hashServers(routing.servers()));
    for (TableRouting table : routing.tables().values()) {
      for (VersionRouting version : table.versions()) {
        Long hash = knownHashesByPart.get(version.partitions());
        hashesByPart.put(
            version.partitions(), hash != null ? hash : hashPartitions(version.partitions()));
      }
    }
  }

  /** Returns the digests of {@code next}, hashing only the parts that are new objects. */
  RoutingDigests withRouting(Routing next) {
    return next.revision() == routing.revision() ? this : new RoutingDigests(next, hashesByPart);
  }

  List<Long> toList() {
    List<Long> digests = new ArrayList<>();
    digests.add(getHash(routing.servers()));
    for (TableRouting table : routing.tables().values()) {
      table.versions().forEach(version -> digests.add(computeDigest(table, version)));
    }
    return List.copyOf(digests);
  }

  /** Returns the routing without the parts that have one of {@code knownDigests}. */
  Routing omitKnownParts(Set<Long> knownDigests) {
    return replaceParts(
        routing,
        knownDigests.contains(getHash(routing.servers())) ? Map.of() : routing.servers(),
        (table, version) ->
            knownDigests.contains(computeDigest(table, version))
                ? ReplicaLists.EMPTY
                : version.partitions());
  }

  /**
   * Reverses {@link #omitKnownParts}, given the routing whose digests were reported.
   *
   * @throws ProtocolException if {@code known} lacks an omitted version
   */
  static Routing restoreOmittedParts(Routing partial, Routing known) {
    return replaceParts(
        partial,
        // A server receives only routing that lists it, so an empty map means an omitted one.
        partial.servers().isEmpty() ? known.servers() : partial.servers(),
        (table, version) ->
            version.partitions().isEmpty()
                ? getKnownPartitions(known, table.name(), version)
                : version.partitions());
  }

  private static ReplicaLists getKnownPartitions(
      Routing known, String table, VersionRouting version) {
    ReplicaLists partitions =
        RoutingCodec.getPartitionsOrEmpty(
            RoutingCodec.getTableOrEmpty(known, table), version.version(), version.buildId());
    if (partitions.isEmpty()) {
      throw new ProtocolException(
          "A partial snapshot omits version %d of table '%s', which revision %d lacks"
              .formatted(version.version(), table, known.revision()));
    }
    return partitions;
  }

  private static Routing replaceParts(
      Routing routing,
      Map<Integer, ServerInfo> servers,
      BiFunction<TableRouting, VersionRouting, ReplicaLists> selectPartitions) {
    Map<String, TableRouting> tables = new HashMap<>();
    for (TableRouting table : routing.tables().values()) {
      List<VersionRouting> versions =
          table.versions().stream()
              .map(version -> version.withPartitions(selectPartitions.apply(table, version)))
              .toList();
      tables.put(
          table.name(),
          new TableRouting(table.name(), table.activeVersions(), versions, table.fields()));
    }
    return new Routing(
        routing.clusterId(),
        routing.revision(),
        servers,
        routing.transferGroups(),
        tables,
        routing.fields());
  }

  private long getHash(Object part) {
    return Objects.requireNonNull(hashesByPart.get(part));
  }

  private long computeDigest(TableRouting table, VersionRouting version) {
    return createHashStream()
        .putString(table.name())
        .putLong(version.version())
        .putLong(version.buildId().value())
        .putLong(getHash(version.partitions()))
        .getAsLong();
  }

  private static long hashServers(Map<Integer, ServerInfo> servers) {
    HashStream64 hash = createHashStream();
    for (ServerInfo server : servers.values()) {
      hash.putInt(server.number())
          .putString(server.id())
          .putString(server.zone())
          .putInt(server.group())
          .putString(server.lookupAddress())
          .putString(server.httpAddress())
          .putString(server.state().name())
          .putBytes(server.fields().toBytes());
    }
    return hash.getAsLong();
  }

  private static long hashPartitions(ReplicaLists partitions) {
    return Hashing.xxh3_64().hashBytesToLong(partitions.getEntries());
  }

  private static HashStream64 createHashStream() {
    return Hashing.xxh3_64().hashStream();
  }
}
