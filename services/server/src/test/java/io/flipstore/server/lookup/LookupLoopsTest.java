package io.flipstore.server.lookup;

import static io.flipstore.server.lookup.ClientFrames.receiveReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.runtime.ByteSize;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.ReadAuthorizer;
import io.flipstore.server.lookup.routing.RoutingValidity;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.lookup.system.IoUring;
import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks that connections reach every lookup loop, and get right answers there. */
class LookupLoopsTest {
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(1), 7, 0, 1);
  private static final long QUALIFIED_BUILD_ID = SPEC.buildId().getQualifiedId("table");
  private static final int LOOP_COUNT = 4;
  private static final int KEY_COUNT = 6000;
  private static final int LARGE_VALUE_COUNT = 12;

  @TempDir Path directory;

  private final RoutingLog routingLog = new RoutingLog();
  private final Set<String> answeringThreadNames = ConcurrentHashMap.newKeySet();
  private SocketFactory socketFactory = SocketFactory.getDefault();
  private SslContext sslContext;
  private LookupServer server;
  private OpenPartition partition;

  @AfterEach
  void stopServer() {
    server.close();
    partition.close();
  }

  @ParameterizedTest
  @EnumSource
  void everyLookupGetsOneRightAnswerOnEveryLoop(LookupTransport transport) throws Exception {
    assertAnswersOnAllLoops(startServer(transport, IoUring::open));
  }

  @Test
  @SuppressWarnings("deprecation") // Its replacement is in another artifact.
  void tlsSessionsSurviveTheHandOff() throws Exception {
    var certificate = new io.netty.handler.ssl.util.SelfSignedCertificate();
    sslContext = SslContextBuilder.forServer(certificate.key(), certificate.cert()).build();
    SslContext clientContext =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(certificate.cert())
            .build();
    socketFactory = ((JdkSslContext) clientContext).context().getSocketFactory();
    certificate.delete();

    assertAnswersOnAllLoops(startServer(LookupTransport.IO_URING, IoUring::open));
  }

  @Test
  void loopsWithoutMemoryForARingUseTheThreadPool() throws Exception {
    AtomicInteger ringCount = new AtomicInteger();
    InetSocketAddress address =
        startServer(
            LookupTransport.IO_URING,
            () -> {
              if (ringCount.getAndIncrement() % 2 == 0) {
                throw new IOException("io_uring_setup failed with errno 12");
              }
              return IoUring.open();
            });

    assertThat(server.getFallbacks()).singleElement().asString().contains("io_uring", "errno 12");
    assertAnswersOnAllLoops(address);
  }

  private InetSocketAddress startServer(LookupTransport transport, Callable<IoUring> ringOpener)
      throws IOException {
    ReadAuthorizer authorizer =
        token -> {
          answeringThreadNames.add(Thread.currentThread().getName());
          return ReadableTables.ALL;
        };
    server =
        new LookupServer(
            new LookupSettings(LOOP_COUNT, transport, true, new ByteSize(4096), 0),
            new LookupEndpoint(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new HelloReply("", ""),
                sslContext,
                authorizer),
            routingLog,
            (file, failure) -> {},
            ringOpener,
            BootClock::readNanos);
    Path file = directory.resolve("partition");
    PartitionFiles.write(
        file,
        SPEC,
        IntStream.rangeClosed(1, KEY_COUNT + LARGE_VALUE_COUNT)
            .mapToObj(id -> Map.entry(createKey(id), createValue(id).getBytes(UTF_8)))
            .toList());
    partition = server.openPartition(file, SPEC.buildId(), 0, new Disk(0), true);
    server.setCatalog(
        List.of(
            new ServedVersion(
                "table",
                1,
                SPEC.buildId(),
                SPEC.hashSeed(),
                1,
                Map.of(0, partition),
                Long.MAX_VALUE,
                0,
                false)));
    return server.listen();
  }

  private void assertAnswersOnAllLoops(InetSocketAddress address) throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<BlockingConnection>> clients = new ArrayList<>();
      for (int pipelineDepth : List.of(4, 8, 20, 50, 100, 200)) {
        clients.add(executor.submit(() -> lookUpAllKeys(address, pipelineDepth)));
      }
      for (int step = 1; !clients.stream().allMatch(Future::isDone); step++) {
        routingLog.publish(new Routing("cluster", step, Map.of(), Map.of(), Map.of()));
        server.confirmRouting(
            RoutingValidity.createWithExpiry(BootClock.readNanos(), Long.MAX_VALUE));
        Thread.sleep(2);
      }
      for (Future<BlockingConnection> client : clients) {
        client.get().close();
      }
    }
    assertThat(answeringThreadNames)
        .hasSize(LOOP_COUNT)
        .allMatch(name -> name.startsWith("lookup"));
    assertLargeValues(address);
  }

  private void assertLargeValues(InetSocketAddress address) throws IOException {
    try (BlockingConnection connection = openLargeValueConnection(address)) {
      connection.sendFrames(new Hello("")::writeFrame);
      receiveReply(connection);
      BitSet pendingIds = new BitSet();
      pendingIds.set(KEY_COUNT + 1, KEY_COUNT + 1 + LARGE_VALUE_COUNT);
      for (int id : pendingIds.stream().toArray()) {
        connection.sendFrames(out ->
            ClientFrames.writeLookup(
                out, id, 1, QUALIFIED_BUILD_ID, createKey(id), Lane.LARGE_VALUE));
      }
      while (!pendingIds.isEmpty()) {
        ByteBuf frame = receiveReply(connection);
        int id = Frames.getRequestId(frame, 0);
        assertThat(pendingIds.get(id)).isTrue();
        assertThat(Frames.slicePayload(frame, 0).toString(UTF_8)).isEqualTo(createValue(id));
        pendingIds.clear(id);
      }
    }
  }

  private BlockingConnection openLargeValueConnection(InetSocketAddress address)
      throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.getOutputStream().write(Frames.LARGE_VALUE_PREFACE);
    assertThat(new BlockingConnection(socket).receiveByte()).isEqualTo(Frames.LARGE_VALUE_PREFACE);
    return new BlockingConnection(
        socketFactory instanceof SSLSocketFactory tlsFactory
            ? tlsFactory.createSocket(
                socket, address.getHostString(), address.getPort(), /* autoClose= */ true)
            : socket);
  }

  /** Returns the open connection, so that no later one takes over its loop. */
  private BlockingConnection lookUpAllKeys(InetSocketAddress address, int pipelineDepth)
      throws IOException {
    BlockingConnection connection =
        new BlockingConnection(socketFactory.createSocket(address.getAddress(), address.getPort()));
    // Frames follow HELLO without a wait, so they arrive before, during and after the hand-off.
    connection.sendFrames(new Hello("")::writeFrame);
    connection.sendFrames(new Subscription(0, Subscription.LargeUpdateMode.OMIT)::writeFrame);
    BitSet answeredIds = new BitSet();
    while (answeredIds.cardinality() < KEY_COUNT) {
      int firstId = answeredIds.cardinality() + 1;
      connection.sendFrames(out ->
          IntStream.range(firstId, firstId + pipelineDepth)
              .forEach(
                  id -> ClientFrames.writeLookup(out, id, 1, QUALIFIED_BUILD_ID, createKey(id))));
      while (answeredIds.nextClearBit(firstId) < firstId + pipelineDepth) {
        ByteBuf frame = receiveReply(connection);
        if (!Set.of(FrameType.HELLO_REPLY, FrameType.ROUTING).contains(Frames.getType(frame, 0))) {
          int id = Frames.getRequestId(frame, 0);
          assertThat(answeredIds.get(id)).isFalse();
          assertThat(Frames.slicePayload(frame, 0).toString(UTF_8)).isEqualTo(createValue(id));
          answeredIds.set(id);
        }
      }
    }
    return connection;
  }

  private static byte[] createKey(int id) {
    return ("key-" + id).getBytes(UTF_8);
  }

  private static String createValue(int id) {
    return ("value-" + id).repeat(id > KEY_COUNT ? 50_000 : id % 500 == 0 ? 5000 : 1);
  }
}
