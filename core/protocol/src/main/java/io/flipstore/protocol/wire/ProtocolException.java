package io.flipstore.protocol.wire;

/** The peer sent bytes that violate the wire protocol. The connection must be closed. */
public final class ProtocolException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ProtocolException(String message) {
    super(message);
  }

  public ProtocolException(String message, Throwable cause) {
    super(message, cause);
  }
}
