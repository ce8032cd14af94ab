package io.flipstore.benchmarks.server;

import io.flipstore.protocol.net.TlsFiles;
import io.flipstore.runtime.TlsSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the CPU time of TLS handshakes and of small messages, and the memory of idle
 * connections, without sockets.
 *
 * <p>Arguments: {@code CA_FILE CERTIFICATE_FILE KEY_FILE SERVER_PROVIDER}, where the provider is
 * {@code JDK} or {@code OPENSSL}. Memory that BoringSSL allocates is not counted.
 */
final class TlsBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ByteBufAllocator ALLOCATOR = ByteBufAllocator.DEFAULT;
  private static final int MESSAGE_BYTES = 64;
  private static final int MESSAGE_COUNT = 200_000;

  /** The client's or the server's ends of all connections. */
  private static final class Side {
    final List<EmbeddedChannel> channels = new ArrayList<>();
    final SslContext context;
    long cpuNanos;

    Side(SslContext context) {
      this.context = context;
    }

    void runTimed(Runnable task) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      task.run();
      cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    }

    void openChannel(int peerPort) {
      runTimed(() ->
          channels.add(new EmbeddedChannel(context.newHandler(ALLOCATOR, "127.0.0.1", peerPort))));
    }

    void deliverOutput(Side peer) {
      Object[] records = channels.getLast().outboundMessages().toArray();
      channels.getLast().outboundMessages().clear();
      peer.runTimed(() -> peer.channels.getLast().writeInbound(records));
    }

    void sendMessage(Side peer) {
      runTimed(
          () -> channels.getLast().writeOutbound(ALLOCATOR.ioBuffer().writeZero(MESSAGE_BYTES)));
      deliverOutput(peer);
      peer.channels.getLast().<ByteBuf>readInbound().release();
    }

    String measureMemory() {
      int channelCount = channels.size();
      long heapBytes = measureHeapBytes();
      channels.forEach(EmbeddedChannel::finishAndReleaseAll);
      channels.clear();
      return (heapBytes - measureHeapBytes()) / channelCount + " bytes of heap";
    }
  }

  private final Side client;
  private final Side server;
  private int peerPort;

  private TlsBenchmark(TlsSettings files, SslProvider provider) throws IOException {
    client = new Side(TlsFiles.createClientContext(files.caFile()));
    server =
        new Side(
            SslContextBuilder.forServer(
                    files.requireCertificateFile().toFile(), files.requireKeyFile().toFile())
                .sslProvider(provider)
                .build());
  }

  public static void main(String[] arguments) throws IOException {
    new TlsBenchmark(
            new TlsSettings(Path.of(arguments[0]), Path.of(arguments[1]), Path.of(arguments[2])),
            SslProvider.valueOf(arguments[3]))
        .runPhases();
  }

  private void runPhases() {
    for (int count : List.of(1, 300, 1000, 1000)) {
      measurePhase("full handshakes", count, () -> openConnection(++peerPort));
    }
    measurePhase("reconnections", 500, () -> openConnection(peerPort));
    measurePhase("warm-up round trips", MESSAGE_COUNT, this::exchangeMessages);
    measurePhase("round trips", MESSAGE_COUNT, this::exchangeMessages);
    System.out.printf(
        "idle connection: both ends %d bytes of direct memory, client %s, server %s%n",
        ((ByteBufAllocatorMetricProvider) ALLOCATOR).metric().usedDirectMemory()
            / client.channels.size(),
        client.measureMemory(),
        server.measureMemory());
  }

  private void measurePhase(String label, int count, Runnable operation) {
    client.cpuNanos = 0;
    server.cpuNanos = 0;
    for (int index = 0; index < count; index++) {
      operation.run();
    }
    System.out.printf(
        "%d %s: client %.1f us, server %.1f us%n",
        count, label, client.cpuNanos / 1e3 / count, server.cpuNanos / 1e3 / count);
  }

  /** The client can resume a session only if it has used {@code port} before. */
  private void openConnection(int port) {
    client.openChannel(port);
    server.openChannel(port);
    while (!client.channels.getLast().outboundMessages().isEmpty()) {
      client.deliverOutput(server);
      server.deliverOutput(client);
    }
    exchangeMessages();
  }

  private void exchangeMessages() {
    client.sendMessage(server);
    server.sendMessage(client);
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
