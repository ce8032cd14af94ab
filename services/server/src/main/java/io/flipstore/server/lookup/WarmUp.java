package io.flipstore.server.lookup;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.request.LookupStatistics;
import io.flipstore.server.lookup.system.BootClock;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Loads and compiles the read path before the first real lookup, by sending lookups of generated
 * records to a second, private server in this process, over TCP and as datagrams.
 */
final class WarmUp {
  private static final int RECORD_COUNT = 2000;
  private static final int LARGE_VALUE_INTERVAL = 200;
  private static final int MAX_PIPELINE_DEPTH = 8;
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(1), 0, 0, 1);

  /** Requests of several clients in flight give the server batches, and changes of key. */
  private static final int DATAGRAM_CLIENT_COUNT = 4;

  /**
   * One round in this many is an overload, since the compiler discards code at the first use of a
   * branch that it has never seen taken. See journal/datagram-server.md.
   */
  private static final int OVERLOAD_INTERVAL = 100;

  /** Of each client. Together they exceed a batch of packets and the read slots. */
  private static final int OVERLOAD_REQUEST_COUNT = 10;

  private static final long OVERLOAD_CLOCK_STEP_NANOS = 1_000_000;

  /** Longer than a load signal lasts. */
  private static final long RECOVERY_NANOS = 3_000_000_000L;

  private static final HelloReply IDENTITY = new HelloReply("", "");
  private static final String TABLE = "warm-up";
  private static final long QUALIFIED_BUILD_ID = SPEC.buildId().getQualifiedId(TABLE);

  private final SplittableRandom random = new SplittableRandom(0);
  private final String token = UUID.randomUUID().toString();

  private final AtomicLong clockOffsetNanos = new AtomicLong();
  private volatile long clockStepNanos;

  private WarmUp() {}

  /** Returns the counts of the private server. */
  static LookupStatistics runLookups(LookupSettings settings) throws IOException {
    WarmUp warmUp = new WarmUp();
    String tokenHash = TokenSet.hashToken(warmUp.token);
    TicketKey key = TicketKey.generateKey(new SecureRandom());
    TicketKeys keys = new TicketKeys(key, List.of(key));
    LookupEndpoint endpoint =
        new LookupEndpoint(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            IDENTITY,
            null,
            presented -> presented.equals(tokenHash) ? ReadableTables.ALL : null,
            () -> keys);
    // Buffered reads keep the warm-up off the disk.
    LookupSettings privateSettings =
        new LookupSettings(
            1,
            settings.transport(),
            false,
            new ByteSize(Math.min(settings.cacheSize().bytes(), 64 * 1024)),
            0,
            settings.datagrams());
    try (LookupServer server =
        new LookupServer(
            privateSettings,
            endpoint,
            new RoutingLog(),
            (partition, failure) -> {},
            IoUring::open,
            warmUp::readClock)) {
      InetSocketAddress address = server.listen();
      warmUp.queryPartition(server, address, true, settings.warmUpLookups() / 2);
      warmUp.queryPartition(server, address, false, settings.warmUpLookups() / 2);
      return server.getStatistics();
    }
  }

  private void queryPartition(
      LookupServer server, InetSocketAddress address, boolean isText, int lookupCount)
      throws IOException {
    List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
    for (int i = 0; i < RECORD_COUNT; i++) {
      records.add(
          Map.entry(
              createBytes(16, isText),
              createBytes(i % LARGE_VALUE_INTERVAL == 0 ? 8192 : 34, isText)));
    }
    Path directory = Files.createTempDirectory("flipstore-warm-up");
    Path file = directory.resolve("partition");
    try {
      PartitionFiles.write(file, SPEC, records.subList(0, RECORD_COUNT * 2 / 3));
      try (OpenPartition partition =
              server.openPartition(file, SPEC.buildId(), 0, new Disk(0), false);
          BlockingConnection connection = new BlockingConnection(address)) {
        server.setCatalog(
            List.of(
                new ServedVersion(
                    TABLE,
                    1,
                    SPEC.buildId(),
                    SPEC.hashSeed(),
                    1,
                    Map.of(0, partition),
                    Long.MAX_VALUE,
                    0,
                    false)));
        connection.sendFrames(new Hello(token, /* acceptsPending= */ true)::writeFrame);
        connection.receiveFrame();
        for (int sent = 0; sent < lookupCount; ) {
          sent += exchangeBatch(connection, records);
        }
        if (server.acceptsDatagrams()) {
          exchangeDatagrams(connection, address, records, lookupCount);
        }
      }
    } finally {
      Files.deleteIfExists(file);
      Files.delete(directory);
    }
  }

  private int exchangeBatch(BlockingConnection connection, List<Map.Entry<byte[], byte[]>> records)
      throws IOException {
    int depth = 1 + random.nextInt(MAX_PIPELINE_DEPTH);
    connection.sendFrames(out -> writeLookups(out, records, depth));
    for (int answered = 0; answered < depth; ) {
      answered += countAnswers(connection.receiveFrame());
    }
    return depth;
  }

  private void exchangeDatagrams(
      BlockingConnection connection,
      InetSocketAddress address,
      List<Map.Entry<byte[], byte[]>> records,
      int lookupCount)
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
          exchangeRequests(clients, records, OVERLOAD_REQUEST_COUNT, MAX_PIPELINE_DEPTH);
          clockStepNanos = 0;
          clockOffsetNanos.addAndGet(RECOVERY_NANOS);
          clients.removeFirst().close();
        } else {
          sent += exchangeRequests(clients, records, 1, 1);
        }
      }
    } finally {
      clients.forEach(BlockingDatagramClient::close);
    }
  }

  /** Sends {@code requestCount} requests of {@code depth} lookups from each client. */
  private int exchangeRequests(
      Collection<BlockingDatagramClient> clients,
      List<Map.Entry<byte[], byte[]>> records,
      int requestCount,
      int depth)
      throws IOException {
    List<Map.Entry<BlockingDatagramClient, byte[]>> requests = new ArrayList<>();
    for (BlockingDatagramClient client : clients) {
      for (int count = 0; count < requestCount; count++) {
        requests.add(
            Map.entry(client, client.sealRequest(out -> writeLookups(out, records, depth))));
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

  private static Ticket requestTicket(BlockingConnection connection) throws IOException {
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

  private void writeLookups(ByteBuf out, List<Map.Entry<byte[], byte[]>> records, int depth) {
    for (int i = 1; i <= depth; i++) {
      long version = random.nextInt(100) == 0 ? 2 : 1; // Version 2 gets an error.
      Frames.writeTimedLookup(
          out,
          i,
          version,
          QUALIFIED_BUILD_ID,
          records.get(random.nextInt(RECORD_COUNT)).getKey(),
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          i == MAX_PIPELINE_DEPTH ? Lane.BATCH : Lane.INTERACTIVE);
    }
  }

  private byte[] createBytes(int length, boolean isText) {
    byte[] bytes = new byte[isText ? length / 2 + random.nextInt(4) : length];
    random.nextBytes(bytes);
    return isText ? HexFormat.of().formatHex(bytes).getBytes(StandardCharsets.US_ASCII) : bytes;
  }
}
