package io.flipstore.adminapi.witness;

/**
 * The newest routing that a server has seen. Coordinators compare their disks with it at start, and
 * restore the cluster from it.
 *
 * @param revision 0 if the server has never received routing
 * @param routingSnapshot an argument for {@code RoutingLog.applyUpdate}; empty if there is none
 * @param maxFeatureLevel the highest feature level that the server supports
 */
@SuppressWarnings("ArrayRecordComponent") // A message that is never compared or modified.
public record ServerWitness(
    String clusterId, String serverId, long revision, byte[] routingSnapshot, int maxFeatureLevel) {
  /** The path on a server's HTTP port. */
  public static final String PATH = "/v1/witness";

  /** The query parameter that leaves {@code routingSnapshot} empty. */
  public static final String REVISION_ONLY_PARAMETER = "revision_only";
}
