package io.flipstore.benchmarks.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Times small lookups at the gateways of {@code measure-stalls gateway}, beside large replies and
 * through flips. Usage: GatewayStallProbe FLIPSTORE_COMMAND HTTP_PORT...
 */
final class GatewayStallProbe implements Closeable {
  private static final long LOOKUP_INTERVAL_NANOS = 1_000_000;
  private static final long PHASE_NANOS = 2_000_000_000;
  private static final int ROUND_COUNT = 2;
  private static final int FLIP_COUNT = 5;
  private static final int FROZEN_READER_COUNT = 20;
  private static final int LARGE_VALUE_BYTES = 16_000_000;
  private static final ExecutorService THREADS =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());

  private final Socket socket;
  private final DataInputStream input;

  private interface Exchange {
    void run(GatewayStallProbe connection) throws IOException;
  }

  private GatewayStallProbe(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  public static void main(String[] arguments) throws Exception {
    List<Integer> ports = List.of(arguments).stream().skip(1).map(Integer::valueOf).toList();
    for (int port : ports) {
      repeatExchange(port + 1, GatewayStallProbe::lookUpSmallValue);
    }
    Future<?> flips = THREADS.submit(() -> flipVersions(arguments[0]));
    List<Callable<String>> measurements = new ArrayList<>();
    ports.forEach(port -> measurements.add(() -> measureLookups(port, "flips", flips)));
    for (Future<String> result : THREADS.invokeAll(measurements)) {
      System.out.println(result.get());
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int port : ports) {
        measureBeside(
            port, "redis", () -> repeatExchange(port + 1, GatewayStallProbe::lookUpLargeValue));
        measureBeside(
            port,
            "http",
            () ->
                repeatExchange(
                    port, reader -> reader.exchangeHttp("GET /v1/tables/t/keys/large", "")));
        measureBeside(
            port,
            "batch",
            () ->
                repeatExchange(
                    port,
                    reader ->
                        reader.exchangeHttp("POST /v1/tables/t/batch", "{\"keys\":[\"large\"]}")));
      }
    }
    for (int port : ports) {
      measureBeside(port, "frozen", () -> holdFrozenReaders(port + 1));
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static void measureBeside(int httpPort, String label, Callable<String> activity)
      throws Exception {
    System.out.println(measureLookups(httpPort, label, THREADS.submit(activity)));
  }

  /** Times lookups from their intended send times until {@code activity} ends. */
  private static String measureLookups(int httpPort, String label, Future<?> activity)
      throws Exception {
    Histogram micros = new Histogram(2);
    List<Long> firstMicros = new ArrayList<>();
    try (GatewayStallProbe connection = new GatewayStallProbe(httpPort + 1)) {
      long version = connection.lookUpSmallValue();
      for (long sendNanos = System.nanoTime();
          !activity.isDone();
          sendNanos += LOOKUP_INTERVAL_NANOS) {
        while (System.nanoTime() < sendNanos) {
          LockSupport.parkNanos(sendNanos - System.nanoTime());
        }
        long previousVersion = version;
        version = connection.lookUpSmallValue();
        long latencyMicros = (System.nanoTime() - sendNanos) / 1000;
        micros.recordValue(latencyMicros);
        checkReply(version >= previousVersion, "version " + version);
        if (version > previousVersion) {
          firstMicros.add(latencyMicros);
        }
      }
    }
    return "%d %s (%s): p50 %d, p99 %d, max %d us%s"
        .formatted(
            httpPort,
            label,
            activity.get(),
            micros.getValueAtPercentile(50),
            micros.getValueAtPercentile(99),
            micros.getMaxValue(),
            firstMicros.isEmpty() ? "" : "; first of each version " + firstMicros);
  }

  private static String flipVersions(String command) throws IOException, InterruptedException {
    for (int i = 0; i < FLIP_COUNT; i++) {
      int status =
          new ProcessBuilder(command, "rollback", "t", "--to=" + (1 + i % 2), "--wait")
              .start()
              .waitFor();
      checkReply(status == 0, "exit status " + status + " of rollback");
    }
    return FLIP_COUNT + " versions";
  }

  private static String repeatExchange(int port, Exchange exchange) throws IOException {
    int replyCount = 0;
    try (GatewayStallProbe connection = new GatewayStallProbe(port)) {
      for (long endNanos = System.nanoTime() + PHASE_NANOS;
          System.nanoTime() < endNanos;
          replyCount++) {
        exchange.run(connection);
      }
    }
    return replyCount + " replies";
  }

  private static String holdFrozenReaders(int port) throws IOException {
    List<GatewayStallProbe> readers = new ArrayList<>();
    while (readers.size() < FROZEN_READER_COUNT) {
      readers.add(new GatewayStallProbe(port));
      readers.getLast().sendText("GET t:large\r\n".repeat(2));
      LockSupport.parkNanos(PHASE_NANOS / FROZEN_READER_COUNT);
    }
    for (GatewayStallProbe reader : readers) {
      reader.close();
    }
    return FROZEN_READER_COUNT + " readers";
  }

  /** Returns the version that answered. */
  private long lookUpSmallValue() throws IOException {
    sendText("VGET t:small\r\n");
    expectLine("*2");
    long version = Long.parseLong(readLine().substring(1));
    expectLine("$1");
    expectLine("v");
    return version;
  }

  private void lookUpLargeValue() throws IOException {
    sendText("GET t:large\r\n");
    expectLine("$" + LARGE_VALUE_BYTES);
    skipBytes(LARGE_VALUE_BYTES);
    expectLine("");
  }

  private void exchangeHttp(String target, String body) throws IOException {
    sendText(
        "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(target, body.length(), body));
    expectLine("HTTP/1.1 200 OK");
    int bodyBytes = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      if (line.startsWith("content-length: ")) {
        bodyBytes = Integer.parseInt(line.substring(line.indexOf(' ') + 1));
      }
    }
    checkReply(bodyBytes >= LARGE_VALUE_BYTES, "content-length " + bodyBytes);
    skipBytes(bodyBytes);
  }

  private void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }

  private void skipBytes(int byteCount) throws IOException {
    byte[] buffer = new byte[64 << 10];
    for (int remaining = byteCount; remaining > 0; remaining -= buffer.length) {
      input.readFully(buffer, 0, Math.min(remaining, buffer.length));
    }
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.readUnsignedByte(); next != '\n'; next = input.readUnsignedByte()) {
      line.append((char) next);
    }
    return line.toString().strip();
  }

  private void expectLine(String expected) throws IOException {
    String line = readLine();
    checkReply(line.equals(expected), line);
  }

  private static void checkReply(boolean isExpected, String actual) {
    if (!isExpected) {
      throw new IllegalStateException("Unexpected reply: " + actual);
    }
  }
}
