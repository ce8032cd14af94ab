package io.flipstore.adminapi.witness;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.time.Duration;

/**
 * Collects the newest routing of many servers, downloading only snapshots that are newer.
 * Thread-safe.
 */
public final class WitnessReader {
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(10);

  private final RoutingLog log = new RoutingLog(0);
  private final ServiceClient client;
  private final String clusterId;

  public WitnessReader(ServiceClient client, String clusterId) {
    this.client = client;
    this.clusterId = clusterId;
  }

  public RoutingLog getLog() {
    return log;
  }

  /**
   * Brings the log to at least the revision of the server at {@code address}, and returns that
   * server's answer, without its snapshot.
   */
  public ServerWitness readServer(String address, Duration timeout) throws IOException {
    ServerWitness witness =
        fetchWitness(address, "&" + ServerWitness.REVISION_ONLY_PARAMETER, timeout);
    synchronized (this) {
      if (witness.revision() > log.getRouting().revision()) {
        log.applyUpdate(fetchWitness(address, "", SNAPSHOT_TIMEOUT).routingSnapshot());
      }
    }
    return witness;
  }

  private ServerWitness fetchWitness(String address, String querySuffix, Duration timeout)
      throws IOException {
    ServerWitness witness =
        client.getJson(
            address,
            ServerWitness.PATH + "?" + FeatureLevels.QUERY + querySuffix,
            ServerWitness.class,
            timeout);
    if (!clusterId.equals(witness.clusterId())) {
      throw new IOException(
          "%s has cluster id '%s', expected '%s'"
              .formatted(address, witness.clusterId(), clusterId));
    }
    return witness;
  }
}
