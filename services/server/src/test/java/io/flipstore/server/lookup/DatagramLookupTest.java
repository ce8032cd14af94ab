package io.flipstore.server.lookup;

import static io.flipstore.server.lookup.ClientFrames.receiveReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.PortReservation;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.socket.PacketStatistics.DropReason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A server's UDP port, through real sockets. */
@ParameterizedClass
@EnumSource(LookupTransport.class)
class DatagramLookupTest {
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(42), 7, 0, 1);
  private static final long BUILD_ID = SPEC.buildId().getQualifiedId("table");
  private static final HelloReply IDENTITY = new HelloReply("cluster", "server");
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Map<String, byte[]> VALUES = createValues();
  private static final int LOOP_COUNT = 3;
  private static final Set<FrameType> SIGNALS =
      Set.of(FrameType.LOAD, FrameType.GOAWAY, FrameType.PENDING);

  @TempDir static Path directory;
  @Parameter LookupTransport transport;

  private final ArrayDeque<Closeable> resources = new ArrayDeque<>();
  private final TicketKey firstKey = TicketKey.generateKey(new SecureRandom());
  private final Set<String> threadNames = ConcurrentHashMap.newKeySet();
  private volatile TicketKeys ticketKeys = new TicketKeys(firstKey, List.of(firstKey));
  private volatile ReadableTables readableTables = ReadableTables.of("table");
  private volatile Runnable authorizationHook = () -> {};
  private LookupServer server;
  private InetSocketAddress address;
  private BlockingConnection connection;
  private Ticket ticket;
  private BlockingDatagramClient client;

  @BeforeAll
  static void writePartition() throws IOException {
    PartitionFiles.write(
        directory.resolve("partition"),
        SPEC,
        VALUES.entrySet().stream()
            .map(entry -> Map.entry(entry.getKey().getBytes(UTF_8), entry.getValue()))
            .toList());
  }

  @BeforeEach
  void startDefaultServer() throws IOException {
    startServer(new InetSocketAddress(LOOPBACK, 0), LOOP_COUNT, true);
  }

  @AfterEach
  void closeResources() throws IOException {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @Test
  void sendsOnlyTheSelectedFieldsOnBothTransportsFromDiskAndCache() throws IOException {
    for (int round = 0; round < 2; round++) {
      assertThat(getText(exchangeRequest(1, out -> writeFieldLookup(out, "row")).get(1)))
          .isEqualTo("{\"b\":2}");
      assertThat(getText(exchangeRequest(1, out -> writeFieldLookup(out, "key-5")).get(1)))
          .isEmpty();
      assertAnswer("absent", exchangeRequest(1, out -> writeFieldLookup(out, "absent")).get(1));
      assertAnswer("row", exchangeRequest(1, out -> writeLookups(out, List.of("row"))).get(1));
      for (String key : List.of("row", "long-row")) {
        connection.sendFrames(out -> writeFieldLookup(out, key));
        assertThat(getText(ClientFrames.receiveReply(connection))).isEqualTo("{\"b\":2}");
      }
    }
  }

  @Test
  void answersEveryLookupOfARequestOnceFromDiskAndCache() throws IOException {
    for (int round = 0; round < 2; round++) {
      for (int first = 0; first < 1000; first += 20) {
        List<String> keys =
            IntStream.range(first, first + 20)
                .mapToObj(index -> (index % 7 == 0 ? "absent-" : "key-") + index)
                .toList();
        Map<Integer, ByteBuf> replies =
            exchangeRequest(keys.size(), out -> writeLookups(out, keys));
        for (int index = 0; index < keys.size(); index++) {
          assertAnswer(keys.get(index), replies.get(index + 1));
        }
      }
    }
    assertThat(server.getStatistics().getCacheHitCount()).isGreaterThan(500);
    assertThat(countDrops(DropReason.values())).isZero();
  }

  @Test
  void answersPingsAndErrorsBesideLookups() throws IOException {
    Map<Integer, ByteBuf> replies =
        exchangeRequest(
            3,
            out -> {
              Frames.writeHeader(out, FrameType.PING, 0, 0);
              writeLookups(out, List.of("key-1"));
              ClientFrames.writeLookup(out, 2, 9, BUILD_ID, new byte[1]);
            });

    assertThat(Frames.getType(replies.get(0), 0)).isEqualTo(FrameType.PONG);
    assertAnswer("key-1", replies.get(1));
    assertThat(getErrorCode(replies.get(2))).isEqualTo(ErrorCode.UNKNOWN_VERSION);
  }

  @Test
  void valueThatDoesNotFitTakesTwoReadsWithItsRepetitionOverTcp() throws IOException {
    for (String key : List.of("packed-inline", "out-of-line")) {
      long readCount = server.getStatistics().getDiskReadCount();
      assertThat(Frames.getType(lookUpKey(key), 0)).isEqualTo(FrameType.USE_CONNECTION);
      connection.sendFrames(out -> writeLookups(out, List.of(key)));
      assertAnswer(key, receiveReply(connection));
      assertThat(server.getStatistics().getDiskReadCount()).isEqualTo(readCount + 2);
    }
    long readCount = server.getStatistics().getDiskReadCount();
    assertThat(Frames.getType(lookUpKey("out-of-line"), 0)).isEqualTo(FrameType.USE_CONNECTION);
    assertThat(Frames.getType(lookUpKey("megabyte"), 0)).isEqualTo(FrameType.LARGE_VALUE);
    assertThat(server.getStatistics().getDiskReadCount()).isEqualTo(readCount + 1);
  }

  @Test
  void dropsReplays() throws IOException {
    byte[] request = client.sealRequest(out -> writeLookups(out, List.of("key-1")));
    client.sendPacket(request);
    assertAnswer("key-1", receiveFrames(request, 1).get(1));

    client.sendPacket(request);
    // The portable sockets choose a loop, and so a replay window, by the source port.
    int otherPortCount = transport == LookupTransport.NIO ? 0 : 20;
    for (int count = 0; count < otherPortCount; count++) {
      openClient(LOOPBACK, ticket).sendPacket(request);
    }

    await().until(() -> countDrops(DropReason.REPLAY) == 1 + otherPortCount);
    assertAnswer("key-2", lookUpKey("key-2"));
    assertThat(server.getStatistics().getLookupCount()).isEqualTo(2);
  }

  @Test
  void repliesToTheSourcePortOfEachRequest() throws IOException {
    for (int count = 0; count < 10; count++) {
      BlockingDatagramClient other = openClient(LOOPBACK, ticket);
      other.sendPacket(client.sealRequest(out -> writeLookups(out, List.of("key-1"))));
      assertThat(other.openReply(other.receivePacket()).isReadable()).isTrue();
      assertAnswer("key-2", lookUpKey("key-2"));
    }
  }

  @Test
  void dropsARequestFromAnotherAddressWithoutUsingUpItsCounter() throws IOException {
    BlockingDatagramClient other = openClient(InetAddress.getByName("127.0.0.2"), ticket);
    for (int count = 1; count <= 10; count++) {
      byte[] request = client.sealRequest(out -> writeLookups(out, List.of("key-1")));
      other.sendPacket(request);
      int expectedCount = count;
      await()
          .pollDelay(Duration.ZERO)
          .until(() -> countDrops(DropReason.WRONG_ADDRESS) == expectedCount);
      client.sendPacket(request);
      assertAnswer("key-1", receiveFrames(request, 1).get(1));
    }
    assertThat(server.getStatistics().getLookupCount()).isEqualTo(10);
  }

  @Test
  void reflectedRepliesAndRequestsForAnotherServerAreNotAnswered() throws IOException {
    client.sendPacket(client.sealRequest(out -> Frames.writeHeader(out, FrameType.PING, 0, 0)));
    client.sendPacket(client.receivePacket());
    var misdirected =
        new BlockingDatagramClient(
            new DatagramSocket(), address, new HelloReply("cluster", "other"), ticket);
    resources.push(misdirected);
    byte[] request = misdirected.sealRequest(out -> writeLookups(out, List.of("key-1")));
    client.sendPacket(request);

    byte[] hint = client.receivePacket();
    assertHint(request, hint);
    client.sendPacket(hint);

    await().until(() -> countDrops(DropReason.MALFORMED) == 2);
    assertThat(countDrops(DropReason.INVALID_REQUEST)).isEqualTo(1);
    assertAnswer("key-2", lookUpKey("key-2"));
  }

  @Test
  void dropsCorruptedCutAndOversizedRequests() throws IOException {
    String longestKey = "k".repeat(Datagrams.MAX_REQUEST_FRAME_BYTES - 34);
    byte[] request = client.sealRequest(out -> writeLookups(out, List.of(longestKey)));
    assertThat(request).hasSize(Datagrams.MAX_BYTES);
    byte[] corrupted = request.clone();
    corrupted[200]++;
    BlockingDatagramClient other = openClient(LOOPBACK, ticket);

    other.sendPacket(corrupted);
    other.sendPacket(Arrays.copyOf(request, request.length - 1));
    other.sendPacket(Arrays.copyOf(request, 3));
    try (DatagramSocket unconnected = new DatagramSocket()) {
      unconnected.send(new DatagramPacket(new byte[0], 0, address));
    }
    other.sendPacket(Arrays.copyOf(request, request.length + 1));

    await().until(() -> countDrops(DropReason.values()) == 5);
    assertThat(countDrops(DropReason.INVALID_REQUEST)).isEqualTo(2);
    assertThat(countDrops(DropReason.OVERSIZED)).isEqualTo(1);
    client.sendPacket(request);
    assertAnswer(longestKey, receiveFrames(request, 1).get(1));
  }

  @Test
  void ticketWorksUntilItsKeyIsRemoved() throws IOException {
    TicketKey secondKey = TicketKey.generateKey(new SecureRandom());
    ticketKeys = new TicketKeys(secondKey, List.of(firstKey, secondKey));
    for (int count = 0; count < 20; count++) {
      assertAnswer("key-1", lookUpKey("key-1"));
    }

    ticketKeys = new TicketKeys(secondKey, List.of(secondKey));
    byte[] request = client.sealRequest(out -> writeLookups(out, List.of("key-1")));
    client.sendPacket(request);
    assertHint(request, client.receivePacket());

    client = openClient(LOOPBACK, requestTicket());
    assertAnswer("key-1", lookUpKey("key-1"));
    ticketKeys = TicketKeys.NONE;
    assertThat(requestTicket()).isNull();
  }

  @Test
  void readsTheTokensRightsForEachRequest() throws IOException {
    assertAnswer("key-1", lookUpKey("key-1"));
    readableTables = ReadableTables.of("other");
    assertThat(getErrorCode(lookUpKey("key-1"))).isEqualTo(ErrorCode.PERMISSION_DENIED);
    readableTables = null;
    ByteBuf refusal = exchangeRequest(1, out -> writeLookups(out, List.of("key-1"))).get(0);
    assertThat(getErrorCode(refusal)).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void issuesNoTicketBeforeHello() throws IOException {
    try (BlockingConnection other = new BlockingConnection(address)) {
      other.sendFrames(out -> Frames.writeHeader(out, FrameType.TICKET_REQUEST, 0, 0));
      assertThat(getErrorCode(receiveReply(other))).isEqualTo(ErrorCode.PROTOCOL_ERROR);
    }
  }

  @Test
  void everyReplyOfADrainingServerStartsWithGoAway() throws IOException {
    server.startDrain();
    for (int count = 0; count < 5; count++) {
      client.sendPacket(client.sealRequest(out -> Frames.writeHeader(out, FrameType.PING, 0, 0)));
      ByteBuf frames = client.openReply(client.receivePacket());
      assertThat(Frames.getType(frames, 0)).isEqualTo(FrameType.GOAWAY);
      assertThat(Frames.getType(frames, Frames.HEADER_BYTES)).isEqualTo(FrameType.PONG);
    }
  }

  @Test
  void spreadsRequestsOverAllLoops() throws IOException {
    threadNames.clear();
    for (int count = 0; count < 100; count++) {
      client = transport == LookupTransport.NIO ? openClient(LOOPBACK, requestTicket()) : client;
      assertAnswer("key-1", lookUpKey("key-1"));
    }
    assertThat(threadNames).hasSize(LOOP_COUNT);
  }

  @Test
  void wildcardServerRepliesFromTheAddressOfTheRequest() throws IOException {
    startServer(new InetSocketAddress(0), LOOP_COUNT, true);
    // The portable sockets know only the addresses that an interface lists.
    String host = transport == LookupTransport.NIO ? "127.0.0.1" : "127.0.0.3";
    address = new InetSocketAddress(host, address.getPort());
    client = openClient(LOOPBACK, ticket);

    assertAnswer("key-1", lookUpKey("key-1"));
  }

  @Test
  void servesTcpAndSaysSoIfAnotherSocketHasTheUdpPort() throws IOException {
    InetSocketAddress sharedAddress = reserveAddress();
    openSharingChannel().bind(sharedAddress);

    startServer(sharedAddress, LOOP_COUNT, true);

    assertThat(server.acceptsDatagrams()).isFalse();
    assertThat(server.getFallbacks()).anyMatch(message -> message.startsWith("UDP port"));
    connection.sendFrames(out -> writeLookups(out, List.of("key-1")));
    assertAnswer("key-1", receiveReply(connection));
  }

  @Test
  void laterSocketOnThePortGetsNoRequest() throws IOException {
    assertThatThrownBy(() -> new DatagramSocket(address)).isInstanceOf(BindException.class);
    assumeTrue(transport != LookupTransport.NIO);
    openSharingChannel().bind(address);

    for (int count = 0; count < 30; count++) {
      client = openClient(LOOPBACK, requestTicket());
      assertAnswer("key-1", lookUpKey("key-1"));
    }
  }

  @Test
  void bindsNoUdpPortIfDatagramsAreOff() throws IOException {
    assertThat(server.acceptsDatagrams()).isTrue();
    startServer(reserveAddress(), 1, false);

    assertThat(server.acceptsDatagrams()).isFalse();
    try (DatagramSocket other = new DatagramSocket(address)) {
      assertThat(other.isBound()).isTrue();
    }
  }

  @Test
  void stalledLoopCountsItsOverflowAndDropsExpiredLookups() throws Exception {
    assumeTrue(transport != LookupTransport.NIO);
    startServer(new InetSocketAddress(LOOPBACK, 0), 1, true);
    Semaphore stall = new Semaphore(0);
    authorizationHook = stall::acquireUninterruptibly;
    try {
      client.sendPacket(client.sealRequest(out -> Frames.writeHeader(out, FrameType.PING, 0, 0)));
      await().until(stall::hasQueuedThreads);
      byte[] expired =
          client.sealRequest(out ->
              Frames.writeTimedLookup(
                  out, 1, 1, BUILD_ID, new byte[1], 1_000_000, 1_000_000, Lane.INTERACTIVE));
      client.sendPacket(expired);
      // The kernel doubles the requested 4 MiB.
      for (int count = 0; count < (8 << 20) / Datagrams.MAX_BYTES; count++) {
        client.sendPacket(new byte[Datagrams.MAX_BYTES]);
      }
      Thread.sleep(2);
    } finally {
      authorizationHook = () -> {};
      stall.release();
    }

    client.receivePacket();
    await().until(() -> countDrops(DropReason.EXPIRED) == 1);
    assertThat(server.getStatistics().getDiskReadCount()).isZero();
    await()
        .until(() -> {
          client.sendPacket(new byte[1]); // It carries the kernel's count.
          return countDrops(DropReason.RECEIVE_BUFFER) > 0;
        });
    assertAnswer("key-1", lookUpKey("key-1"));
  }

  private static Map<String, byte[]> createValues() {
    Map<String, byte[]> values = new HashMap<>();
    Random random = new Random(1);
    for (int index = 0; index < 1000; index++) {
      values.put("key-" + index, createDigits(random, index % 10 == 9 ? index : index % 100));
    }
    values.put("packed-inline", createDigits(random, Datagrams.MAX_VALUE_BYTES + 1));
    values.put("row", "{\"a\":1,\"b\":2}".getBytes(UTF_8));
    values.put("long-row", ("{\"a\":\"" + "x".repeat(8000) + "\",\"b\":2}").getBytes(UTF_8));
    values.put("out-of-line", createDigits(random, 8000));
    values.put("megabyte", createDigits(random, 1 << 20));
    return values;
  }

  private static byte[] createDigits(Random random, int length) {
    byte[] digits = new byte[length];
    for (int index = 0; index < length; index++) {
      digits[index] = (byte) ('0' + random.nextInt(10));
    }
    return digits;
  }

  private InetSocketAddress reserveAddress() throws IOException {
    PortReservation ports = PortReservation.reservePorts(1);
    resources.push(ports::close);
    return new InetSocketAddress(LOOPBACK, ports.getFirstPort());
  }

  private void startServer(InetSocketAddress listenAddress, int loopCount, boolean datagrams)
      throws IOException {
    LookupEndpoint endpoint =
        new LookupEndpoint(
            listenAddress,
            IDENTITY,
            null,
            tokenHash -> {
              threadNames.add(Thread.currentThread().getName());
              authorizationHook.run();
              return tokenHash.equals(TokenSet.hashToken("reader")) ? readableTables : null;
            },
            () -> ticketKeys);
    server =
        new LookupServer(
            new LookupSettings(loopCount, transport, false, new ByteSize(4 << 20), 0, datagrams),
            endpoint,
            new RoutingLog(),
            (damaged, failure) -> {});
    OpenPartition partition =
        server.openPartition(directory.resolve("partition"), SPEC.buildId(), 0, new Disk(0), false);
    resources.push(partition::close);
    resources.push(server::close);
    server.setCatalog(
        List.of(
            new ServedVersion(
                "table", 1, SPEC.buildId(), 7, 1, Map.of(0, partition), Long.MAX_VALUE, 0, false)));
    address = new InetSocketAddress(LOOPBACK, server.listen().getPort());
    connection = new BlockingConnection(address);
    resources.push(connection);
    connection.sendFrames(new Hello("reader")::writeFrame);
    receiveReply(connection);
    ticket = requestTicket();
    client = openClient(LOOPBACK, ticket);
  }

  private Ticket requestTicket() throws IOException {
    connection.sendFrames(out -> Frames.writeHeader(out, FrameType.TICKET_REQUEST, 0, 0));
    ByteBuf frame = receiveReply(connection);
    assertThat(Frames.getType(frame, 0)).isEqualTo(FrameType.TICKET);
    return Ticket.readPayload(Frames.slicePayload(frame, 0));
  }

  private BlockingDatagramClient openClient(InetAddress localAddress, Ticket clientTicket)
      throws IOException {
    var opened =
        new BlockingDatagramClient(
            new DatagramSocket(0, localAddress), address, IDENTITY, clientTicket);
    resources.push(opened);
    return opened;
  }

  private DatagramChannel openSharingChannel() throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    resources.push(channel);
    return channel.setOption(StandardSocketOptions.SO_REUSEPORT, true);
  }

  private static void writeFieldLookup(ByteBuf out, String key) {
    int frameIndex = out.writerIndex();
    writeLookups(out, List.of(key));
    Frames.addLookupFields(out, frameIndex, FieldSelection.of(List.of(new byte[] {'b'})));
  }

  private static String getText(ByteBuf frame) {
    assertThat(Frames.getType(frame, 0)).isEqualTo(FrameType.VALUE);
    return Frames.slicePayload(frame, 0).toString(UTF_8);
  }

  private static void writeLookups(ByteBuf out, List<String> keys) {
    for (int index = 0; index < keys.size(); index++) {
      ClientFrames.writeLookup(out, index + 1, 1, BUILD_ID, keys.get(index).getBytes(UTF_8));
    }
  }

  private ByteBuf lookUpKey(String key) throws IOException {
    return exchangeRequest(1, out -> writeLookups(out, List.of(key))).get(1);
  }

  private Map<Integer, ByteBuf> exchangeRequest(int replyCount, Consumer<ByteBuf> writer)
      throws IOException {
    byte[] request = client.sealRequest(writer);
    client.sendPacket(request);
    return receiveFrames(request, replyCount);
  }

  /** Returns the frames by request id, without signals. No other request may get a reply. */
  private Map<Integer, ByteBuf> receiveFrames(byte[] request, int frameCount) throws IOException {
    Map<Integer, ByteBuf> framesById = new HashMap<>();
    while (framesById.size() < frameCount) {
      byte[] reply = client.receivePacket();
      assertThat(Datagrams.getCounter(reply)).isEqualTo(Datagrams.getCounter(request));
      for (ByteBuf frames = client.openReply(reply); frames.isReadable(); ) {
        ByteBuf frame = frames.readSlice(frames.getInt(frames.readerIndex()));
        if (!SIGNALS.contains(Frames.getType(frame, 0))) {
          assertThat(framesById.put(Frames.getRequestId(frame, 0), frame)).isNull();
        }
      }
    }
    return framesById;
  }

  private long countDrops(DropReason... reasons) {
    return Stream.of(reasons).mapToLong(server.getStatistics().packets::getDropCount).sum();
  }

  private static ErrorCode getErrorCode(ByteBuf frame) {
    assertThat(Frames.getType(frame, 0)).isEqualTo(FrameType.ERROR);
    return ErrorReply.readPayload(Frames.slicePayload(frame, 0)).code();
  }

  private static void assertHint(byte[] request, byte[] hint) {
    assertThat(Datagrams.isHint(hint, hint.length)).isTrue();
    assertThat(Datagrams.copyTag(hint, hint.length))
        .isEqualTo(Datagrams.copyTag(request, request.length));
  }

  private static void assertAnswer(String key, ByteBuf frame) {
    byte[] expected = VALUES.get(key);
    assertThat(Frames.getType(frame, 0))
        .isEqualTo(expected == null ? FrameType.ABSENT : FrameType.VALUE);
    if (expected != null) {
      assertThat(ByteBufUtil.getBytes(Frames.slicePayload(frame, 0))).isEqualTo(expected);
    }
  }
}
