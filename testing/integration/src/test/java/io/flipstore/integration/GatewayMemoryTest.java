package io.flipstore.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.localcluster.NodeRole;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;

/** A gateway with the heap that deploy/ ships, under a seeded mix of callers within its limits. */
class GatewayMemoryTest {
  private static final String GATEWAY_ID = "gateway-a";
  private static final long SEED = 1;
  private static final int CALLER_COUNT = 900;
  private static final int TIMEOUT_MILLIS = 240_000;
  private static final int LARGE_VALUE_BYTES = 16 << 20;
  private static final int BITMAP_BYTES = 1_000_000;
  private static final int BITMAP_COUNT = 60;

  /** ZGC rounds an array of this size up to 4 MiB. */
  private static final int MEDIUM_VALUE_BYTES = 2 << 20;

  private static final String SMALL_KEY = "k".repeat(36);

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options ->
          options
              .gatewaysEnabled(true)
              .addOverrides("client.timeout=30s")
              .processCustomizer((node, builder) -> {
                if (node.role() == NodeRole.GATEWAY) {
                  builder.environment().put("FLIPSTORE_JAVA_OPTIONS", "-Xmx512m");
                }
              }));

  /** A request, and the least size of its successful response; 0 if the caller never reads. */
  private record Caller(boolean isHttp, ByteBuffer request, long minResponseBytes) {
    Caller(boolean isHttp, String request, long minResponseBytes) {
      this(isHttp, ISO_8859_1.encode(request), minResponseBytes);
    }
  }

  private static final Caller BITMAP_BATCH = createBatch("bitmap", BITMAP_COUNT, 6L * BITMAP_BYTES);
  private static final Caller LARGE_BATCH = createBatch(SMALL_KEY, 10_000, SMALL_KEY.length());
  private static final Caller LARGE_VALUE =
      new Caller(
          true,
          "GET /v1/tables/t/keys/large HTTP/1.1\r\nConnection: close\r\n\r\n",
          LARGE_VALUE_BYTES);

  private final Queue<Socket> stalledSockets = new ConcurrentLinkedQueue<>();
  private LocalNode gateway;

  @Test
  void keepsAnsweringSmallLookupsAndRecovers() throws Exception {
    CLUSTER.pushTable(
        "t",
        Map.of(
            SMALL_KEY,
            "value",
            "vector",
            "v".repeat(30_000),
            "bitmap",
            "\1".repeat(BITMAP_BYTES),
            "medium",
            "m".repeat(MEDIUM_VALUE_BYTES),
            "large",
            "x".repeat(LARGE_VALUE_BYTES)));
    gateway = CLUSTER.getLocalCluster().getNode(GATEWAY_ID);
    List<Caller> mix = createMix();
    Random random = new Random(SEED);

    // Virtual threads are not preempted, so some readers would starve others into a real stall.
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Jedis small =
            new Jedis(
                HostAndPort.from(gateway.getRespAddress()),
                DefaultJedisClientConfig.builder().timeoutMillis(TIMEOUT_MILLIS).build())) {
      try {
        assertThat(small.get("t:" + SMALL_KEY)).isEqualTo("value");
        List<Future<String>> readers = new ArrayList<>();
        for (int index = 0; index < CALLER_COUNT; index++) {
          Caller caller = mix.get(random.nextInt(mix.size()));
          Future<String> outcome = executor.submit(() -> runCaller(caller));
          if (caller.minResponseBytes() > 0) {
            readers.add(outcome);
          }
        }
        while (!readers.stream().allMatch(Future::isDone)) {
          assertThat(small.get("t:" + SMALL_KEY)).isEqualTo("value");
          Thread.sleep(20);
        }
        for (Future<String> outcome : readers) {
          assertThat(outcome.get()).isIn("200", "503", "504");
        }

        // The stalled callers are still connected, and must give way.
        for (Caller caller : List.of(LARGE_VALUE, LARGE_BATCH, BITMAP_BATCH)) {
          await()
              .atMost(Duration.ofMillis(TIMEOUT_MILLIS))
              .until(() -> runCaller(caller), "200"::equals);
        }
      } finally {
        for (Socket socket : stalledSockets) {
          socket.close();
        }
      }
    }
    // What remains is the request for the metrics.
    await()
        .atMost(Duration.ofMillis(TIMEOUT_MILLIS))
        .until(() -> CLUSTER.fetchMetric(GATEWAY_ID, "flipstore_gateway_memory_used_bytes") < 4096);
  }

  private static List<Caller> createMix() {
    String largeEcho = "*2\r\n$4\r\nECHO\r\n$4000000\r\n" + "e".repeat(4_000_000);
    List<Caller> mix = new ArrayList<>(Collections.nCopies(8, LARGE_BATCH));
    mix.addAll(
        List.of(
            LARGE_VALUE,
            LARGE_VALUE,
            createBatch("bitmap", 8, 6L * BITMAP_BYTES),
            new Caller(false, "MGET" + " t:medium".repeat(30) + "\r\n", 0),
            new Caller(false, "GET t:vector\r\n".repeat(400), 0),
            new Caller(false, "GET t:large\r\n", 0),
            new Caller(false, largeEcho, 0),
            new Caller(false, "MULTI\r\n" + largeEcho + "\r\n", 0),
            new Caller(
                true,
                "POST /v1/tables/t/batch HTTP/1.1\r\nContent-Length: 4000001\r\n\r\n"
                    + " ".repeat(4_000_000),
                0),
            new Caller(
                true,
                ISO_8859_1
                    .decode(LARGE_BATCH.request().duplicate())
                    .toString()
                    .replace("/batch", "/batch?min_version=2&timeout=1h"),
                0)));
    return mix;
  }

  private static Caller createBatch(String key, int keyCount, long minBytesPerKey) {
    String body =
        "{\"keys\":[" + String.join(",", Collections.nCopies(keyCount, '"' + key + '"')) + "]}";
    return new Caller(
        true,
        "POST /v1/tables/t/batch HTTP/1.1\r\nConnection: close\r\nContent-Length: "
            + body.length()
            + "\r\n\r\n"
            + body,
        keyCount * minBytesPerKey);
  }

  /** Returns the status of the response, or "closed" if it is incomplete. */
  private String runCaller(Caller caller) throws IOException {
    HostAndPort address =
        HostAndPort.from(caller.isHttp() ? gateway.getHttpAddress() : gateway.getRespAddress());
    Socket socket = new Socket(address.getHost(), address.getPort());
    stalledSockets.add(socket);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    Channels.newChannel(socket.getOutputStream()).write(caller.request().duplicate());
    if (caller.minResponseBytes() == 0) {
      return "stalled";
    }
    try (socket) {
      String statusLine =
          new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), ISO_8859_1);
      assertThat(statusLine).startsWith("HTTP/1.1 ");
      long byteCount = socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      String status = statusLine.substring("HTTP/1.1 ".length());
      return status.equals("200") && byteCount < caller.minResponseBytes() ? "closed" : status;
    }
  }
}
