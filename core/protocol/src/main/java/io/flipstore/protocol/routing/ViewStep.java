package io.flipstore.protocol.routing;

import static io.flipstore.protocol.routing.TaggedFields.readFields;
import static io.flipstore.protocol.wire.Fields.readCount;
import static io.flipstore.protocol.wire.Fields.readEnum;
import static io.flipstore.protocol.wire.Fields.readVarint;
import static io.flipstore.protocol.wire.Fields.writeEnum;
import static io.flipstore.protocol.wire.Fields.writeVarint;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.wire.Fields;
import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The encoded difference between the views of two revisions. Each table is encoded once, and a
 * client gets those that it may read. Immutable.
 *
 * <pre>
 * step    = fields changes(transferGroups) changes(servers) count removedTable... count table...
 * server  = 0 state:u8 | 1 serverInfo fields
 * table   = name fields changes(activeVersions) count version...
 * version = number:i64 buildId:i64 hashSeed:i64 phase:u8 fields placement
 * </pre>
 *
 * <p>{@link RoutingCodec} defines {@code changes}. A {@linkplain PlacementCodec placement} may
 * refer to those of the table's previous state, followed by those of its earlier versions in this
 * step.
 */
final class ViewStep {
  final long baseRevision;
  final long revision;

  private final boolean hasClusterChanges;
  private final byte[] clusterChanges;
  private final List<String> removedTables;
  private final SortedMap<String, byte[]> changesByTable = new TreeMap<>();

  ViewStep(Routing base, Routing next) {
    baseRevision = base.revision();
    revision = next.revision();
    // Other servers may have revisions between the two, whose clients must not skip this step.
    hasClusterChanges =
        revision != baseRevision + 1
            || !next.fields().equals(base.fields())
            || !next.transferGroups().equals(base.transferGroups())
            || !next.servers().equals(base.servers());
    clusterChanges = encodeBytes(out -> writeCluster(out, base, next));
    removedTables =
        base.tables().keySet().stream().filter(name -> !next.tables().containsKey(name)).toList();
    for (TableRouting table : next.tables().values()) {
      if (!table.equals(base.tables().get(table.name()))) {
        changesByTable.put(
            table.name(),
            encodeBytes(
                out -> writeTable(out, RoutingCodec.getTableOrEmpty(base, table.name()), table)));
      }
    }
  }

  /** Returns whether a client of {@code readable} needs this step. */
  boolean affectsClient(ReadableTables readable) {
    return hasClusterChanges
        || removedTables.stream().anyMatch(readable)
        || changesByTable.keySet().stream().anyMatch(readable);
  }

  long getSizeBytes() {
    return clusterChanges.length
        + changesByTable.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  void writeStep(ByteBuf out, ReadableTables readable) {
    out.writeBytes(clusterChanges);
    List<String> removed = removedTables.stream().filter(readable).toList();
    writeVarint(out, removed.size());
    removed.forEach(name -> Fields.writeString(out, name));
    writeVarint(out, (int) changesByTable.keySet().stream().filter(readable).count());
    changesByTable.forEach((name, bytes) -> {
      if (readable.test(name)) {
        Fields.writeString(out, name);
        out.writeBytes(bytes);
      }
    });
  }

  /** Returns the result of a step, under the revision of {@code base}. */
  static Routing readStep(ByteBuf in, Routing base) {
    TaggedFields fields = readFields(in);
    Map<String, Integer> transferGroups =
        RoutingCodec.readChanges(
            in, base.transferGroups(), Fields::readString, zone -> readVarint(in));
    Map<Integer, ServerInfo> servers =
        RoutingCodec.readChanges(
            in, base.servers(), Fields::readVarint, number -> readServer(in, base, number));
    Map<String, TableRouting> tables =
        RoutingCodec.readChanges(
            in,
            base.tables(),
            Fields::readString,
            name -> readTable(in, RoutingCodec.getTableOrEmpty(base, name)));
    return new Routing(base.clusterId(), base.revision(), servers, transferGroups, tables, fields);
  }

  private static void writeCluster(ByteBuf out, Routing base, Routing next) {
    out.writeBytes(next.fields().toBytes());
    RoutingCodec.writeChanges(
        out,
        base.transferGroups(),
        next.transferGroups(),
        Fields::writeString,
        Fields::writeVarint);
    RoutingCodec.writeChanges(
        out,
        base.servers(),
        next.servers(),
        Fields::writeVarint,
        (buffer, server) -> writeServer(buffer, base, server));
  }

  private static void writeServer(ByteBuf out, Routing base, ServerInfo server) {
    ServerInfo previous = base.servers().get(server.number());
    if (previous != null && previous.withState(server.state()).equals(server)) {
      writeEnum(out.writeBoolean(false), server.state());
    } else {
      RoutingCodec.writeServer(out.writeBoolean(true), server);
      out.writeBytes(server.fields().toBytes());
    }
  }

  private static ServerInfo readServer(ByteBuf in, Routing base, int number) {
    if (in.readBoolean()) {
      return RoutingCodec.readServer(in, number).withFields(readFields(in));
    }
    ServerInfo previous = base.servers().get(number);
    if (previous == null) {
      throw new ProtocolException("A state is given for server " + number + ", which is unknown");
    }
    return previous.withState(readEnum(in, ServerState.values()));
  }

  private static void writeTable(ByteBuf out, TableRouting base, TableRouting next) {
    out.writeBytes(next.fields().toBytes());
    RoutingCodec.writeChanges(
        out, base.activeVersions(), next.activeVersions(), Fields::writeString, ByteBuf::writeLong);
    List<ReplicaLists> known = listPlacements(base);
    writeVarint(out, next.versions().size());
    for (VersionRouting version : next.versions()) {
      out.writeLong(version.version())
          .writeLong(version.buildId().value())
          .writeLong(version.hashSeed());
      writeEnum(out, version.phase());
      out.writeBytes(version.fields().toBytes());
      PlacementCodec.writePlacement(out, version.partitions(), known);
      known.add(version.partitions());
    }
  }

  private static TableRouting readTable(ByteBuf in, TableRouting base) {
    TaggedFields tableFields = readFields(in);
    Map<String, Long> activeVersions =
        RoutingCodec.readChanges(
            in, base.activeVersions(), Fields::readString, zone -> in.readLong());
    List<ReplicaLists> known = listPlacements(base);
    List<VersionRouting> versions = new ArrayList<>();
    for (int remaining = readCount(in); remaining > 0; remaining--) {
      long number = in.readLong();
      BuildId buildId = new BuildId(in.readLong());
      long hashSeed = in.readLong();
      VersionPhase phase = readEnum(in, VersionPhase.values());
      TaggedFields fields = readFields(in);
      ReplicaLists placement = PlacementCodec.readPlacement(in, known);
      known.add(placement);
      versions.add(new VersionRouting(number, buildId, hashSeed, phase, placement, fields));
    }
    return new TableRouting(base.name(), activeVersions, versions, tableFields);
  }

  private static List<ReplicaLists> listPlacements(TableRouting table) {
    List<ReplicaLists> placements = new ArrayList<>();
    for (VersionRouting version : table.versions()) {
      placements.add(version.partitions());
    }
    return placements;
  }

  private static byte[] encodeBytes(Consumer<ByteBuf> writer) {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    return ByteBufUtil.getBytes(out);
  }
}
