package io.flipstore.runtime.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpServiceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  record Message(String text) {}

  private ServiceClient client = new ServiceClient(Configuration.createEmpty());
  private HttpService service;
  private String address;

  @BeforeEach
  void startService() throws IOException {
    TokenSet tokens =
        TokenSet.EMPTY.withToken("job", "secret", List.of(Right.PUBLISH), List.of("a"));
    service =
        new HttpService(Addresses.resolveAddress("127.0.0.1:0"), null, new TokenStore(tokens));
    service.start();
    address = "127.0.0.1:" + service.getAddress().getPort();
  }

  @AfterEach
  void stopService() {
    service.close();
  }

  @Test
  void decodesParametersOnce() throws IOException {
    service.addJsonRoute(
        "POST",
        "/echo/{name}",
        exchange ->
            List.of(
                exchange.getPathParameter("name"),
                exchange.findQueryParameter("q").orElseThrow(),
                exchange.readJson(Message.class).text()));

    assertThat(
            client.postJson(
                address, "/echo/a+%2F%2541?x&q=b+c", new Message("é"), String[].class, TIMEOUT))
        .containsExactly("a+/%41", "b c", "é");
  }

  @Test
  void carriesTypedErrorToClient() {
    service.addRoute(
        "GET",
        "/typed",
        _ -> {
          throw new HttpException(409, "conflict", "Already there", Map.of("leader", "x:1"));
        });

    HttpException error = catchError("GET", "/typed", null);

    assertThat(error.getStatus()).isEqualTo(409);
    assertThat(error.toBody())
        .isEqualTo(new HttpException.Body("conflict", "Already there", Map.of("leader", "x:1")));
  }

  @Test
  void rejectsInvalidRequests() {
    service.addJsonRoute("POST", "/json", exchange -> exchange.readJson(Message.class));
    service.addJsonRoute("POST", "/small", exchange -> exchange.readBody(4));

    assertThat(catchError("GET", "/absent", null).getStatus()).isEqualTo(404);
    assertThat(catchError("GET", "/json", null).getStatus()).isEqualTo(405);
    assertThat(catchError("POST", "/json", List.of(1)).getStatus()).isEqualTo(400);
    assertThat(catchError("POST", "/small", "too long").getStatus()).isEqualTo(413);
  }

  @Test
  void checksTokenAndRight(@TempDir Path directory) throws IOException {
    service.addJsonRoute(
        "POST",
        "/{table}",
        exchange ->
            exchange.requireRight(Right.PUBLISH, exchange.getPathParameter("table")).name());
    assertThat(catchError("POST", "/a", 1).getStatus()).isEqualTo(401);

    Path tokenFile = Files.writeString(directory.resolve("token"), "wrong\n");
    client = new ServiceClient(Configuration.createEmpty().withSetting("token_file", tokenFile));
    assertThat(catchError("POST", "/a", 1)).hasMessageContaining("unknown or revoked");

    Files.writeString(tokenFile, "secret\n");
    assertThat(client.postJson(address, "/a", 1, String.class, TIMEOUT)).isEqualTo("job");
    assertThat(catchError("POST", "/b", 1).getStatus()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, Exchange.UNKNOWN_LENGTH})
  void failedStreamIsNeverCompleteResponse(long contentLength) {
    service.addRoute(
        "GET",
        "/stream",
        exchange -> {
          OutputStream output = exchange.startResponse(200, "text/plain", contentLength);
          output.write(new byte[50]);
          output.flush();
          throw new IOException("Read failed");
        });

    assertThatIOException()
        .isThrownBy(() -> client.sendRequest("GET", address, "/stream", null, TIMEOUT))
        .isNotInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void keepsMoreConnectionsAliveThanJdkDefault() throws IOException {
    service.addRoute("GET", "/", _ -> {});
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int count = 0; count < 300; count++) {
        sockets.add(new Socket(service.getAddress().getAddress(), service.getAddress().getPort()));
        assertRequestSucceeds(sockets.getLast());
      }
      for (Socket socket : sockets) {
        assertRequestSucceeds(socket);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static void assertRequestSucceeds(Socket socket) throws IOException {
    socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
    BufferedReader reader =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    assertThat(reader.lines().takeWhile(line -> !line.isEmpty()).toList())
        .startsWith("HTTP/1.1 204 No Content");
  }

  private HttpException catchError(String method, String path, Object request) {
    return catchThrowableOfType(
        HttpException.class, () -> client.sendRequest(method, address, path, request, TIMEOUT));
  }
}
