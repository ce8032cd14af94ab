package io.flipstore.protocol.wire;

/** Why a server refused a request. Ordinals are part of the wire format. */
public enum ErrorCode {
  /** A malformed frame or an unsupported protocol version. */
  PROTOCOL_ERROR,
  /** The token is missing, unknown or revoked. */
  UNAUTHENTICATED,
  /** The token has no read right for the table. */
  PERMISSION_DENIED,
  /** The server's routing has no such version and build id. */
  UNKNOWN_VERSION,
  /** The version has been retired in the server's zone. */
  VERSION_RETIRED,
  /** The server has no valid lease on the version. */
  LEASE_EXPIRED,
  /** The server has no verified file for the key's partition. */
  PARTITION_NOT_HELD,
  /** The disk read failed or its checksum did not match. */
  READ_FAILED,
  /** A bounded queue is full. */
  OVERLOADED,
  /** The token is over its rate. Release 0.4.0 reads it as {@link #OVERLOADED}. */
  RATE_LIMITED
}
