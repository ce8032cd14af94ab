package io.flipstore.protocol.routing;

import static io.flipstore.protocol.routing.TaggedFields.readFields;

import io.flipstore.protocol.wire.Fields;
import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Encodes the {@link TaggedFields} of the records in one routing update. They follow the positional
 * fields, where a reader that predates them stops. An update without tagged fields has no trailer.
 *
 * <pre>
 * trailer = fields(routing) count (serverNumber fields)... count table...
 * table   = name fields(table) fields(version)...
 * </pre>
 */
final class TrailerCodec {
  private TrailerCodec() {}

  /** Writes the fields of {@code next} and of its records that differ from {@code base}. */
  static void writeTrailer(ByteBuf out, Routing base, Routing next) {
    List<ServerInfo> servers =
        next.servers().values().stream()
            .filter(server ->
                !server.fields().isEmpty() && !server.equals(base.servers().get(server.number())))
            .toList();
    List<TableRouting> tables =
        next.tables().values().stream()
            .filter(table -> hasFields(table) && !table.equals(base.tables().get(table.name())))
            .toList();
    if (next.fields().isEmpty() && servers.isEmpty() && tables.isEmpty()) {
      return;
    }
    out.writeBytes(next.fields().toBytes());
    Fields.writeVarint(out, servers.size());
    for (ServerInfo server : servers) {
      Fields.writeVarint(out, server.number());
      out.writeBytes(server.fields().toBytes());
    }
    Fields.writeVarint(out, tables.size());
    for (TableRouting table : tables) {
      Fields.writeString(out, table.name());
      out.writeBytes(table.fields().toBytes());
      table.versions().forEach(version -> out.writeBytes(version.fields().toBytes()));
    }
  }

  /** Returns {@code routing}, the result of the positional fields, with the trailer's fields. */
  static Routing readTrailer(ByteBuf in, Routing routing) {
    if (!in.isReadable()) {
      return routing;
    }
    TaggedFields fields = readFields(in);
    return new Routing(
        routing.clusterId(),
        routing.revision(),
        updateRecords(
            in, routing.servers(), Fields::readVarint, server -> server.withFields(readFields(in))),
        routing.transferGroups(),
        updateRecords(in, routing.tables(), Fields::readString, table -> readTable(in, table)),
        fields);
  }

  private static boolean hasFields(TableRouting table) {
    return !table.fields().isEmpty()
        || table.versions().stream().anyMatch(version -> !version.fields().isEmpty());
  }

  private static TableRouting readTable(ByteBuf in, TableRouting table) {
    TaggedFields fields = readFields(in);
    List<VersionRouting> versions = new ArrayList<>();
    table.versions().forEach(version -> versions.add(version.withFields(readFields(in))));
    return new TableRouting(table.name(), table.activeVersions(), versions, fields);
  }

  private static <K, V> Map<K, V> updateRecords(
      ByteBuf in, Map<K, V> records, Function<ByteBuf, K> keyReader, UnaryOperator<V> updater) {
    int count = Fields.readCount(in);
    Map<K, V> result = count == 0 ? records : new TreeMap<>(records);
    for (int index = 0; index < count; index++) {
      K key = keyReader.apply(in);
      V value = result.get(key);
      if (value == null) {
        throw new ProtocolException("Tagged fields name '" + key + "', which the routing lacks");
      }
      result.put(key, updater.apply(value));
    }
    return result;
  }
}
