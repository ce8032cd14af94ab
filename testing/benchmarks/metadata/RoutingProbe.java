import io.flipstore.client.FlipstoreClient;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * Times the start of a client in a new JVM ({@code start CONFIG}), or the pings that a server answers
 * while it sends a routing snapshot ({@code ping ADDRESS TOKEN_FILE}).
 */
public final class RoutingProbe {
  private static final int ROUND_COUNT = 40;

  /** The code of {@code LargeUpdateMode.FRAGMENT_ONCE}, so that the probe also compiles without it. */
  private static final int FRAGMENT_ONCE = 2;

  private final Socket socket = new Socket();
  private final DataInputStream input;

  private RoutingProbe(String address, String token) throws IOException {
    socket.connect(Addresses.resolveAddress(address));
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
    sendFrame(new Hello(token)::writeFrame);
    skipFrame();
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("start")) {
      measureStart(arguments[1]);
    } else {
      measurePings(arguments[1], Files.readString(Path.of(arguments[2])).strip());
    }
  }

  private static void measureStart(String configFile) {
    long startNanos = System.nanoTime();
    FlipstoreClient client = FlipstoreClient.builder().configFile(configFile).zone("a").build();
    long millis = (System.nanoTime() - startNanos) / 1_000_000;
    System.gc();
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    startNanos = System.nanoTime();
    FlipstoreClient second = FlipstoreClient.builder().configFile(configFile).zone("a").build();
    System.out.printf("Client ready in %d ms with %d MB of live heap; a second one in %d ms%n", millis, heapBytes / 1_000_000, (System.nanoTime() - startNanos) / 1_000_000);
    second.close();
    client.close();
  }

  private static void measurePings(String address, String token) throws Exception {
    RoutingProbe pinger = new RoutingProbe(address, token);
    RoutingProbe subscriber = new RoutingProbe(address, token);
    long[] snapshotMicros = new long[ROUND_COUNT];
    long[] idleMicros = new long[ROUND_COUNT];
    pinger.measureSlowestPing(() -> sleepMillis(1000));
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = System.nanoTime();
      snapshotMicros[round] = pinger.measureSlowestPing(subscriber::receiveSnapshot);
      long millis = 1 + (System.nanoTime() - startNanos) / 1_000_000;
      idleMicros[round] = pinger.measureSlowestPing(() -> sleepMillis(millis));
    }
    System.out.printf("Slowest ping during a snapshot of %d bytes: %s; without one: %s%n", subscriber.receiveSnapshot(), describeMicros(snapshotMicros), describeMicros(idleMicros));
  }

  private static String describeMicros(long[] micros) {
    long first = micros[0];
    Arrays.sort(micros);
    return "first %d us, median %d us, maximum %d us".formatted(first, micros[ROUND_COUNT / 2], micros[ROUND_COUNT - 1]);
  }

  private static long sleepMillis(long millis) throws InterruptedException {
    Thread.sleep(millis);
    return millis;
  }

  /** Returns the longest round trip, in microseconds, while {@code activity} runs. */
  private long measureSlowestPing(Callable<Long> activity) throws Exception {
    FutureTask<Long> task = new FutureTask<>(activity);
    new Thread(task).start();
    long slowestNanos = 0;
    do {
      long startNanos = System.nanoTime();
      sendFrame(out -> Frames.writeHeader(out, FrameType.PING, 1, 0));
      skipFrame();
      slowestNanos = Math.max(slowestNanos, System.nanoTime() - startNanos);
    } while (!task.isDone());
    task.get();
    return slowestNanos / 1000;
  }

  /** Returns the size of the frames. The last is the first that has a revision. */
  private long receiveSnapshot() throws IOException {
    sendFrame(out -> {
      Frames.writeHeader(out, FrameType.SUBSCRIBE, Frames.CONNECTION_REQUEST_ID, Long.BYTES + 1);
      out.writeLong(0).writeByte(FRAGMENT_ONCE);
    });
    long totalBytes = 0;
    for (long revision = 0; revision == 0 || totalBytes < 1000; ) {
      int frameBytes = input.readInt();
      input.skipNBytes(Frames.HEADER_BYTES - Integer.BYTES);
      revision = input.readLong();
      input.skipNBytes(frameBytes - Frames.HEADER_BYTES - Long.BYTES);
      totalBytes += frameBytes;
    }
    sendFrame(out -> Frames.writeHeader(out, FrameType.UNSUBSCRIBE, Frames.CONNECTION_REQUEST_ID, 0));
    return totalBytes;
  }

  private void sendFrame(Consumer<ByteBuf> writer) throws IOException {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    out.readBytes(socket.getOutputStream(), out.readableBytes());
  }

  private void skipFrame() throws IOException {
    input.skipNBytes(input.readInt() - Integer.BYTES);
  }
}
