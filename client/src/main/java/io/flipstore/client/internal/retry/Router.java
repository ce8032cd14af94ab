package io.flipstore.client.internal.retry;

import io.flipstore.client.internal.routing.TableView;
import org.jspecify.annotations.Nullable;

/** The decisions about a lookup that depend on versions. Each may replace or end the lookup. */
interface Router {
  /** Returns null, after routing the request again, if the lookup's version is out of date. */
  @Nullable TableView findTableOrReroute(KeyLookup lookup, long nowNanos);

  /** Handles a lookup that has no attempt in flight and no replica left. */
  void handleNoReplica(KeyLookup lookup, TableView table, long nowNanos);

  boolean tryStartSuccessor(KeyLookup lookup, TableView table, long nowNanos);

  /** Fails a call that waits in the client during an overload. */
  void shedRequest(Request<?> request);
}
