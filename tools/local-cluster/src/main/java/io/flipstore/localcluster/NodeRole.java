package io.flipstore.localcluster;

import java.util.Locale;

/** The kinds of process in a cluster. */
public enum NodeRole {
  BLOB_SERVICE,
  COORDINATOR,
  SERVER,
  GATEWAY;

  /** Returns the number of consecutive ports that one process uses. */
  int getPortCount() {
    return this == COORDINATOR ? 4 : 2;
  }

  /** Returns the name of the role's command. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
