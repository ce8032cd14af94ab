package io.flipstore.objectstore;

import java.io.IOException;

/**
 * The blob store returned an object that is damaged, too large, misplaced or in an unsupported
 * format.
 */
public final class UnreadableRecordException extends IOException {
  private static final long serialVersionUID = 1L;

  public UnreadableRecordException(String message) {
    super(message);
  }

  public UnreadableRecordException(String message, Throwable cause) {
    super(message, cause);
  }

  static void checkSize(String key, byte[] content, int maxBytes) throws UnreadableRecordException {
    if (content.length > maxBytes) {
      throw new UnreadableRecordException(
          "Object " + key + " exceeds the size limit of " + maxBytes + " bytes");
    }
  }
}
