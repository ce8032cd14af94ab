package io.flipstore.server.lookup.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.datagram.ClientCodec;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.datagram.MessageKeys;
import io.flipstore.protocol.datagram.ServerCodec;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.DescriptorCache;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.ReadAuthorizer;
import io.flipstore.server.lookup.routing.RoutingRelay;
import io.flipstore.server.lookup.socket.PacketSocket.Peer;
import io.flipstore.server.lookup.socket.PacketStatistics.DropReason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The datagrams of one event loop, on a simulated clock and a disk that the test completes. */
class DatagramEndpointTest {
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(42), 7, 0, 1);
  private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();
  private static final TicketKey KEY = new TicketKey(1, new byte[TicketKey.SECRET_BYTES]);
  private static final TicketKeys KEYS = new TicketKeys(KEY, List.of(KEY));
  private static final int KEY_COUNT = 1000;
  private static final int SESSION_COUNT = 8;
  private static final int TIMEOUT_MILLIS = 300;

  private final Random random = new Random(1);
  private final List<DiskRead> runningReads = new ArrayList<>();
  private long nowMillis = 1;
  private final SharedState shared =
      new SharedState(
          () -> MILLISECONDS.toNanos(nowMillis),
          new LookupEndpoint(
              new InetSocketAddress(ADDRESS, 0),
              new HelloReply("cluster", "server"),
              null,
              ReadAuthorizer.ALLOW_ALL,
              () -> KEYS),
          new RoutingRelay(new RoutingLog()),
          new RecordCache(0),
          (damaged, failure) -> {});
  private final LookupWorker worker = new LookupWorker(shared, _ -> runningReads::add);
  private final DatagramEndpoint endpoint =
      new DatagramEndpoint(shared, worker, List.of(), SESSION_COUNT);
  private final Client client = new Client();
  private OpenPartition partition;

  @BeforeEach
  void serveFile(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("partition");
    PartitionFiles.write(
        file,
        SPEC,
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> Map.entry(createKey(index), createValue(index)))
            .toList());
    partition =
        OpenPartition.open(
            file,
            SPEC.buildId(),
            0,
            new OpenPartition.Access(new Disk(0), false, false, DescriptorCache.PROCESS_CACHE));
    ServedVersion version =
        new ServedVersion(
            "table", 1, SPEC.buildId(), 7, 1, Map.of(0, partition), Long.MAX_VALUE, 0, false);
    shared.catalog = new Catalog(List.of(version), null);
  }

  @AfterEach
  void closeFile() throws IOException {
    completeReads(Integer.MAX_VALUE);
    partition.close();
  }

  @Test
  void replyNamesItsRequestWhateverTheOrderOfReadsAndEvictions() throws IOException {
    List<Client> clients = Stream.generate(Client::new).limit(3 * SESSION_COUNT).toList();
    for (int count = 0; count < 2000; count++) {
      clients
          .get(random.nextInt(clients.size()))
          .sendLookups(random.ints(1 + random.nextInt(10), 0, KEY_COUNT).toArray());
      completeReads(random.nextInt(11));
    }
    completeReads(Integer.MAX_VALUE);

    for (Client checked : clients) {
      assertThat(checked.replies).hasSize(checked.requests.stream().mapToInt(k -> k.length).sum());
      assertThat(checked.replies.stream().map(Reply::getIdentity)).doesNotHaveDuplicates();
      for (Reply reply : checked.replies) {
        int[] keyIndexes = checked.requests.get((int) reply.counter() - 1);
        assertThat(ByteBufUtil.getBytes(Frames.slicePayload(reply.frame(), 0)))
            .isEqualTo(createValue(keyIndexes[Frames.getRequestId(reply.frame(), 0) - 1]));
      }
    }
  }

  @Test
  void everyChangedBitAndEveryCutIsCountedAndUsesUpNoCounter() throws IOException {
    byte[] request = client.sealRequest(createLookups(5));
    for (boolean isSessionCached : List.of(false, true)) {
      long dropCount = countDrops();
      for (int bit = 0; bit < request.length * Byte.SIZE; bit++) {
        byte[] changed = request.clone();
        changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        client.deliverPacket(changed);
      }
      for (int length = 0; length < request.length; length++) {
        client.deliverPacket(Arrays.copyOf(request, length));
      }
      assertThat(countDrops() - dropCount).isEqualTo(9L * request.length);
      assertThat(shared.statistics.getLookupCount()).isEqualTo(isSessionCached ? 1 : 0);
      client.deliverPacket(request);
    }
    completeReads(2);

    assertThat(client.getReplyTypes()).containsExactly(FrameType.VALUE);
  }

  @Test
  void forgedRequestsGetFewHintsAndEvictNoReplayWindow() {
    byte[] request = client.sealRequest(createLookups(5));
    client.deliverPacket(request);

    int hintCount = 0;
    for (; nowMillis <= 300; nowMillis++) {
      Client forger = new Client();
      byte[] forged = forger.sealRequest(createLookups(5));
      forged[forged.length - 1]++;
      IntStream.range(0, 3).forEach(_ -> forger.deliverPacket(forged));
      hintCount += forger.hintCount;
    }
    client.deliverPacket(request);

    assertThat(hintCount).isEqualTo(300);
    assertThat(shared.statistics.packets.getDropCount(DropReason.REPLAY)).isEqualTo(1);
  }

  @Test
  void damagedFramesOfAnAuthenticatedClientHarmNoOther() throws IOException {
    Client other = new Client();
    int requestCount = 5000;
    for (int count = 0; count < requestCount; count++) {
      byte[] frames = createLookups(random.ints(1 + random.nextInt(4), 0, KEY_COUNT).toArray());
      for (int changeCount = random.nextInt(3); changeCount > 0; changeCount--) {
        frames[random.nextInt(frames.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 24 : 256);
      }
      int length = random.nextInt(4) == 0 ? 1 + random.nextInt(frames.length + 9) : frames.length;
      client.deliverPacket(client.sealRequest(Arrays.copyOf(frames, length)));
      other.sendLookups(1);
      completeReads(Integer.MAX_VALUE);
    }

    assertThat(other.getReplyTypes()).hasSize(requestCount).containsOnly(FrameType.VALUE);
    assertThat(client.getReplyTypes()).contains(FrameType.VALUE, FrameType.ERROR);
    assertThat(countDrops())
        .isEqualTo(shared.statistics.packets.getDropCount(DropReason.MALFORMED))
        .isGreaterThan(requestCount / 4);
    assertThat(worker.notifySlowReads()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void sendsPendingOncePerRequestAndIntervalUntilTheTimeout() {
    client.sendLookups(1, 2, 3);
    assertThat(worker.notifySlowReads()).isEqualTo(Frames.PENDING_DELAY_NANOS);

    List<Long> noticeMillis = new ArrayList<>();
    for (long elapsedMillis = 1; elapsedMillis < 2 * TIMEOUT_MILLIS; elapsedMillis++) {
      advanceClock(1);
      while (noticeMillis.size() < client.replies.size()) {
        noticeMillis.add(elapsedMillis);
      }
    }

    assertThat(client.getReplyTypes()).containsOnly(FrameType.PENDING);
    assertThat(noticeMillis).containsExactly(25L, 125L, 225L);
    assertThat(worker.notifySlowReads()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void fastReadLeavesNoDeadline() throws IOException {
    client.sendLookups(1);
    advanceClock(24);
    completeReads(1);

    assertThat(worker.notifySlowReads()).isEqualTo(Long.MAX_VALUE);
    assertThat(client.getReplyTypes()).containsExactly(FrameType.VALUE);
  }

  @Test
  void sendsPendingOnlyToConnectionsThatAcceptIt() {
    for (boolean acceptsPending : List.of(false, true)) {
      EmbeddedChannel channel = new EmbeddedChannel();
      channel.pipeline().addLast(new Connection(channel, shared, worker));
      ByteBuf out = Unpooled.buffer();
      new Hello("", acceptsPending).writeFrame(out);
      channel.writeInbound(out.writeBytes(createLookups(1, 2)));
      channel.releaseOutbound();

      advanceClock(25);
      channel.runPendingTasks();

      ByteBuf expected = Unpooled.buffer();
      Frames.writeHeader(expected, FrameType.PENDING, Frames.CONNECTION_REQUEST_ID, 0);
      assertThat(channel.outboundMessages())
          .containsExactlyElementsOf(acceptsPending ? List.of(expected) : List.of());
      channel.finishAndReleaseAll();
    }
  }

  @Test
  void overloadingClientIsRefusedAndTakesTurnsWithAnother() throws IOException {
    Client other = new Client();
    int[] keyIndexes = IntStream.range(0, 20).toArray();
    for (int count = 0; count < 600; count++) {
      client.sendLookups(keyIndexes);
    }
    assertThat(client.getReplyTypes()).isNotEmpty().containsOnly(FrameType.ERROR);

    other.sendLookups(1);
    completeOldestReads(ReadScheduler.SLOT_COUNT + 2);

    assertThat(other.getReplyTypes()).containsExactly(FrameType.VALUE);
  }

  @Test
  void everyReplyCarriesTheLoadOfACongestedDisk() throws IOException {
    for (int millis = 0; millis < 200; millis++) {
      client.sendLookups(1, 2, 3, 4);
      nowMillis++;
      completeOldestReads(2);
    }
    Client other = new Client();
    ByteBuf ping = Unpooled.buffer();
    Frames.writeHeader(ping, FrameType.PING, 0, 0);

    other.deliverPacket(other.sealRequest(ByteBufUtil.getBytes(ping)));
    other.deliverPacket(other.sealRequest(ByteBufUtil.getBytes(ping)));

    assertThat(other.getReplyTypes())
        .containsExactly(FrameType.LOAD, FrameType.PONG, FrameType.LOAD, FrameType.PONG);
  }

  @Test
  void restartedServerAsksForLessLoadUntilItsRampEnds() {
    ByteBuf ping = Unpooled.buffer();
    Frames.writeHeader(ping, FrameType.PING, 1, 0);
    shared.startTrafficRamp();

    for (int second = 0; second < 7; second++, nowMillis += 1000) {
      client.deliverPacket(client.sealRequest(ByteBufUtil.getBytes(ping)));
    }

    assertThat(client.replies)
        .map(Reply::frame)
        .filteredOn(frame -> Frames.getType(frame, 0) == FrameType.LOAD)
        .map(frame -> Math.round(Frames.slicePayload(frame, 0).readUnsignedShort() / 655.35f))
        .containsExactly(95, 95, 80, 60, 40, 20);
  }

  @Test
  void pauseOfTheLoopRaisesNoLoad() throws IOException {
    for (int fastReadCount = 20; fastReadCount < 40; fastReadCount++) {
      sendFastLookups(fastReadCount);
      nowMillis += 30;
      for (int waitMillis = 30; waitMillis > 10; waitMillis--) {
        byte[] request = client.sealRequest(createLookups(1));
        endpoint.handlePacket(request, request.length, client, MILLISECONDS.toNanos(waitMillis));
      }
      completeOldestReads(20);
    }

    assertThat(client.getReplyTypes()).containsOnly(FrameType.VALUE);
  }

  @Test
  void loopThatIsDescheduledDuringEveryReadRaisesNoLoad() throws IOException {
    sendFastLookups(20);
    client.sendLookups(1, 2, 3);
    for (int round = 0; round < 100; round++) {
      nowMillis += 6;
      client.sendLookups(1, 2, 3);
      completeOldestReads(3);
    }

    assertThat(client.getReplyTypes()).containsOnly(FrameType.VALUE);
  }

  @Test
  void shortStallsOfTheDiskRaiseNoLoad() throws IOException {
    sendFastLookups(20);
    for (int round = 0; round < 20; round++) {
      for (int count = 0; count < 20; count++) {
        client.sendLookups(1);
        nowMillis++;
      }
      for (int count = 0; count < 20; count++) {
        completeOldestReads(1);
        nowMillis += count % 2;
      }
    }

    assertThat(client.getReplyTypes()).containsOnly(FrameType.VALUE);
  }

  private void sendFastLookups(int lookupCount) throws IOException {
    for (int count = 0; count < lookupCount; count++) {
      nowMillis++;
      client.sendLookups(1);
      completeReads(1);
    }
  }

  @Test
  void standingQueueInTheSocketRaisesTheLoadAndDropsOldLookupsButNoPing() {
    ByteBuf ping = Unpooled.buffer();
    Frames.writeHeader(ping, FrameType.PING, 1, 0);
    for (int waitMillis = 10; waitMillis < 500; waitMillis++, nowMillis++) {
      for (byte[] frames : List.of(createLookups(1), ByteBufUtil.getBytes(ping))) {
        byte[] request = client.sealRequest(frames);
        endpoint.handlePacket(request, request.length, client, MILLISECONDS.toNanos(waitMillis));
      }
    }
    endpoint.finishBatch();
    assertThat(client.getReplyTypes()).filteredOn(FrameType.PONG::equals).hasSize(490);
    client.replies.clear();

    client.deliverPacket(client.sealRequest(ByteBufUtil.getBytes(ping)));

    assertThat(client.getReplyTypes()).containsExactly(FrameType.LOAD, FrameType.PONG);
    assertThat(shared.statistics.packets.getDropCount(DropReason.OVERLOADED)).isGreaterThan(300);
  }

  @Test
  void lookupWhoseTimeoutHasPassedGetsNoReadAndNoReply() {
    byte[] request = client.sealRequest(createLookups(1, 2));

    endpoint.handlePacket(
        request, request.length, client, MILLISECONDS.toNanos(TIMEOUT_MILLIS + 1));
    endpoint.finishBatch();

    assertThat(runningReads).isEmpty();
    assertThat(client.replies).isEmpty();
    assertThat(shared.statistics.packets.getDropCount(DropReason.EXPIRED)).isOne();
  }

  private static byte[] createKey(int keyIndex) {
    return ("key-" + keyIndex).getBytes(UTF_8);
  }

  private static byte[] createValue(int keyIndex) {
    return ("value-" + keyIndex).repeat(1 + keyIndex % 60).getBytes(UTF_8);
  }

  private static byte[] createLookups(int... keyIndexes) {
    ByteBuf out = Unpooled.buffer();
    long timeoutNanos = MILLISECONDS.toNanos(TIMEOUT_MILLIS);
    for (int index = 0; index < keyIndexes.length; index++) {
      Frames.writeTimedLookup(
          out,
          index + 1,
          1,
          SPEC.buildId().getQualifiedId("table"),
          createKey(keyIndexes[index]),
          timeoutNanos,
          timeoutNanos,
          Lane.INTERACTIVE);
    }
    return ByteBufUtil.getBytes(out);
  }

  private long countDrops() {
    return Stream.of(DropReason.values()).mapToLong(shared.statistics.packets::getDropCount).sum();
  }

  private void advanceClock(long millis) {
    nowMillis += millis;
    worker.notifySlowReads();
    endpoint.flushReplies();
  }

  private void completeReads(int maxCount) throws IOException {
    for (int count = 0; count < maxCount && !runningReads.isEmpty(); count++) {
      completeRead(runningReads.remove(random.nextInt(runningReads.size())));
    }
    endpoint.flushReplies();
  }

  private void completeOldestReads(int readCount) throws IOException {
    for (int count = 0; count < readCount; count++) {
      completeRead(runningReads.removeFirst());
    }
    endpoint.flushReplies();
  }

  private void completeRead(DiskRead read) throws IOException {
    read.partition.readBlocking(read.fileOffset, read.data.duplicate().clear().limit(read.length));
    worker.getScheduler(read.partition.getDisk()).completeRead(read, null);
  }

  private record Reply(long counter, ByteBuf frame) {
    String getIdentity() {
      return counter + "/" + Frames.getRequestId(frame, 0);
    }
  }

  private final class Client implements Peer {
    final Ticket ticket = new ServerCodec().issueTicket(KEY, new byte[32], ADDRESS);
    final MessageKeys keys = new MessageKeys(ticket.secret(), "cluster", "server");
    final ClientCodec codec = new ClientCodec();
    final List<int[]> requests = new ArrayList<>();
    final List<Reply> replies = new ArrayList<>();
    int hintCount;

    void sendLookups(int... keyIndexes) {
      requests.add(keyIndexes);
      deliverPacket(sealRequest(createLookups(keyIndexes)));
    }

    byte[] sealRequest(byte[] frames) {
      byte[] packet = new byte[Datagrams.MAX_BYTES];
      return Arrays.copyOf(packet, codec.sealRequest(ticket, keys, frames, frames.length, packet));
    }

    void deliverPacket(byte[] packet) {
      endpoint.handlePacket(packet, packet.length, this, 0);
      endpoint.finishBatch();
    }

    List<FrameType> getReplyTypes() {
      return replies.stream().map(reply -> Frames.getType(reply.frame(), 0)).toList();
    }

    @Override
    public InetAddress getAddress() {
      return ADDRESS;
    }

    @Override
    public boolean isSamePeer(Peer other) {
      return equals(other);
    }

    @Override
    public Peer copyPeer() {
      return this;
    }

    @Override
    public void sendPacket(byte[] packet, int length) {
      if (Datagrams.isHint(packet, length)) {
        hintCount++;
        return;
      }
      assertThat(Datagrams.isReply(packet, length)).isTrue();
      byte[] plaintext = new byte[length];
      ByteBuf frames =
          Unpooled.wrappedBuffer(plaintext, 0, codec.openReply(keys, packet, length, plaintext));
      while (frames.isReadable()) {
        replies.add(
            new Reply(
                Datagrams.getCounter(packet),
                frames.readSlice(frames.getInt(frames.readerIndex()))));
      }
    }
  }
}
