package io.flipstore.runtime.auth;

import java.util.Locale;

/** What a token allows. */
public enum Right {
  /** Look up keys. */
  READ,
  /** Publish and roll back versions. */
  PUBLISH,
  /** Operate tables and the cluster. Includes {@link #READ} and {@link #PUBLISH}. */
  ADMIN,
  /** Act as a member of the cluster: heartbeats, peer transfer and calls between coordinators. */
  NODE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
