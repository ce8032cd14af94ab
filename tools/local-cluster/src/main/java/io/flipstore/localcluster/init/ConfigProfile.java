package io.flipstore.localcluster.init;

import io.flipstore.runtime.auth.Right;
import java.util.Locale;

/** A kind of user of a cluster. Each has a configuration file and a token. */
public enum ConfigProfile {
  /** Coordinators, servers and the blob service. */
  NODE(Right.NODE),
  GATEWAY(Right.READ),
  /** Operators, who also build and publish. */
  ADMIN(Right.ADMIN),
  /** Applications, and gateways on their loopback interface. */
  CLIENT(Right.READ);

  private final Right right;

  ConfigProfile(Right right) {
    this.right = right;
  }

  Right getRight() {
    return right;
  }

  boolean isService() {
    return this == NODE || this == GATEWAY;
  }

  String getConfigFileName() {
    return this + ".yaml";
  }

  String getTokenFileName() {
    return this + ".token";
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
