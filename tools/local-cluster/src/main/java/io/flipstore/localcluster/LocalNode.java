package io.flipstore.localcluster;

import static io.flipstore.runtime.LoopbackPorts.HOST;

import io.flipstore.runtime.LoopbackPorts;
import java.io.IOException;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster.
 *
 * @param zone null for the blob service
 * @param port the first of the node's consecutive ports
 */
public record LocalNode(String id, NodeRole role, @Nullable String zone, int port) {
  /** Returns {@code host:port} of the main service: lookups, S3 or HTTP. */
  public String getAddress() {
    return HOST + ":" + port;
  }

  /** Returns {@code host:port} of the HTTP server that has the metrics and health endpoints. */
  public String getHttpAddress() {
    return switch (role) {
      case COORDINATOR, GATEWAY -> getAddress();
      case BLOB_SERVICE, SERVER -> HOST + ":" + (port + 1);
    };
  }

  /** Returns {@code host:port} of a gateway's Redis protocol. */
  public String getRespAddress() {
    return HOST + ":" + (port + 1);
  }

  /** Returns the port after the node's last one. */
  public int getEndPort() {
    return port + role.getPortCount();
  }

  OptionalInt findBusyPort() {
    return LoopbackPorts.findBusyPort(port, getEndPort());
  }

  void checkPortsFree() throws IOException {
    OptionalInt busyPort = findBusyPort();
    if (busyPort.isPresent()) {
      throw new IOException(
          "Port %d, which %s needs, is in use or not permitted. Stop the process that uses it, or choose another --base-port"
              .formatted(busyPort.getAsInt(), id));
    }
  }
}
