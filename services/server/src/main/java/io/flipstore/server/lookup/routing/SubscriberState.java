package io.flipstore.server.lookup.routing;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.ViewPosition;

/**
 * What decides a subscriber's next update.
 *
 * @param requestsView false for a client of release 0.4.0, which reads only the full routing's
 *     format
 * @param position what the client has, or was sent or offered
 * @param readable the rights of its token at the last check
 */
record SubscriberState(boolean requestsView, ViewPosition position, ReadableTables readable) {
  SubscriberState withReadableTables(ReadableTables newReadable) {
    return new SubscriberState(requestsView, position, newReadable);
  }

  /** Returns the state after an update to {@code revision}. */
  SubscriberState withRevision(long revision) {
    return new SubscriberState(
        requestsView, new ViewPosition(revision, readable.computeDigest()), readable);
  }
}
