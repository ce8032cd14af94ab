package io.flipstore.server.lookup;

import static io.flipstore.server.lookup.ClientFrames.receiveReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.server.lookup.cache.ProbeResult;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.catalog.VersionTraffic;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.request.LookupStatistics;
import io.flipstore.server.lookup.routing.RoutingValidity;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.lookup.system.DirectFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(LookupTransport.class)
class LookupServerTest {
  private static final BuildId BUILD_ID = new BuildId(42);
  private static final long QUALIFIED_BUILD_ID = BUILD_ID.getQualifiedId("table");
  private static final Map<String, byte[]> VALUES = createValues();

  @Parameter LookupTransport transport;
  @TempDir Path directory;

  private final RoutingLog routingLog = new RoutingLog();
  private final List<OpenPartition> damagedPartitions = new CopyOnWriteArrayList<>();
  private volatile String acceptedToken = "reader";
  private LookupServer server;
  private InetSocketAddress address;
  private OpenPartition partition;
  private BlockingConnection connection;

  @BeforeEach
  void startServer() throws IOException {
    Path file = directory.resolve("partition");
    PartitionFiles.write(
        file,
        new PartitionSpec(BUILD_ID, 7, 0, 1),
        VALUES.entrySet().stream()
            .map(entry -> Map.entry(entry.getKey().getBytes(UTF_8), entry.getValue()))
            .toList());
    LookupEndpoint endpoint =
        new LookupEndpoint(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new HelloReply("cluster", "server"),
            null,
            hash ->
                hash.equals(TokenSet.hashToken(acceptedToken)) ? ReadableTables.of("table") : null);
    server =
        new LookupServer(
            new LookupSettings(1, transport, true, new ByteSize(1 << 20), 20),
            endpoint,
            routingLog,
            (damaged, failure) -> damagedPartitions.add(damaged));
    address = server.listen();
    partition =
        server.openPartition(
            file, BUILD_ID, 0, new Disk(0), DirectFiles.probeDirectIo(file) == null);
    serveVersion("table", Map.of(0, partition), Long.MAX_VALUE, false);
    connection = openConnection();
  }

  @AfterEach
  void stopServer() throws IOException {
    connection.close();
    server.close();
    partition.close();
  }

  @Test
  void connectionLearnsOfTheTrafficRampWithItsFirstAnswer() throws IOException {
    server.startTrafficRamp();

    sendLookups(connection, 1, _ -> "key-5");

    assertThat(Frames.getType(connection.receiveFrame(), 0)).isEqualTo(FrameType.LOAD);
    assertAnswer("key-5", receiveReply(connection));
  }

  @Test
  void closingAFileErasesItsCachedRecords() throws IOException {
    assertAnswer("key-5", lookUpKey("key-5"));

    partition.close();

    await()
        .untilAsserted(() ->
            assertThat(readError(lookUpKey("key-5")).code())
                .isEqualTo(ErrorCode.PARTITION_NOT_HELD));
  }

  @Test
  void hitAndMissCostOneReadLargeValueTwoAndRepeatNone() throws IOException {
    LookupStatistics statistics = server.getStatistics();
    assertAnswer("key-5", lookUpKey("key-5"));
    assertThat(statistics.getDiskReadCount()).isEqualTo(1);
    assertAnswer("absent", lookUpKey("absent"));
    assertThat(statistics.getDiskReadCount()).isEqualTo(2);
    try (BlockingConnection large = openLargeValueConnection()) {
      assertAnswer("largest", lookUpLargeValue(large, "largest"));
    }
    assertThat(statistics.getDiskReadCount()).isEqualTo(4);
    assertAnswer("key-5", lookUpKey("key-5"));
    assertAnswer("absent", lookUpKey("absent"));
    assertThat(statistics.getDiskReadCount()).isEqualTo(4);
    // The large value was requested in two lanes.
    assertThat(server.getTraffic("table", 1, BUILD_ID).getLookupCount()).isEqualTo(6);
  }

