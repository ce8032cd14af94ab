package io.flipstore.client.internal.datagram;

import io.flipstore.client.internal.support.LookupFrame;
import org.jspecify.annotations.Nullable;

/** One lookup frame across its transmissions to one server. */
final class PendingLookup {
  final LookupFrame frame;

  /** Its latest transmission, or null while it waits to be sent. */
  @Nullable SentRequest request;

  int transmissionCount;

  /** Whether the listener has its outcome. Replies to any of its transmissions are then dropped. */
  boolean isEnded;

  PendingLookup(LookupFrame frame) {
    this.frame = frame;
  }
}
