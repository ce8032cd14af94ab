package io.flipstore.client.internal.transport;

import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;

/**
 * Why a connection closed, or a server counts as down.
 *
 * @param isReset whether the server's host closed or refused the connection
 */
public record ConnectionFailure(String reason, boolean isTokenRefused, boolean isReset) {
  public ConnectionFailure(String reason, boolean isTokenRefused) {
    this(reason, isTokenRefused, /* isReset= */ false);
  }

  static ConnectionFailure fromError(ErrorReply error) {
    return new ConnectionFailure(
        (error.code() + " " + error.message()).strip(), error.code() == ErrorCode.UNAUTHENTICATED);
  }
}
