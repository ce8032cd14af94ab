package io.flipstore.server.lookup;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ViewPosition;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.LookupHistogram;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.server.cluster.TicketKeyHolder;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.TokenAuthorizer;
import io.flipstore.server.lookup.request.LookupStatistics;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.lookup.system.CompilerThreads;
import io.flipstore.server.lookup.system.DirectFiles;
import io.flipstore.server.lookup.system.IoUring;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Loads and compiles the read path before the first real lookup, by sending lookups of generated
 * records to private servers in this process, over TCP and as datagrams.
 *
 * <p>The compiler discards code at the first branch or class that it has not seen there. So the
 * servers use the classes of a real one, and all kinds of lookups are mixed from the start. See
 * journal/warm-start.md.
 */
final class WarmUp {
  private static final int RECORD_COUNT = 2000;
  private static final int LARGE_VALUE_INTERVAL = 200;
  private static final int MAX_PIPELINE_DEPTH = 8;
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(1), 0, 0, 1);

  /** Requests of several clients in flight give the server batches, and changes of key. */
  private static final int DATAGRAM_CLIENT_COUNT = 4;

  /** One round of requests in this many is an overload. */
  private static final int OVERLOAD_INTERVAL = 100;

  /** Of each client. Together they exceed a batch of packets and the read slots. */
  private static final int OVERLOAD_REQUEST_COUNT = 10;

  private static final long OVERLOAD_CLOCK_STEP_NANOS = 1_000_000;

  /** Of each wait. Lookups that are sent while their code is being compiled only waste CPU time. */
  private static final Duration COMPILER_TIMEOUT = Duration.ofMillis(500);

  /** Longer than a load signal lasts. */
  private static final long RECOVERY_NANOS = 3_000_000_000L;

  // The versions of the table. Only one reads the disk, and so ends in a later cycle of the loop.
  private static final int TEXT_VERSION = 1;
  private static final int BINARY_VERSION = 2;
  private static final int DIRECT_IO_VERSION = 3;
  private static final int UNKNOWN_VERSION = 4;

  private static final HelloReply IDENTITY = new HelloReply("", "");
  private static final String TABLE = "warm-up";
  private static final long QUALIFIED_BUILD_ID = SPEC.buildId().getQualifiedId(TABLE);

  private final SplittableRandom random = new SplittableRandom(0);
  private final String token = TokenSet.generateToken();
  private final String adminToken = TokenSet.generateToken();
  private final SecureRandom keyRandom = new SecureRandom();
  private final TicketKey ticketKey = TicketKey.generateKey(keyRandom);
  private final TicketKeyHolder ticketKeys = new TicketKeyHolder();
  private final List<Map.Entry<byte[], byte[]>> textRecords = createRecords(true);
  private final List<Map.Entry<byte[], byte[]>> binaryRecords = createRecords(false);
  private final Path textFile;
  private final Path binaryFile;
  private final AtomicLong clockOffsetNanos = new AtomicLong();
  private volatile long clockStepNanos;

  private WarmUp(Path directory) {
    textFile = directory.resolve("text");
    binaryFile = directory.resolve("binary");
  }

  /** Returns the counts of the private server that gets 90% of the lookups. */
  static LookupStatistics runLookups(LookupSettings settings) throws IOException {
    Path directory = Files.createTempDirectory("flipstore-warm-up");
    WarmUp warmUp = new WarmUp(directory);
    try {
      return warmUp.runServers(settings);
    } finally {
      Files.deleteIfExists(warmUp.textFile);
      Files.deleteIfExists(warmUp.binaryFile);
      Files.delete(directory);
    }
  }

  private LookupStatistics runServers(LookupSettings settings) throws IOException {
    PartitionFiles.write(textFile, SPEC, textRecords.subList(0, RECORD_COUNT * 2 / 3));
    PartitionFiles.write(binaryFile, SPEC, binaryRecords.subList(0, RECORD_COUNT * 2 / 3));
    LookupEndpoint endpoint = createEndpoint();
    LookupSettings privateSettings =
        new LookupSettings(
            1,
            settings.transport(),
            settings.directIo(),
            new ByteSize(Math.min(settings.getInitialCacheBytes(), 64 * 1024)),
            0,
            settings.datagrams());
    // The first server has the real clock, and the second one that can simulate a slow disk.
    int firstCount = settings.warmUpLookups() / 10;
    try (LookupServer server =
        new LookupServer(privateSettings, endpoint, new RoutingLog(), (_, _) -> {})) {
      queryServer(server, firstCount);
    }
    try (LookupServer server =
        new LookupServer(
            privateSettings,
            endpoint,
            new RoutingLog(),
            (_, _) -> {},
            IoUring::open,
            this::readClock)) {
      queryServer(server, settings.warmUpLookups() - firstCount);
      return server.getStatistics();
    }
  }

  private LookupEndpoint createEndpoint() {
    changeTicketKeys();
    TokenSet tokens =
        TokenSet.EMPTY
            .withToken("reader", token, List.of(Right.READ), List.of(TABLE))
            .withToken("admin", adminToken, List.of(Right.ADMIN), List.of(Principal.ALL_TABLES));
    return new LookupEndpoint(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        IDENTITY,
        null,
        new TokenAuthorizer(new TokenStore(tokens)),
        ticketKeys);
  }

  private void changeTicketKeys() {
    ticketKeys.updateKeys(
        new TicketKeys(ticketKey, List.of(TicketKey.generateKey(keyRandom), ticketKey)));
  }

  private void queryServer(LookupServer server, int lookupCount) throws IOException {
    InetSocketAddress address = server.listen();
    Disk disk = new Disk(0);
    boolean supportsDirectIo = DirectFiles.probeDirectIo(binaryFile) == null;
    try (OpenPartition text = server.openPartition(textFile, SPEC.buildId(), 0, disk, false);
        OpenPartition binary = server.openPartition(binaryFile, SPEC.buildId(), 0, disk, false);
        OpenPartition direct =
            server.openPartition(binaryFile, SPEC.buildId(), 0, disk, supportsDirectIo);
        BlockingConnection connection = new BlockingConnection(address)) {
      server.setCatalog(
          List.of(
              createVersion(TEXT_VERSION, text),
              createVersion(BINARY_VERSION, binary),
              createVersion(DIRECT_IO_VERSION, direct)));
      connection.sendFrames(new Hello(token, /* acceptsPending= */ true)::writeFrame);
      connection.receiveFrame();
      int datagramCount = server.acceptsDatagrams() ? lookupCount - lookupCount / 10 : 0;
      for (int sent = datagramCount; sent < lookupCount; ) {
        sent += exchangeBatch(connection);
      }
      connection.sendFrames(WarmUp::writeControlFrames);
      exchangeDatagrams(connection, address, datagramCount);
    }
  }

  /** The first real client's frames would make a loop load their classes, with lookups waiting. */
  private static void writeControlFrames(ByteBuf out) {
    new Subscription(0, Subscription.LargeUpdateMode.OMIT, true, ViewPosition.NONE).writeFrame(out);
    LookupHistogram histogram = new LookupHistogram();
    histogram.recordCall(1, 1, 0, 0);
    new LookupReport("", Map.of(TABLE, histogram)).writeFrames(out);
  }

  private static ServedVersion createVersion(int version, OpenPartition partition) {
    return new ServedVersion(
        TABLE,
        version,
        SPEC.buildId(),
        SPEC.hashSeed(),
        1,
        Map.of(0, partition),
        Long.MAX_VALUE,
        0,
        false);
  }

  private List<Map.Entry<byte[], byte[]>> createRecords(boolean isText) {
    List<Map.Entry<byte[], byte[]>> created = new ArrayList<>();
    for (int i = 0; i < RECORD_COUNT; i++) {
      created.add(
          Map.entry(
              createBytes(16, isText),
              createBytes(i % LARGE_VALUE_INTERVAL == 0 ? 8192 : 34, isText)));
    }
    return created;
  }

  private int exchangeBatch(BlockingConnection connection) throws IOException {
    int depth = 1 + random.nextInt(MAX_PIPELINE_DEPTH);
    connection.sendFrames(out -> writeLookups(out, depth));
    for (int answered = 0; answered < depth; ) {
      answered += countAnswers(connection.receiveFrame());
    }
    return depth;
  }

  private void exchangeDatagrams(
      BlockingConnection connection, InetSocketAddress address, int lookupCount)
      throws IOException {
    ArrayDeque<BlockingDatagramClient> clients = new ArrayDeque<>();
    try {
      for (int round = 0, sent = 0; sent < lookupCount; round++) {
        while (clients.size() < DATAGRAM_CLIENT_COUNT) {
          Ticket ticket = requestTicket(connection);
          clients.add(new BlockingDatagramClient(new DatagramSocket(), address, IDENTITY, ticket));
        }
        if (round % OVERLOAD_INTERVAL == OVERLOAD_INTERVAL - 1) {
          clockStepNanos = OVERLOAD_CLOCK_STEP_NANOS;
          exchangeRequests(clients, OVERLOAD_REQUEST_COUNT, MAX_PIPELINE_DEPTH);
          clockStepNanos = 0;
          clockOffsetNanos.addAndGet(RECOVERY_NANOS);
          clients.removeFirst().close();
          changeTicketKeys();
          CompilerThreads.waitUntilIdle(COMPILER_TIMEOUT);
        } else {
          sent += exchangeRequests(clients, 1, 1);
        }
      }
    } finally {
      clients.forEach(BlockingDatagramClient::close);
    }
  }

  /** Sends {@code requestCount} requests of {@code depth} lookups from each client. */
  private int exchangeRequests(
      Collection<BlockingDatagramClient> clients, int requestCount, int depth) throws IOException {
    List<Map.Entry<BlockingDatagramClient, byte[]>> requests = new ArrayList<>();
    for (BlockingDatagramClient client : clients) {
      for (int count = 0; count < requestCount; count++) {
        requests.add(Map.entry(client, client.sealRequest(out -> writeLookups(out, depth))));
      }
    }
    for (Map.Entry<BlockingDatagramClient, byte[]> request : requests) {
      request.getKey().sendPacket(request.getValue());
    }
    for (BlockingDatagramClient client : clients) {
      for (int answered = 0; answered < requestCount * depth; ) {
        answered += countAnswers(client.openReply(client.receivePacket()));
      }
    }
    return requests.size() * depth;
  }

  /** Returns a time that makes every read slow while {@link #clockStepNanos} is positive. */
  private long readClock() {
    return BootClock.readNanos() + clockOffsetNanos.addAndGet(clockStepNanos);
  }

  private Ticket requestTicket(BlockingConnection connection) throws IOException {
    Hello hello = new Hello(random.nextBoolean() ? token : adminToken, /* acceptsPending= */ true);
    connection.sendFrames(hello::writeFrame);
    connection.sendFrames(
        out -> Frames.writeHeader(out, FrameType.TICKET_REQUEST, Frames.CONNECTION_REQUEST_ID, 0));
    ByteBuf frame;
    do {
      frame = connection.receiveFrame();
    } while (Frames.getType(frame, 0) != FrameType.TICKET);
    return Objects.requireNonNull(Ticket.readPayload(Frames.slicePayload(frame, 0)));
  }

  /** Counts the frames other than LOAD and PENDING, which a busy machine causes. */
  private static int countAnswers(ByteBuf frames) {
    int count = 0;
    for (int index = 0; index < frames.writerIndex(); index += frames.getInt(index)) {
      count += Frames.getRequestId(frames, index) == Frames.CONNECTION_REQUEST_ID ? 0 : 1;
    }
    return count;
  }

  private void writeLookups(ByteBuf out, int depth) {
    for (int i = 1; i <= depth; i++) {
      int percent = random.nextInt(100);
      int version =
          switch (percent) {
            case 0 -> UNKNOWN_VERSION;
            case 1, 2 -> DIRECT_IO_VERSION;
            default -> percent % 2 == 0 ? TEXT_VERSION : BINARY_VERSION;
          };
      List<Map.Entry<byte[], byte[]>> records =
          version == TEXT_VERSION ? textRecords : binaryRecords;
      int frameIndex = out.writerIndex();
      Frames.writeTimedLookup(
          out,
          i,
          version,
          QUALIFIED_BUILD_ID,
          records.get(random.nextInt(RECORD_COUNT)).getKey(),
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          i == MAX_PIPELINE_DEPTH ? Lane.BATCH : Lane.INTERACTIVE);
      if (random.nextInt(10) == 0) {
        Frames.addLookupOrigin(out, frameIndex, /* callerId= */ 0, /* cachedCount= */ 1);
      }
      if (random.nextInt(10) > 0) {
        Frames.requestAnswerDetails(out, frameIndex);
      }
    }
  }

  private byte[] createBytes(int length, boolean isText) {
    byte[] bytes = new byte[isText ? length / 2 + random.nextInt(4) : length];
    random.nextBytes(bytes);
    return isText ? HexFormat.of().formatHex(bytes).getBytes(StandardCharsets.US_ASCII) : bytes;
  }
}
