package io.flipstore.runtime.http;

import io.flipstore.runtime.Json;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A typed error response. A handler throws it, and {@link ServiceClient} throws an equal one on the
 * caller's side. The body is {@code {"code": ..., "message": ..., "details": {...}}}.
 */
public final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  record Body(
      @Nullable String code, @Nullable String message, @Nullable Map<String, String> details) {}

  private final int status;
  private final String code;
  private final Map<String, String> details;

  public HttpException(int status, String code, String message) {
    this(status, code, message, Map.of());
  }

  public HttpException(int status, String code, String message, Map<String, String> details) {
    super(message);
    this.status = status;
    this.code = code;
    this.details = Map.copyOf(details);
  }

  public static HttpException createBadRequest(String message) {
    return new HttpException(400, "bad_request", message);
  }

  public int getStatus() {
    return status;
  }

  public String getCode() {
    return code;
  }

  public Map<String, String> getDetails() {
    return details;
  }

  Body toBody() {
    return new Body(code, getMessage(), details);
  }

  static HttpException fromResponse(int status, byte[] content) {
    Body body;
    try {
      body = Json.parse(content, Body.class);
    } catch (IOException e) {
      body = new Body(null, null, null);
    }
    return new HttpException(
        status,
        Objects.requireNonNullElse(body.code(), "http_error"),
        Objects.requireNonNullElse(body.message(), "HTTP status " + status),
        Objects.requireNonNullElse(body.details(), Map.of()));
  }
}
