package io.flipstore.input.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.flipstore.input.InputSettings;
import io.flipstore.objectstore.BlobStoreSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads an s3:// input from a server that replies 500 to consecutive requests. */
class InputRetryTest {
  private static final int DEFAULT_ATTEMPT_COUNT = 5;
  private static final byte[] CONTENT = "key,value\na,1\n".getBytes(UTF_8);

  private final AtomicInteger remainingErrorCount = new AtomicInteger();
  private final AtomicInteger remainingTruncationCount = new AtomicInteger();
  private volatile String failingMethod = "HEAD";
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/bucket/a.csv", this::sendObject);
    server.createContext(
        "/", exchange -> sendBody(exchange, 200, "<ListBucketResult/>".getBytes(UTF_8)));
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  /** GET reads the rows, and HEAD then checks that the object is unchanged. */
  @ParameterizedTest
  @ValueSource(strings = {"GET", "HEAD"})
  void retriesBeyondDefaultAttemptCount(String method) throws Exception {
    FileSource source = openSource();
    failingMethod = method;
    remainingErrorCount.set(DEFAULT_ATTEMPT_COUNT);

    assertThat(Inputs.readRows(source, 1))
        .containsExactly(new Inputs.Row("s3://bucket/a.csv", 2, "a", "1"));
    assertThat(remainingErrorCount).hasValueLessThan(0);
  }

  @Test
  void retriesRepliesThatEndAfterTheirHeaders() throws Exception {
    FileSource source = openSource();
    remainingTruncationCount.set(DEFAULT_ATTEMPT_COUNT);

    assertThat(Inputs.readRows(source, 1))
        .containsExactly(new Inputs.Row("s3://bucket/a.csv", 2, "a", "1"));
    assertThat(remainingTruncationCount).hasValueLessThan(0);
  }

  @Test
  void firstListingFailsAfterDefaultAttemptCount() {
    remainingErrorCount.set(DEFAULT_ATTEMPT_COUNT);

    assertThatThrownBy(this::openSource).hasMessageContaining("500");
  }

  private FileSource openSource() throws IOException {
    List<String> endpoints = List.of("http://127.0.0.1:" + server.getAddress().getPort());
    return FileSource.open(
        List.of("s3://bucket/a.csv"),
        InputSettings.DEFAULTS,
        new BlobStoreSettings("", "", null, endpoints, "access", "secret", null));
  }

  private void sendObject(HttpExchange exchange) throws IOException {
    String method = exchange.getRequestMethod();
    if (method.equals(failingMethod) && remainingErrorCount.getAndDecrement() > 0) {
      exchange.sendResponseHeaders(500, -1);
      exchange.close();
    } else if (method.equals("HEAD")) {
      exchange.getResponseHeaders().add("Content-Length", Integer.toString(CONTENT.length));
      exchange.getResponseHeaders().add("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT");
      exchange.sendResponseHeaders(200, -1);
      exchange.close();
    } else {
      exchange
          .getResponseHeaders()
          .add("Content-Range", "bytes 0-%d/%d".formatted(CONTENT.length - 1, CONTENT.length));
      if (remainingTruncationCount.getAndDecrement() > 0) {
        exchange.sendResponseHeaders(206, CONTENT.length);
        exchange.getResponseBody().flush();
        // The server closes the connection if its handler fails.
        throw new IOException("injected failure after the headers");
      }
      sendBody(exchange, 206, CONTENT);
    }
  }

  private static void sendBody(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
