package io.flipstore.protocol.routing;

import io.netty.buffer.ByteBuf;

/**
 * One registered server.
 *
 * @param number the small non-negative number by which {@link Replica} refers to this server
 * @param group the index of its replica group within {@code zone}
 * @param lookupAddress {@code host:port} of the lookup protocol
 * @param httpAddress {@code host:port} of peer transfer, metrics and health checks
 */
public record ServerInfo(
    int number,
    String id,
    String zone,
    int group,
    String lookupAddress,
    String httpAddress,
    ServerState state,
    TaggedFields fields) {
  /** Whether a lease holder's routing may lack this server. Only a restore reads it. */
  public static final TaggedField<Boolean> IS_NEW =
      new TaggedField<>(12, false, ByteBuf::writeBoolean, ByteBuf::readBoolean);

  /** Whether another host may still hold leases under this id. Only a restore reads it. */
  public static final TaggedField<Boolean> HAS_PREDECESSOR =
      new TaggedField<>(13, false, ByteBuf::writeBoolean, ByteBuf::readBoolean);

  /** The name of its zone's state, unless the zone is active. Only a restore reads it. */
  public static final TaggedField<String> ZONE_STATE = TaggedField.ofString(30);

  /** Whether it answers datagrams at {@code lookupAddress}. */
  public static final TaggedField<Boolean> ACCEPTS_DATAGRAMS =
      new TaggedField<>(20, false, ByteBuf::writeBoolean, ByteBuf::readBoolean);

  public ServerInfo(
      int number,
      String id,
      String zone,
      int group,
      String lookupAddress,
      String httpAddress,
      ServerState state) {
    this(number, id, zone, group, lookupAddress, httpAddress, state, TaggedFields.EMPTY);
  }

  public ServerInfo withState(ServerState newState) {
    return new ServerInfo(number, id, zone, group, lookupAddress, httpAddress, newState, fields);
  }

  public ServerInfo withFields(TaggedFields newFields) {
    return new ServerInfo(number, id, zone, group, lookupAddress, httpAddress, state, newFields);
  }
}
