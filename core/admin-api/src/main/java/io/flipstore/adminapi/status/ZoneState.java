package io.flipstore.adminapi.status;

/** The position of a zone in its life cycle. */
public enum ZoneState {
  /** New, and without a copy of some table. It gates no swap, and clients avoid its servers. */
  FILLING,
  /** It gates publishes, keeps a replica of every partition, and answers its clients. */
  ACTIVE,
  /** Like {@link #FILLING}, until its servers are decommissioned. */
  LEAVING
}
