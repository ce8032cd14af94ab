package io.flipstore.runtime;

import java.util.Objects;

/**
 * One entry of the {@code coordinators} setting.
 *
 * @param address {@code host:port} of the HTTP API; ZooKeeper uses the next three ports
 */
public record CoordinatorAddress(String id, String address) {
  public CoordinatorAddress {
    Objects.requireNonNull(id, "id is required");
    Objects.requireNonNull(address, "address is required");
  }
}
