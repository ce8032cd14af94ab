package io.flipstore.gateway;

import io.flipstore.client.AccessDeniedException;
import io.flipstore.client.BatchTooLargeException;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupTimeoutException;
import io.flipstore.client.OverloadedException;
import io.flipstore.client.RateLimitedException;
import io.flipstore.client.UnknownTableException;
import io.flipstore.client.VersionUnavailableException;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.http.HttpException;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;

/** Gives each failure its status and code. No status is 404, which always means an absent key. */
final class GatewayErrors {
  private GatewayErrors() {}

  static HttpException createValueTypeError() {
    return new HttpException(
        422, "wrong_type", "A value is not a JSON object, so it has no fields");
  }

  static HttpException classifyFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return classifyFailure(failure.getCause());
    }
    String message = Errors.describe(failure);
    return switch (failure) {
      case HttpException typed -> typed;
      case IllegalArgumentException _ -> HttpException.createBadRequest(message);
      case VersionUnavailableException _ -> new HttpException(409, "version_unavailable", message);
      case BatchTooLargeException _ -> new HttpException(413, "batch_too_large", message);
      case UnknownTableException _ -> new HttpException(422, "unknown_table", message);
      case RateLimitedException _ ->
          new HttpException(429, "rate_limited", message, Map.of("Retry-After", "1"));
      case AccessDeniedException _ -> new HttpException(502, "gateway_access_denied", message);
      case OverloadedException _ -> new HttpException(503, "overloaded", message);
      case LookupTimeoutException _, TimeoutException _ ->
          new HttpException(504, "timeout", message);
      case FlipstoreException _ -> new HttpException(503, "unavailable", message);
      default -> new HttpException(500, "internal_error", message);
    };
  }
}
