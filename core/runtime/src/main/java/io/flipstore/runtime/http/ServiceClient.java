package io.flipstore.runtime.http;

import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.function.UnaryOperator;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client for {@link HttpService}, with the configured CA and token. Thread-safe.
 *
 * <p>It keeps connections alive and reads the token file for each request, so a token can be
 * rotated. An {@code address} is {@code host:port}, and a {@code timeout} applies to connecting and
 * to each read. A status other than 2xx throws {@link HttpException}.
 *
 * <p>{@link HttpURLConnection} needs no selector thread and loads far fewer classes than {@code
 * java.net.http}, which matters for short commands and for many servers on one machine.
 */
public final class ServiceClient {
  private static final int MAX_ERROR_BYTES = 1 << 20;

  static {
    // By default the JDK silently repeats a POST whose response was lost.
    Map.of(
            "sun.net.http.retryPost", "false",
            "http.keepAlive.time.server", "30",
            "http.maxConnections", "16")
        .forEach(System.getProperties()::putIfAbsent);
  }

  private final Configuration configuration;
  private final @Nullable SSLSocketFactory socketFactory;

  public ServiceClient(Configuration configuration) {
    this(configuration, UnaryOperator.identity());
  }

  /** With TLS, it creates its sockets with the result of {@code factoryDecorator}. */
  public ServiceClient(
      Configuration configuration, UnaryOperator<SSLSocketFactory> factoryDecorator) {
    this.configuration = configuration;
    socketFactory =
        configuration
            .findTls()
            .map(tls -> factoryDecorator.apply(tls.createSslContext().getSocketFactory()))
            .orElse(null);
  }

  public <T> T getJson(String address, String path, Class<T> responseType, Duration timeout)
      throws IOException {
    return Json.parse(sendRequest("GET", address, path, null, timeout), responseType);
  }

  public <T> T postJson(
      String address, String path, Object request, Class<T> responseType, Duration timeout)
      throws IOException {
    return Json.parse(sendRequest("POST", address, path, request, timeout), responseType);
  }

  /** Sends {@code request} as JSON unless it is null, and returns the response body. */
  public byte[] sendRequest(
      String method, String address, String path, @Nullable Object request, Duration timeout)
      throws IOException {
    HttpURLConnection connection = createConnection(address, path, timeout);
    connection.setRequestMethod(method);
    if (request != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      try (OutputStream output = connection.getOutputStream()) {
        output.write(Json.toBytes(request));
      }
    }
    try (InputStream input = openResponse(connection)) {
      byte[] body = input.readAllBytes();
      long expectedLength = connection.getContentLengthLong();
      if (body.length < expectedLength) {
        throw new IOException(
            "Truncated response from %s: expected %d bytes, received %d"
                .formatted(address, expectedLength, body.length));
      }
      return body;
    }
  }

  /** Starts a GET and returns the body's stream. The caller checks its length and closes it. */
  public InputStream openStream(
      String address, String path, Map<String, String> headers, Duration timeout)
      throws IOException {
    HttpURLConnection connection = createConnection(address, path, timeout);
    headers.forEach(connection::setRequestProperty);
    return openResponse(connection);
  }

  private HttpURLConnection createConnection(String address, String path, Duration timeout)
      throws IOException {
    URI uri = URI.create((socketFactory == null ? "http://" : "https://") + address + path);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(socketFactory);
    }
    int timeoutMillis = Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE);
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    connection.setInstanceFollowRedirects(false);
    configuration
        .readToken()
        .ifPresent(token -> connection.setRequestProperty("Authorization", "Bearer " + token));
    return connection;
  }

  private static InputStream openResponse(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    if (status < 0) {
      throw new IOException("Invalid HTTP response from " + connection.getURL().getAuthority());
    }
    if (status / 100 == 2) {
      return connection.getInputStream();
    }
    try (InputStream error = connection.getErrorStream()) {
      throw HttpException.fromResponse(
          status, error == null ? new byte[0] : error.readNBytes(MAX_ERROR_BYTES));
    }
  }
}
