package io.flipstore.runtime.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.auth.BearerTokens;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One request and its response. Not thread-safe. */
public final class Exchange {
  /** The {@code contentLength} of a response whose length is not known in advance. */
  public static final long UNKNOWN_LENGTH = -1;

  /** The limit for routes that need the node right, such as heartbeats. */
  public static final int MAX_NODE_BODY_BYTES = 16 << 20;

  private static final int MAX_JSON_BYTES = 64 << 10;

  /** The memory of a body while it is read and parsed, as a multiple of its size. */
  private static final int BODY_MEMORY_FACTOR = 4;

  private static final int MAX_WRITE_BYTES = 16 << 10;

  private final HttpExchange exchange;
  private final TokenSet tokens;
  private final RequestLimits limits;
  private Map<String, String> pathParameters = Map.of();
  private RequestBudget.@Nullable Reservation reservation;

  Exchange(HttpExchange exchange, TokenSet tokens, RequestLimits limits) {
    this.limits = limits;
    this.exchange = exchange;
    this.tokens = tokens;
  }

  /** Returns the percent-decoded segment that matched {@code {name}} in the route's template. */
  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  public Optional<String> findQueryParameter(String name) {
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    for (String parameter : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      if (parts[0].equals(name)) {
        return Optional.of(
            parts.length == 1 ? "" : URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
      }
    }
    return Optional.empty();
  }

  public Optional<String> findHeader(String name) {
    return Optional.ofNullable(exchange.getRequestHeaders().getFirst(name));
  }

  public InetSocketAddress getRemoteAddress() {
    return exchange.getRemoteAddress();
  }

  /**
   * Returns the holder of the request's bearer token, or fails with status 401, or with 503 if the
   * token has too many running requests.
   */
  public Principal authenticate() {
    String token = BearerTokens.parseHeader(findHeader("Authorization").orElse(null));
    Optional<Principal> principal = token.isEmpty() ? Optional.empty() : tokens.authenticate(token);
    if (principal.isEmpty()) {
      setResponseHeader("WWW-Authenticate", "Bearer");
      throw new HttpException(
          401,
          "unauthenticated",
          token.isEmpty() ? "A bearer token is required" : "The token is unknown or revoked");
    }
    if (reservation == null) {
      reservation = limits.admitRequest(principal.get());
    }
    return principal.get();
  }

  /** Requires {@code right} for the whole cluster, or fails with status 401 or 403. */
  public Principal requireRight(Right right) {
    return requireRight(right, Principal.ALL_TABLES);
  }

  /** Requires {@code right} for {@code table}, or fails with status 401 or 403. */
  public Principal requireRight(Right right, String table) {
    Principal principal = authenticate();
    if (!principal.hasRight(right, table)) {
      String scope = table.equals(Principal.ALL_TABLES) ? "the cluster" : "table '" + table + "'";
      throw new HttpException(
          403,
          "forbidden",
          "Token '%s' does not have the %s right for %s".formatted(principal.name(), right, scope));
    }
    return principal;
  }

  /** Reads the request body, or fails with status 413 if it exceeds {@code maxBytes}. */
  public byte[] readBody(int maxBytes) throws IOException {
    int limitBytes = (int) Math.min(maxBytes, limits.getMaxBodyBytes());
    long expectedBytes =
        findHeader("Transfer-Encoding").isPresent()
            ? limitBytes
            : findHeader("Content-Length").map(Long::parseLong).orElse(0L);
    if (expectedBytes <= limitBytes) {
      reserveBytes(BODY_MEMORY_FACTOR * expectedBytes);
      AtomicReference<byte[]> body = new AtomicReference<>();
      runTransfer(() -> body.set(exchange.getRequestBody().readNBytes(limitBytes + 1)));
      if (Objects.requireNonNull(body.get()).length <= limitBytes) {
        return body.get();
      }
    }
    throw new HttpException(
        413, "body_too_large", "The request body exceeds " + limitBytes + " bytes");
  }

  /** Parses a JSON body of at most 64 KiB, or fails with status 400 or 413. */
  public <T> T readJson(Class<T> type) throws IOException {
    return readJson(type, MAX_JSON_BYTES);
  }

  public <T> T readJson(Class<T> type, int maxBytes) throws IOException {
    return parseBody(readBody(maxBytes), type);
  }

  /** Returns empty if the request has no body. */
  public <T> Optional<T> readOptionalJson(Class<T> type) throws IOException {
    byte[] body = readBody(MAX_JSON_BYTES);
    return body.length == 0 ? Optional.empty() : Optional.of(parseBody(body, type));
  }

  private static <T> T parseBody(byte[] body, Class<T> type) {
    try {
      return Json.parse(body, type);
    } catch (IOException e) {
      String reason =
          e instanceof JsonProcessingException json
              ? json.getOriginalMessage()
              : Errors.describe(e);
      throw HttpException.createBadRequest("Invalid JSON request body: " + reason);
    }
  }

  public void setResponseHeader(String name, String value) {
    exchange.getResponseHeaders().set(name, value);
  }

  public void sendJson(int status, Object value) throws IOException {
    sendBytes(status, "application/json", Json.toBytes(value));
  }

  public void sendBytes(int status, String contentType, byte[] body) throws IOException {
    if (status == 200 && body.length > RequestLimits.SMALL_RESPONSE_BYTES) {
      reserveBytes(body.length);
    }
    runTransfer(() -> writeInChunks(startResponse(status, contentType, body.length), body));
  }

  /**
   * Writes {@code body} in small pieces, because the JDK server keeps a buffer of twice the largest
   * write for the life of the connection.
   */
  public static void writeInChunks(OutputStream output, byte[] body) throws IOException {
    for (int offset = 0; offset < body.length; offset += MAX_WRITE_BYTES) {
      output.write(body, offset, Math.min(MAX_WRITE_BYTES, body.length - offset));
    }
  }

  /**
   * Sends the headers and returns the body's stream, which is closed when the handler returns. If
   * the handler throws instead, the connection is aborted, so that the client sees an error.
   */
  public OutputStream startResponse(int status, String contentType, long contentLength)
      throws IOException {
    setResponseHeader("Content-Type", contentType);
    setResponseHeader("X-Content-Type-Options", "nosniff");
    // HttpExchange uses -1 for an empty body and 0 for an unknown length.
    if (contentLength == 0 || exchange.getRequestMethod().equals("HEAD")) {
      sendHeaders(status, -1);
      return OutputStream.nullOutputStream();
    }
    sendHeaders(status, contentLength == UNKNOWN_LENGTH ? 0 : contentLength);
    return exchange.getResponseBody();
  }

  void setPathParameters(Map<String, String> pathParameters) {
    this.pathParameters = pathParameters;
  }

  boolean isResponseStarted() {
    return exchange.getResponseCode() != -1;
  }

  /** Completes the response, with status 204 if none has started. */
  void finishResponse() throws IOException {
    runTransfer(() -> {
      if (!isResponseStarted()) {
        sendHeaders(204, -1);
      }
      exchange.getResponseBody().close();
      exchange.close();
    });
  }

  void releaseReservation() {
    if (reservation != null) {
      reservation.releaseBytes();
    }
  }

  private void sendHeaders(int status, long responseLength) throws IOException {
    // The idle connections that the JDK server can keep are left to callers with a token.
    if (reservation == null && exchange instanceof HttpsExchange) {
      setResponseHeader("Connection", "close");
    }
    exchange.sendResponseHeaders(status, responseLength);
  }

  private void reserveBytes(long byteCount) {
    if (reservation != null) {
      reservation.addBytes(byteCount);
    }
  }

  private void runTransfer(RequestBudget.Transfer transfer) throws IOException {
    if (reservation == null) {
      transfer.transferBytes();
    } else {
      reservation.runTransfer(transfer);
    }
  }
}