  @Test
  void samplesRequestedKeysUntilTheSampleIsDiscarded() throws IOException {
    VersionTraffic traffic = server.getTraffic("table", 1, BUILD_ID);
    for (String key : List.of("key-1", "absent", "key-1")) {
      lookUpKey(key);
    }
    assertThat(traffic.getRequestedKeys().getKeys())
        .map(key -> new String(key.bytes, UTF_8))
        .containsExactlyInAnyOrder("key-1", "absent");
    traffic.discardRequestedKeys();
    lookUpKey("key-3");
    assertThat(traffic.getRequestedKeys().getKeys()).isEmpty();
  }

  @Test
  void proberNeedsNoLeaseAndNeverTakesDamageForAbsence() throws IOException {
    serveVersion("table", Map.of(0, partition), Long.MIN_VALUE, false);
    assertThat(probeKey(1, "key-5")).isEqualTo(ProbeResult.PRESENT);
    assertThat(probeKey(1, "largest")).isEqualTo(ProbeResult.PRESENT);
    assertThat(probeKey(1, "absent")).isEqualTo(ProbeResult.ABSENT);
    assertThat(probeKey(2, "key-5")).isEqualTo(ProbeResult.NOT_HELD);
    Files.write(partition.getPath(), new byte[0]);
    assertThat(probeKey(1, "key-6")).isEqualTo(ProbeResult.FAILED);
  }

  @Test
  void answersPipelinedLookupsOfEveryValueLength() throws IOException {
    sendLookups(connection, 4000, requestId -> "key-" + (requestId - 1));
    for (int i = 0; i < 4000; i++) {
      ByteBuf frame = receiveReply(connection);
      assertAnswer("key-" + (Frames.getRequestId(frame, 0) - 1), frame);
    }
    String longestKey = "k".repeat(Limits.MAX_KEY_BYTES);
    assertAnswer(longestKey, lookUpKey(longestKey));
  }

  @Test
  void answersAPipelineOfCachedUncachedRefusedAndControlFrames() throws IOException {
    String longestKey = "k".repeat(Limits.MAX_KEY_BYTES);
    IntFunction<String> keys =
        id -> id % 97 == 0 ? longestKey : id % 5 == 0 ? "absent-" + id : "key-" + id;
    for (int requestCount : List.of(400, 800, 1200)) {
      connection.sendFrames(out -> {
        for (int id = 1; id <= requestCount; id++) {
          if (id % 71 == 0) {
            Frames.writeHeader(out, FrameType.PING, id, 0);
          } else {
            long version = id % 13 == 0 ? 2 : 1;
            ClientFrames.writeLookup(
                out, id, version, QUALIFIED_BUILD_ID, keys.apply(id).getBytes(UTF_8));
          }
        }
      });
      Set<Integer> answeredIds = new HashSet<>();
      while (answeredIds.size() < requestCount) {
        ByteBuf frame = receiveReply(connection);
        int id = Frames.getRequestId(frame, 0);
        assertThat(answeredIds.add(id)).isTrue();
        if (id % 71 == 0) {
          assertThat(Frames.getType(frame, 0)).isEqualTo(FrameType.PONG);
        } else if (id % 13 == 0) {
          assertThat(readError(frame).code()).isEqualTo(ErrorCode.UNKNOWN_VERSION);
        } else {
          assertAnswer(keys.apply(id), frame);
        }
      }
    }
    assertThat(server.getStatistics().getCacheHitCount()).isGreaterThan(500);
  }

