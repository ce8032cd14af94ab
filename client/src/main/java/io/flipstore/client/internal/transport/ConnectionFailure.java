package io.flipstore.client.internal.transport;

import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;

/** Why a connection closed, or a server counts as down. */
public record ConnectionFailure(String reason, boolean isTokenRefused) {
  static ConnectionFailure fromError(ErrorReply error) {
    return new ConnectionFailure(
        (error.code() + " " + error.message()).strip(), error.code() == ErrorCode.UNAUTHENTICATED);
  }
}
