package io.flipstore.protocol.routing;

import io.netty.buffer.ByteBuf;
import java.util.Map;

/**
 * The desired state of a cluster, as servers and clients see it. Immutable.
 *
 * <p>Maps iterate in key order. Successive revisions share the parts that did not change, so
 * comparing those takes constant time.
 *
 * @param revision the leader's epoch in the high 32 bits and a counter in the low 32 bits, so it
 *     grows across leaders too
 * @param servers every registered server, by {@link ServerInfo#number()}
 * @param transferGroups for each zone, the replica group whose turn it is to transfer and that
 *     clients avoid; no entry while no group has the turn
 * @param tables every table, by name
 */
public record Routing(
    String clusterId,
    long revision,
    Map<Integer, ServerInfo> servers,
    Map<String, Integer> transferGroups,
    Map<String, TableRouting> tables,
    TaggedFields fields) {

  /**
   * Set while the leader's state may come from an old disk, which had this revision, and has not
   * been compared with the bucket. Coordinators up to release 0.3.0 leave it 0.
   */
  public static final TaggedField<Long> UNCHECKED_AFTER_REVISION =
      new TaggedField<>(1, 0L, ByteBuf::writeLong, ByteBuf::readLong);

  /** The source of {@link #getReadableTables()}. Only a client sets it, in its own view. */
  static final TaggedField<ReadableTables> READABLE_TABLES =
      new TaggedField<>(
          24, ReadableTables.ALL, ReadableTables::writeTables, ReadableTables::readTables);

  /** The level that every coordinator and server must support. Clients need not. */
  public static final TaggedField<Integer> FEATURE_LEVEL = TaggedField.ofVarint(30);

  /** The state of a process that has received no routing. */
  public static final Routing EMPTY = new Routing("", 0, Map.of(), Map.of(), Map.of());

  public Routing {
    servers = SortedMaps.copyOf(servers);
    transferGroups = SortedMaps.copyOf(transferGroups);
    tables = SortedMaps.copyOf(tables);
  }

  public Routing(
      String clusterId,
      long revision,
      Map<Integer, ServerInfo> servers,
      Map<String, Integer> transferGroups,
      Map<String, TableRouting> tables) {
    this(clusterId, revision, servers, transferGroups, tables, TaggedFields.EMPTY);
  }

  public static long createRevision(long epoch, long counter) {
    return (epoch << 32) + counter;
  }

  public static long getEpoch(long revision) {
    return revision >>> 32;
  }

  /** Returns whether this routing lacks the commit of a snapshot that the bucket has. */
  public boolean lacksSnapshot(long snapshotRevision) {
    return snapshotRevision > revision || hasSkippedSnapshot(snapshotRevision);
  }

  /** Returns whether this routing's leader started from a disk that predates that snapshot. */
  public boolean hasSkippedSnapshot(long snapshotRevision) {
    long afterRevision = fields.getValue(UNCHECKED_AFTER_REVISION);
    return afterRevision > 0 && afterRevision < snapshotRevision && snapshotRevision < revision;
  }

  public Routing withRevision(long newRevision) {
    return new Routing(clusterId, newRevision, servers, transferGroups, tables, fields);
  }

  Routing withTables(Map<String, TableRouting> newTables) {
    return new Routing(clusterId, revision, servers, transferGroups, newTables, fields);
  }

  Routing withServers(Map<Integer, ServerInfo> newServers) {
    return new Routing(clusterId, revision, newServers, transferGroups, tables, fields);
  }

  /** Returns the names that {@link #tables} covers. Any other table may exist or not. */
  public ReadableTables getReadableTables() {
    return fields.getValue(READABLE_TABLES);
  }

  /** Returns whether it is the turn of {@code group} in {@code zone} to transfer. */
  public boolean hasTransferTurn(String zone, int group) {
    Integer transferGroup = transferGroups.get(zone);
    return transferGroup != null && transferGroup == group;
  }
}
