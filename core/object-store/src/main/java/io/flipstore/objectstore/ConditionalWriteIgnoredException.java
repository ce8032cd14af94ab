package io.flipstore.objectstore;

import java.io.IOException;

/** The store replaced an object although the request had {@code If-None-Match: *}. */
public final class ConditionalWriteIgnoredException extends IOException {
  private static final long serialVersionUID = 1L;

  ConditionalWriteIgnoredException(String key) {
    super(
        "The blob store ignores If-None-Match, which builds and publishes depend on: it replaced "
            + key);
  }
}