  @Test
  void refusesEvenACachedKeyWithoutLeasePartitionOrRight() throws IOException {
    assertAnswer("key-5", lookUpKey("key-5"));
    serveVersion("table", Map.of(0, partition), BootClock.readNanos(), false);
    assertThat(readError(lookUpKey("key-5")))
        .isEqualTo(new ErrorReply(ErrorCode.LEASE_EXPIRED, 0, 2, ""));
    serveVersion("table", Map.of(0, partition), Long.MAX_VALUE, true);
    assertThat(readError(lookUpKey("key-5")).code()).isEqualTo(ErrorCode.VERSION_RETIRED);
    serveVersion("table", Map.of(), Long.MAX_VALUE, false);
    assertThat(readError(lookUpKey("key-5")).code()).isEqualTo(ErrorCode.PARTITION_NOT_HELD);
    serveVersion("other", Map.of(0, partition), Long.MAX_VALUE, false);
    assertThat(readError(lookUpInOtherTable("key-5")).code())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    server.setCatalog(List.of());
    assertThat(readError(lookUpKey("key-5")).code()).isEqualTo(ErrorCode.UNKNOWN_VERSION);
  }

  @Test
  void laterBuildWithTheSameIdIsNotAnsweredFromTheCache() throws IOException {
    assertAnswer("key-5", lookUpKey("key-5"));
    assertAnswer("other-key", lookUpKey("other-key"));
    try (OpenPartition other = openOtherBuildWithSameId()) {
      serveVersion("table", Map.of(0, other), Long.MAX_VALUE, false);
      assertThat(Frames.getType(lookUpKey("key-5"), 0)).isEqualTo(FrameType.ABSENT);
      assertThat(Frames.getType(lookUpKey("other-key"), 0)).isEqualTo(FrameType.VALUE);
    }
  }

  @Test
  void tablesWithTheSameBuildIdAndVersionKeepTheirOwnDataAndRights() throws IOException {
    assertThat(readError(lookUpKey(BUILD_ID.value(), "key-5")).code())
        .isEqualTo(ErrorCode.UNKNOWN_VERSION);
    try (OpenPartition other = openOtherBuildWithSameId()) {
      server.setCatalog(
          List.of(
              createVersion("table", Map.of(0, partition), Long.MAX_VALUE, false),
              createVersion("other", Map.of(0, other), Long.MAX_VALUE, false)));
      assertAnswer("key-5", lookUpKey("key-5"));
      assertAnswer("other-key", lookUpKey("other-key"));
      assertThat(readError(lookUpKey(BUILD_ID.value(), "key-5")).code())
          .isEqualTo(ErrorCode.UNKNOWN_VERSION);
      assertThat(readError(lookUpInOtherTable("other-key")).code())
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
    }
  }

  @Test
  void damagedOrTruncatedFileGivesAnErrorAndOneReport() throws IOException {
    Path file = partition.getPath();
    Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
    assertThat(readError(lookUpKey("key-5")).code()).isEqualTo(ErrorCode.READ_FAILED);
    Files.write(file, new byte[0]);
    assertThat(readError(lookUpKey("absent")).code()).isEqualTo(ErrorCode.READ_FAILED);
    assertThat(damagedPartitions).containsExactly(partition);
  }

  @Test
  void closingAPartitionUnderLoadGivesRightAnswersOrTypedErrors() throws IOException {
    sendLookups(connection, 3000, requestId -> "key-" + requestId);
    receiveReply(connection);
    partition.close();
    for (int i = 1; i < 3000; i++) {
      ByteBuf frame = receiveReply(connection);
      if (Frames.getType(frame, 0) == FrameType.ERROR) {
        assertThat(readError(frame).code()).isEqualTo(ErrorCode.PARTITION_NOT_HELD);
      } else {
        assertAnswer("key-" + Frames.getRequestId(frame, 0), frame);
      }
    }
    assertThat(readError(lookUpKey("absent")).code()).isEqualTo(ErrorCode.PARTITION_NOT_HELD);
    assertThat(damagedPartitions).isEmpty();
  }

