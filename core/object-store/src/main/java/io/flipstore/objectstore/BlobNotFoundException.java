package io.flipstore.objectstore;

import java.io.IOException;

/** The blob store replied that an object does not exist. */
public final class BlobNotFoundException extends IOException {
  private static final long serialVersionUID = 1L;

  public BlobNotFoundException(String location) {
    super("Object " + location + " does not exist");
  }
}
