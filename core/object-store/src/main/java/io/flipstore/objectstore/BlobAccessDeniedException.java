package io.flipstore.objectstore;

import java.io.IOException;

/** The blob store replied that the credentials do not permit the request. */
public final class BlobAccessDeniedException extends IOException {
  private static final long serialVersionUID = 1L;

  public BlobAccessDeniedException(String message, Throwable cause) {
    super(message, cause);
  }
}