  @Test
  void clientThatDoesNotReadCausesFewReadsAndDelaysNoOther() throws IOException {
    try (BlockingConnection slowReader = openLargeValueConnection();
        BlockingConnection reader = openLargeValueConnection()) {
      sendLookups(slowReader, 1000, requestId -> "megabyte", Lane.LARGE_VALUE);
      for (int i = 0; i < 200; i++) {
        assertAnswer("megabyte", lookUpLargeValue(reader, "megabyte"));
      }
      // Beyond its 1,000 block reads, only the values that fit the socket buffers were read.
      assertThat(server.getStatistics().getDiskReadCount()).isLessThan(2 * 200 + 1000 + 100);
    }
    // The timeout is below the server's own, which would also close the connection.
    await()
        .atMost(Duration.ofSeconds(20))
        .until(() -> server.getStatistics().getConnectionCount() == 1);
  }

  @Test
  void repeatsALargeValueOnItsOwnConnectionWithTwoReadsInAll() throws IOException {
    sendLookup(connection, "largest", Lane.INTERACTIVE);
    assertThat(Frames.getType(receiveReply(connection), 0)).isEqualTo(FrameType.LARGE_VALUE);
    try (BlockingConnection large = openLargeValueConnection()) {
      sendLookup(large, "largest", Lane.LARGE_VALUE);
      assertAnswer("largest", receiveReply(large));
      assertThat(server.getStatistics().getDiskReadCount()).isEqualTo(2);
      sendLookup(large, "megabyte", Lane.LARGE_VALUE);
      assertAnswer("megabyte", receiveReply(large));
    }
    await().until(() -> server.getStatistics().getConnectionCount() == 1);
  }

  @Test
  void answersALargeValueWhileFrozenReadersHoldAllBuffers() throws IOException {
    List<BlockingConnection> frozenReaders = new ArrayList<>();
    try (BlockingConnection reader = openLargeValueConnection()) {
      while (frozenReaders.size() < 17) {
        frozenReaders.add(openLargeValueConnection());
        sendLookup(frozenReaders.getLast(), "largest", Lane.LARGE_VALUE);
      }
      await().until(() -> server.getStatistics().getDiskReadCount() >= 30);
      sendLookup(reader, "largest", Lane.LARGE_VALUE);
      assertAnswer("largest", receiveReply(reader));
    } finally {
      for (BlockingConnection frozen : frozenReaders) {
        frozen.close();
      }
    }
  }

