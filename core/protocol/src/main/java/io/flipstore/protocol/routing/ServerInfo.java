package io.flipstore.protocol.routing;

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

  public ServerInfo withFields(TaggedFields newFields) {
    return new ServerInfo(number, id, zone, group, lookupAddress, httpAddress, state, newFields);
  }
}
