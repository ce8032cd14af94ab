package io.flipstore.runtime.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.InterruptedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestLimitsTest {
  /** Allows 8 unauthenticated requests, 4 for a client's token and 21 for the node token. */
  private static final long HEAP_BYTES = 12 << 20;

  private static final Duration TIMEOUT = Duration.ofSeconds(40);
  private static final String SUCCESS = "HTTP/1.1 204 No Content";

  private final List<Socket> sockets = new ArrayList<>();
  private final Semaphore blockedRequests = new Semaphore(0);
  private final CountDownLatch unblocked = new CountDownLatch(1);
  private HttpService service;

  @BeforeEach
  void startService() throws IOException {
    TokenSet tokens =
        TokenSet.EMPTY
            .withToken("first", "first", List.of(Right.READ), List.of("a"))
            .withToken("second", "second", List.of(Right.READ), List.of("a"))
            .withToken("node", "node", List.of(Right.NODE), List.of("*"));
    service =
        new HttpService(
            Addresses.resolveAddress("127.0.0.1:0"),
            null,
            new TokenStore(tokens),
            new RequestLimits(HEAP_BYTES));
    service.addRoute("GET", "/open", _ -> {});
    service.addRoute("GET", "/closed", Exchange::authenticate);
    service.addRoute("POST", "/json", exchange -> exchange.readJson(Object.class));
    service.addRoute(
        "GET",
        "/blocked",
        exchange -> {
          exchange.authenticate();
          blockedRequests.release();
          unblocked.await();
        });
    service.start();
  }

  @AfterEach
  void stopService() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    service.close();
  }

  @Test
  void closesConnectionWithLargeHeader() throws IOException {
    assertThat(readStatus(sendRequest("GET /open", "X: " + "a".repeat(15_000)))).isEqualTo(SUCCESS);
    assertThat(readStatus(sendRequest("GET /open", "X: " + "a".repeat(17_000)))).isNull();
  }

  @Test
  void refusesLargeJsonBodyWithoutReadingIt() throws IOException {
    assertThat(readStatus(sendRequest("POST /json", "Content-Length: 65537"))).contains(" 413 ");
  }

  @Test
  void callerThatSendsALargeBodyCanReadItsRefusal() throws IOException {
    Socket socket = sendRequest("POST /json", "Content-Length: " + Exchange.MAX_NODE_BODY_BYTES);
    socket.getOutputStream().write(new byte[Exchange.MAX_NODE_BODY_BYTES]);

    assertThat(readStatus(socket)).contains(" 413 ");
  }

  @Test
  void closesUnfinishedRequestsButNoAuthenticatedOne() throws Exception {
    Socket authenticated = startBlockedRequests("first", 1).getFirst();
    List<Socket> unfinished = new ArrayList<>();
    for (int count = 0; count < 50; count++) {
      unfinished.add(sendText("GET /open HTTP/1.1\r\nX: a"));
    }

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(unfinished).filteredOn(RequestLimitsTest::isOpen).hasSize(8));
    assertThat(readStatus(sendRequest("GET /open", "X: a"))).isEqualTo(SUCCESS);
    unblocked.countDown();
    assertThat(readStatus(authenticated)).isEqualTo(SUCCESS);
  }

  @Test
  void refusesOnlyTheTokenWithTooManyRequests() throws Exception {
    startBlockedRequests("first", 4);
    startBlockedRequests("node", 20);

    assertThat(fetchStatus("first")).contains(" 503 ");
    assertThat(fetchStatus("second")).isEqualTo(SUCCESS);
    assertThat(fetchStatus("node")).isEqualTo(SUCCESS);
    unblocked.countDown();
    await().atMost(TIMEOUT).until(() -> SUCCESS.equals(fetchStatus("first")));
  }

  @Test
  void abortsStalledTransferWhenItsMemoryIsNeeded() throws Exception {
    RequestBudget budget = new RequestBudget(100, 100, Duration.ZERO);
    CountDownLatch started = new CountDownLatch(1);
    FutureTask<?> stalled =
        new FutureTask<>(() -> {
          RequestBudget.Reservation reservation = budget.reserveBytes("token", 1000);
          try {
            reservation.runTransfer(() -> {
              started.countDown();
              while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
              }
            });
          } finally {
            reservation.releaseBytes();
          }
          return true;
        });
    Thread.startVirtualThread(stalled);
    started.await();

    assertThatThrownBy(() -> budget.reserveBytes("token", 1)).hasMessageContaining("too many");
    assertThatThrownBy(() -> stalled.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .hasCauseInstanceOf(InterruptedIOException.class);
    budget.reserveBytes("token", 50);
    budget.reserveBytes("token", 50);
  }

  private List<Socket> startBlockedRequests(String token, int requestCount) throws Exception {
    List<Socket> started = new ArrayList<>();
    for (int count = 0; count < requestCount; count++) {
      started.add(sendRequest("GET /blocked", "Authorization: Bearer " + token));
      assertThat(blockedRequests.tryAcquire(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    }
    return started;
  }

  private String fetchStatus(String token) throws IOException {
    return readStatus(sendRequest("GET /closed", "Authorization: Bearer " + token));
  }

  private Socket sendRequest(String methodAndPath, String header) throws IOException {
    return sendText(methodAndPath + " HTTP/1.1\r\n" + header + "\r\n\r\n");
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = new Socket(service.getAddress().getAddress(), service.getAddress().getPort());
    sockets.add(socket);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  /** Returns the status line, or null if the server closed the connection. */
  private static String readStatus(Socket socket) throws IOException {
    try {
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
          .readLine();
    } catch (SocketException e) {
      return null;
    }
  }

  private static boolean isOpen(Socket socket) {
    try {
      socket.setSoTimeout(1);
      return socket.getInputStream().read() >= 0;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }
}
