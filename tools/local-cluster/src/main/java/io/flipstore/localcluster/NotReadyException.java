package io.flipstore.localcluster;

import java.io.IOException;

/** A node is running but did not become ready in time. */
final class NotReadyException extends IOException {
  private static final long serialVersionUID = 1L;

  NotReadyException(String message) {
    super(message);
  }
}