  @Test
  void fullQueueGivesOverloadErrorsAndEveryRequestAReply()
      throws IOException, InterruptedException {
    int requestCount = 100_000;
    // The large values at the front hold the queue up, however fast the disk answers the rest.
    IntFunction<String> keys =
        requestId -> requestId <= 4000 ? "50-kilobytes" : "absent-" + requestId;
    Thread sender =
        Thread.ofPlatform()
            .start(() -> {
              try {
                sendLookups(connection, requestCount, keys);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    for (int i = 0; i < requestCount; i++) {
      ByteBuf frame = receiveReply(connection);
      if (Frames.getType(frame, 0) == FrameType.ERROR) {
        assertThat(readError(frame).code()).isEqualTo(ErrorCode.OVERLOADED);
      } else {
        assertAnswer(keys.apply(Frames.getRequestId(frame, 0)), frame);
      }
    }
    sender.join();
    assertThat(server.getStatistics().getErrorCount(ErrorCode.OVERLOADED)).isPositive();
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() throws IOException {
    try (BlockingConnection other = openConnection()) {
      other.sendFrames(out -> out.writeBytes("GET / HTTP/1.1\r\n".getBytes(UTF_8)));
      assertThat(readError(receiveReply(other)).code()).isEqualTo(ErrorCode.PROTOCOL_ERROR);
      assertThatThrownBy(other::receiveFrame).isInstanceOf(IOException.class);
    }
    assertAnswer("key-5", lookUpKey("key-5"));
  }

  @Test
  void refusesAClientOfProtocolVersion1AndNamesBothVersions() throws IOException {
    try (BlockingConnection old = new BlockingConnection(address)) {
      old.sendFrames(out -> {
        new Hello("reader").writeFrame(out);
        out.setShort(Frames.HEADER_BYTES + Integer.BYTES, 1);
      });
      assertThat(readError(receiveReply(old)))
          .isEqualTo(
              new ErrorReply(
                  ErrorCode.PROTOCOL_ERROR,
                  0,
                  0,
                  "Unsupported wire protocol version 1, expected 2"));
      assertThatThrownBy(old::receiveFrame).isInstanceOf(IOException.class);
    }
  }

  @Test
  void refusesLookupsWithoutAnAcceptedToken() throws IOException {
    try (BlockingConnection other = new BlockingConnection(address)) {
      sendLookups(other, 1, requestId -> "key-5");
      assertThat(readError(receiveReply(other)).code()).isEqualTo(ErrorCode.PROTOCOL_ERROR);
    }
    try (BlockingConnection other = new BlockingConnection(address)) {
      other.sendFrames(new Hello("unknown")::writeFrame);
      assertThat(readError(receiveReply(other)).code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }
    acceptedToken = "rotated";
    ByteBuf refusal =
        await()
            .until(() -> lookUpKey("key-5"), frame -> Frames.getType(frame, 0) == FrameType.ERROR);
    assertThat(readError(refusal).code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void subscriberReceivesNewRouting() throws IOException {
    connection.sendFrames(
        out -> new Subscription(0, Subscription.LargeUpdateMode.OMIT).writeFrame(out));
    assertThat(receiveRouting()).isEqualTo(new RoutingPush(0, Integer.MAX_VALUE, List.of()));
    routingLog.publish(new Routing("cluster", 3, Map.of(), Map.of("a", 1), Map.of()));
    server.confirmRouting(RoutingValidity.createWithExpiry(BootClock.readNanos(), Long.MAX_VALUE));
    RoutingLog clientLog = new RoutingLog();
    while (clientLog.getRouting().revision() == 0) {
      receiveRouting().updates().forEach(clientLog::applyUpdate);
    }
    assertThat(clientLog.getRouting()).isEqualTo(routingLog.getRouting());
  }

  @Test
  void replacesKeepAlivesWithRepliesUntilItsRoutingIsStale() throws IOException {
    routingLog.publish(new Routing("cluster", 3, Map.of(), Map.of(), Map.of()));
    server.confirmRouting(RoutingValidity.createWithExpiry(BootClock.readNanos(), Long.MAX_VALUE));
    connection.sendFrames(
        new Subscription(
                3, Subscription.LargeUpdateMode.OMIT, /* acceptsRepliesAsKeepAlives= */ true, null)
            ::writeFrame);
    assertThat(receiveRouting().revision()).isEqualTo(3);
    ByteBuf frame;
    do {
      sendLookups(connection, 1, requestId -> "key-5");
      frame = connection.receiveFrame();
    } while (Frames.getType(frame, 0) != FrameType.ROUTING);
    assertThat(RoutingPush.readPayload(Frames.slicePayload(frame, 0)).ageMillis())
        .isGreaterThan(RoutingPush.MAX_FRESH_AGE_MILLIS);
  }

  @Test
  void drainSendsGoAwayAndKeepsAnswering() throws IOException {
    server.startDrain();
    assertThat(Frames.getType(receiveReply(connection), 0)).isEqualTo(FrameType.GOAWAY);
    assertAnswer("key-5", lookUpKey("key-5"));
  }

  private static Map<String, byte[]> createValues() {
    Map<String, byte[]> values = new HashMap<>();
    for (int i = 0; i < 3000; i++) {
      values.put("key-" + i, new byte[i % 10 == 9 ? 3 * i : i % 100]);
    }
    values.put("k".repeat(Limits.MAX_KEY_BYTES), new byte[10]);
    values.put("50-kilobytes", new byte[50 << 10]);
    values.put("megabyte", new byte[1 << 20]);
    values.put("largest", new byte[Limits.MAX_VALUE_BYTES]);
    values.values().forEach(new Random(1)::nextBytes);
    return values;
  }

  private void serveVersion(
      String table,
      Map<Integer, OpenPartition> partitions,
      long leaseExpiryNanos,
      boolean isRetired) {
    server.setCatalog(List.of(createVersion(table, partitions, leaseExpiryNanos, isRetired)));
  }

  private static ServedVersion createVersion(
      String table,
      Map<Integer, OpenPartition> partitions,
      long leaseExpiryNanos,
      boolean isRetired) {
    return new ServedVersion(table, 1, BUILD_ID, 7, 1, partitions, leaseExpiryNanos, 2, isRetired);
  }

  private OpenPartition openOtherBuildWithSameId() throws IOException {
    Path file = directory.resolve("other-partition");
    PartitionFiles.write(
        file,
        new PartitionSpec(BUILD_ID, 7, 0, 1),
        List.of(Map.entry("other-key".getBytes(UTF_8), new byte[1])));
    return server.openPartition(
        file, BUILD_ID, 0, new Disk(0), DirectFiles.probeDirectIo(file) == null);
  }

  private static void sendLookup(BlockingConnection target, String key, Lane lane)
      throws IOException {
    sendLookups(target, 1, requestId -> key, lane);
  }

  private BlockingConnection openLargeValueConnection() throws IOException {
    BlockingConnection opened = new BlockingConnection(address);
    opened.sendFrames(out -> out.writeByte(Frames.LARGE_VALUE_PREFACE));
    assertThat(opened.receiveByte()).isEqualTo(Frames.LARGE_VALUE_PREFACE);
    return exchangeHello(opened);
  }

  private BlockingConnection openConnection() throws IOException {
    return exchangeHello(new BlockingConnection(address));
  }

  private static BlockingConnection exchangeHello(BlockingConnection opened) throws IOException {
    opened.sendFrames(new Hello("reader")::writeFrame);
    assertThat(HelloReply.readPayload(Frames.slicePayload(receiveReply(opened), 0)))
        .isEqualTo(new HelloReply("cluster", "server"));
    return opened;
  }

  private static void sendLookups(
      BlockingConnection target, int count, IntFunction<String> keyByRequestId) throws IOException {
    sendLookups(target, count, keyByRequestId, Lane.INTERACTIVE);
  }

  private static void sendLookups(
      BlockingConnection target, int count, IntFunction<String> keyByRequestId, Lane lane)
      throws IOException {
    target.sendFrames(out -> {
      for (int requestId = 1; requestId <= count; requestId++) {
        ClientFrames.writeLookup(
            out,
            requestId,
            1,
            QUALIFIED_BUILD_ID,
            keyByRequestId.apply(requestId).getBytes(UTF_8),
            lane);
      }
    });
  }

  private ByteBuf lookUpKey(String key) throws IOException {
    sendLookups(connection, 1, requestId -> key);
    return receiveReply(connection);
  }

  private ByteBuf lookUpLargeValue(BlockingConnection large, String key) throws IOException {
    assertThat(Frames.getType(lookUpKey(key), 0)).isEqualTo(FrameType.LARGE_VALUE);
    sendLookup(large, key, Lane.LARGE_VALUE);
    return receiveReply(large);
  }

  private ByteBuf lookUpInOtherTable(String key) throws IOException {
    return lookUpKey(BUILD_ID.getQualifiedId("other"), key);
  }

  private ByteBuf lookUpKey(long buildId, String key) throws IOException {
    connection.sendFrames(out -> ClientFrames.writeLookup(out, 1, 1, buildId, key.getBytes(UTF_8)));
    return receiveReply(connection);
  }

  private ProbeResult probeKey(long version, String key) {
    return server.createProber().probeKey(version, QUALIFIED_BUILD_ID, key.getBytes(UTF_8));
  }

  private RoutingPush receiveRouting() throws IOException {
    return RoutingPush.readPayload(Frames.slicePayload(receiveReply(connection), 0));
  }

  private static ErrorReply readError(ByteBuf frame) {
    assertThat(Frames.getType(frame, 0)).isEqualTo(FrameType.ERROR);
    return ErrorReply.readPayload(Frames.slicePayload(frame, 0));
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
