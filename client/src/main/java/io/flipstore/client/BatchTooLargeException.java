package io.flipstore.client;

/** The values of one batch exceed an eighth of the maximum heap size. Split the batch. */
public final class BatchTooLargeException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public BatchTooLargeException(String message) {
    super(message);
  }
}
