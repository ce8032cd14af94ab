package io.flipstore.promisecheck.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** HTTP requests to the hosts of one scenario. */
public record Http(boolean hasTls, String token) {
  /** Exceeds the lookup timeout, so that the product's own timeout is recorded. */
  private static final int SOCKET_TIMEOUT_MILLIS = 20_000;

  /** Skips verification as a health probe does, since scenarios let certificates expire. */
  private static final SSLSocketFactory TLS_SOCKET_FACTORY = createTlsSocketFactory();

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** A response, with the {@code Flipstore-Version} header or 0. */
  public record Response(int status, long version, String body) {}

  /** Sends a GET, or a POST if there is a {@code body}. */
  public Response sendRequest(Node node, String path, @Nullable String body) throws IOException {
    URI uri =
        URI.create(
            (hasTls ? "https://" : "http://")
                + node.getHost()
                + ":"
                + node.getRole().httpPort
                + path);
    var connection = (HttpURLConnection) uri.toURL().openConnection();
    if (connection instanceof HttpsURLConnection tlsConnection) {
      tlsConnection.setSSLSocketFactory(TLS_SOCKET_FACTORY);
    }
    connection.setConnectTimeout(SOCKET_TIMEOUT_MILLIS);
    connection.setReadTimeout(SOCKET_TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    if (body != null) {
      connection.setDoOutput(true);
      connection.getOutputStream().write(body.getBytes(UTF_8));
    }
    int status = connection.getResponseCode();
    try (InputStream input =
        status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      return new Response(
          status,
          connection.getHeaderFieldLong("Flipstore-Version", 0),
          input == null ? "" : new String(input.readAllBytes(), UTF_8));
    }
  }

  /** Returns the body of a GET, or empty if the node is unreachable or the status is not 200. */
  public Optional<String> fetchBody(Node node, String path) {
    try {
      return Optional.of(sendRequest(node, path, null))
          .filter(response -> response.status() == 200)
          .map(Response::body);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Connects to another port of a node, with TLS if HTTP uses it. */
  public Socket openSocket(Node node, int port) throws IOException {
    InetAddress address = InetAddress.ofLiteral(node.getHost());
    Socket socket =
        hasTls ? TLS_SOCKET_FACTORY.createSocket(address, port) : new Socket(address, port);
    socket.setSoTimeout(SOCKET_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    return socket;
  }

  public static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new AssertionError("Expected JSON, got " + text, e);
    }
  }

  public static String formatJson(Object value) {
    return MAPPER.valueToTree(value).toString();
  }

  private static SSLSocketFactory createTlsSocketFactory() {
    TrustManager trustManager =
        new X509TrustManager() {
          @Override
          public void checkClientTrusted(X509Certificate[] chain, String authType) {}

          @Override
          public void checkServerTrusted(X509Certificate[] chain, String authType) {}

          @Override
          public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
          }
        };
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {trustManager}, null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
