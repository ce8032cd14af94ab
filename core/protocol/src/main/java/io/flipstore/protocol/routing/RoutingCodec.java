package io.flipstore.protocol.routing;

import static io.flipstore.protocol.wire.Fields.readCount;
import static io.flipstore.protocol.wire.Fields.readEnum;
import static io.flipstore.protocol.wire.Fields.readString;
import static io.flipstore.protocol.wire.Fields.readVarint;
import static io.flipstore.protocol.wire.Fields.writeEnum;
import static io.flipstore.protocol.wire.Fields.writeString;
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
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Encodes the difference between two {@link Routing} values. A snapshot is the difference from
 * {@link Routing#EMPTY}. A {@linkplain RoutingDigests partial snapshot} is a snapshot whose
 * baseRevision is the negated revision that has the omitted parts.
 *
 * <pre>
 * update  = formatVersion:u16 baseRevision:i64 revision:i64 clusterId
 *           changes(servers) changes(transferGroups) changes(tables) [trailer]
 * changes = count removedKey... count (key value)...
 * table   = changes(activeVersions) count version...
 * version = number:i64 buildId:i64 hashSeed:i64 phase:u8 count (index count replica...)...
 * </pre>
 *
 * <p>These positional fields and their enum codes are fixed. New fields go in the {@linkplain
 * TrailerCodec trailer}.
 */
final class RoutingCodec {
  private static final int FORMAT_VERSION = 1;

  private RoutingCodec() {}

  static byte[] encodeUpdate(Routing base, Routing next) {
    return encodeUpdate(base.revision(), base, next);
  }

  static byte[] encodePartialSnapshot(long knownRevision, Routing partial) {
    return encodeUpdate(-knownRevision, Routing.EMPTY, partial);
  }

  private static byte[] encodeUpdate(long baseRevision, Routing base, Routing next) {
    ByteBuf out = Unpooled.buffer();
    out.writeShort(FORMAT_VERSION).writeLong(baseRevision).writeLong(next.revision());
    writeString(out, next.clusterId());
    writeChanges(
        out, base.servers(), next.servers(), Fields::writeVarint, RoutingCodec::writeServer);
    writeChanges(
        out,
        base.transferGroups(),
        next.transferGroups(),
        Fields::writeString,
        Fields::writeVarint);
    writeChanges(
        out,
        base.tables(),
        next.tables(),
        Fields::writeString,
        (buffer, table) -> writeTable(buffer, getTableOrEmpty(base, table.name()), table));
    TrailerCodec.writeTrailer(out, base, next);
    return ByteBufUtil.getBytes(out);
  }

  /** The revisions that an update leads from and to. */
  record Header(long baseRevision, long revision) {}

  static Header readHeader(byte[] update) {
    return readHeader(Unpooled.wrappedBuffer(update));
  }

  static Header readHeader(ByteBuf in) {
    int formatVersion = in.readUnsignedShort();
    if (formatVersion != FORMAT_VERSION) {
      throw new ProtocolException(
          "Routing update has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    return new Header(in.readLong(), in.readLong());
  }

  static Routing readBody(ByteBuf in, Routing base, long revision) {
    Routing routing =
        new Routing(
            readString(in),
            revision,
            readChanges(in, base.servers(), Fields::readVarint, number -> readServer(in, number)),
            readChanges(in, base.transferGroups(), Fields::readString, zone -> readVarint(in)),
            readChanges(
                in,
                base.tables(),
                Fields::readString,
                name -> readTable(in, getTableOrEmpty(base, name))));
    return TrailerCodec.readTrailer(in, routing);
  }

  static <K, V> void writeChanges(
      ByteBuf out,
      Map<K, V> base,
      Map<K, V> next,
      BiConsumer<ByteBuf, K> keyWriter,
      BiConsumer<ByteBuf, V> valueWriter) {
    if (base.equals(next)) {
      writeVarint(out, 0);
      writeVarint(out, 0);
      return;
    }
    List<K> removed = base.keySet().stream().filter(key -> !next.containsKey(key)).toList();
    writeVarint(out, removed.size());
    removed.forEach(key -> keyWriter.accept(out, key));
    List<Map.Entry<K, V>> changed =
        next.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(base.get(entry.getKey())))
            .toList();
    writeVarint(out, changed.size());
    for (Map.Entry<K, V> entry : changed) {
      keyWriter.accept(out, entry.getKey());
      valueWriter.accept(out, entry.getValue());
    }
  }

  static <K, V> Map<K, V> readChanges(
      ByteBuf in, Map<K, V> base, Function<ByteBuf, K> keyReader, Function<K, V> valueReader) {
    List<K> removed = new ArrayList<>();
    for (int remaining = readCount(in); remaining > 0; remaining--) {
      removed.add(keyReader.apply(in));
    }
    int changedCount = readCount(in);
    if (removed.isEmpty() && changedCount == 0) {
      return base;
    }
    Map<K, V> result = new TreeMap<>();
    result.putAll(base);
    removed.forEach(result::remove);
    for (int remaining = changedCount; remaining > 0; remaining--) {
      K key = keyReader.apply(in);
      result.put(key, valueReader.apply(key));
    }
    return result;
  }

  static void writeServer(ByteBuf out, ServerInfo server) {
    writeString(out, server.id());
    writeString(out, server.zone());
    writeVarint(out, server.group());
    writeString(out, server.lookupAddress());
    writeString(out, server.httpAddress());
    writeEnum(out, server.state());
  }

  static ServerInfo readServer(ByteBuf in, int number) {
    return new ServerInfo(
        number,
        readString(in),
        readString(in),
        readVarint(in),
        readString(in),
        readString(in),
        readEnum(in, ServerState.values()));
  }

  private static void writeTable(ByteBuf out, TableRouting base, TableRouting next) {
    writeChanges(
        out, base.activeVersions(), next.activeVersions(), Fields::writeString, ByteBuf::writeLong);
    writeVarint(out, next.versions().size());
    for (VersionRouting version : next.versions()) {
      out.writeLong(version.version())
          .writeLong(version.buildId().value())
          .writeLong(version.hashSeed());
      writeEnum(out, version.phase());
      version
          .partitions()
          .writeChanges(out, getPartitionsOrEmpty(base, version.version(), version.buildId()));
    }
  }

  private static TableRouting readTable(ByteBuf in, TableRouting base) {
    Map<String, Long> activeVersions =
        readChanges(in, base.activeVersions(), Fields::readString, zone -> in.readLong());
    List<VersionRouting> versions = new ArrayList<>();
    for (int remaining = readCount(in); remaining > 0; remaining--) {
      long version = in.readLong();
      BuildId buildId = new BuildId(in.readLong());
      versions.add(
          new VersionRouting(
              version,
              buildId,
              in.readLong(),
              readEnum(in, VersionPhase.values()),
              shareEqualPartitions(
                  getPartitionsOrEmpty(base, version, buildId).readChanges(in), versions)));
    }
    return new TableRouting(base.name(), activeVersions, versions);
  }

  /**
   * A build inherits its predecessor's placement, so a table's versions usually have equal lists.
   */
  private static ReplicaLists shareEqualPartitions(
      ReplicaLists partitions, List<VersionRouting> versions) {
    return versions.stream()
        .map(VersionRouting::partitions)
        .filter(partitions::equals)
        .findFirst()
        .orElse(partitions);
  }

  static TableRouting getTableOrEmpty(Routing routing, String name) {
    TableRouting table = routing.tables().get(name);
    return table != null ? table : new TableRouting(name, Map.of(), List.of());
  }

  static ReplicaLists getPartitionsOrEmpty(TableRouting table, long version, BuildId buildId) {
    VersionRouting found = table.findVersion(version);
    return found != null && found.buildId().equals(buildId)
        ? found.partitions()
        : ReplicaLists.EMPTY;
  }
}
