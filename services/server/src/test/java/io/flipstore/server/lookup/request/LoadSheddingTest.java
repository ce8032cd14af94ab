package io.flipstore.server.lookup.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.LoadSignal;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.DescriptorCache;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.routing.RoutingRelay;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The read path of one event loop, on a simulated clock and a disk with a constant rate. */
class LoadSheddingTest {
  private static final BuildId BUILD_ID = new BuildId(42);
  private static final int READS_PER_MILLI = 3;
  private static final int TIMEOUT_MILLIS = 1000;
  private static final int READS_PER_TIMEOUT = READS_PER_MILLI * TIMEOUT_MILLIS;
  private static final String INLINE_KEY = "inline";
  private static final String OUT_OF_LINE_KEY = "out-of-line";

  private final ArrayDeque<DiskRead> runningReads = new ArrayDeque<>();
  private final List<Client> clients = new ArrayList<>();
  private int nowMillis;
  private boolean isDiskPaused;
  private OpenPartition partition;
  private SharedState shared;
  private LookupWorker worker;

  @BeforeEach
  void createWorker(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("partition");
    byte[] largeValue = new byte[8192];
    new Random(1).nextBytes(largeValue);
    PartitionFiles.write(
        file,
        new PartitionSpec(BUILD_ID, 7, 0, 1),
        List.of(
            Map.entry(INLINE_KEY.getBytes(UTF_8), new byte[10]),
            Map.entry(OUT_OF_LINE_KEY.getBytes(UTF_8), largeValue)));
    partition =
        OpenPartition.open(
            file,
            BUILD_ID,
            0,
            new OpenPartition.Access(new Disk(0), false, false, DescriptorCache.PROCESS_CACHE));
    shared =
        new SharedState(
            () -> MILLISECONDS.toNanos(nowMillis),
            new LookupEndpoint(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new HelloReply("cluster", "server"),
                null,
                token -> ReadableTables.of("table")),
            new RoutingRelay(new RoutingLog()),
            new RecordCache(0),
            (damaged, failure) -> {});
    ServedVersion version =
        new ServedVersion(
            "table", 1, BUILD_ID, 7, 1, Map.of(0, partition), Long.MAX_VALUE, 0, false);
    shared.catalog = new Catalog(List.of(version), null);
    worker = new LookupWorker(shared, completions -> runningReads::addLast);
  }

  @AfterEach
  void closePartition() throws IOException {
    clients.forEach(client -> client.channel.finishAndReleaseAll());
    clients.clear();
    isDiskPaused = false;
    advanceClock(ReadScheduler.SLOT_COUNT);
    partition.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 9})
  void answersAtCapacityAndRefusesTheExcessOnArrival(int lookupsPerMilli) throws IOException {
    Client client = connectClient(TIMEOUT_MILLIS);
    client.lookupsPerMilli = lookupsPerMilli;
    advanceClock(30 * TIMEOUT_MILLIS);
    assertThat(client.countTimelyAnswers()).isGreaterThan(29L * READS_PER_TIMEOUT);
    assertThat(client.refusalMillis).containsOnly(1);
    assertThat(client.load.getShare(MILLISECONDS.toNanos(nowMillis))).isGreaterThan(0.9);

    client.lookupsPerMilli = 0;
    advanceClock(2 * TIMEOUT_MILLIS);
    assertThat(client.countPendingLookups()).isZero();
  }

  @Test
  void hungDiskTakesNoSlotsOfAnother() throws IOException {
    Client client = connectClient(TIMEOUT_MILLIS);
    client.sendLookups(2 * ReadScheduler.SLOT_COUNT);
    assertThat(runningReads).hasSize(ReadScheduler.SLOT_COUNT);
    try (OpenPartition other =
        OpenPartition.open(
            partition.getPath(),
            BUILD_ID,
            0,
            new OpenPartition.Access(new Disk(1), false, false, DescriptorCache.PROCESS_CACHE))) {
      shared.catalog =
          new Catalog(
              List.of(
                  new ServedVersion(
                      "table", 1, BUILD_ID, 7, 1, Map.of(0, other), Long.MAX_VALUE, 0, false)),
              null);
      client.sendLookups(1);
      assertThat(runningReads.getLast().partition).isSameAs(other);
    }
  }

  @Test
  void answersOutOfLineValuesWhileShedding() throws IOException {
    Client client = connectClient(TIMEOUT_MILLIS);
    client.key = OUT_OF_LINE_KEY;
    client.lookupsPerMilli = READS_PER_MILLI;
    advanceClock(10 * TIMEOUT_MILLIS);
    assertThat(shared.statistics.getDiskReadCount()).isGreaterThan(client.answerMillis.size() * 2L);
    assertThat(client.countTimelyAnswers()).isGreaterThan(7L * READS_PER_TIMEOUT / 2);
  }

  @ParameterizedTest
  @CsvSource({"1000,2990", "3000,8990", "2147483647,8990"})
  void refusesNoLookupOfABurstThatNeedsAllOfItsTimeout(int timeoutMillis, int keyCount)
      throws IOException {
    Client client = connectClient(timeoutMillis);
    client.maxWaitMillis = timeoutMillis;
    client.concurrency = keyCount;
    advanceClock(4 * TIMEOUT_MILLIS);
    assertThat(client.answerMillis).hasSize(4 * READS_PER_TIMEOUT);
    assertThat(client.refusalMillis).isEmpty();
    assertThat(client.load.getShare(MILLISECONDS.toNanos(nowMillis))).isGreaterThan(0.9);
  }

  @Test
  void refusesNoLookupOfAClosedLoopWhoseLatencyIsJustBelowItsWaitLimit() throws IOException {
    Client client = connectClient(TIMEOUT_MILLIS);
    client.concurrency = READS_PER_TIMEOUT - 10;
    client.maxWaitMillis = TIMEOUT_MILLIS;
    advanceClock(15 * TIMEOUT_MILLIS);
    assertThat(client.answerMillis).contains(TIMEOUT_MILLIS - 4);
    assertThat(client.refusalMillis).isEmpty();
  }

  @Test
  void refusesNoLookupAfterAPauseShorterThanTheTimeout() throws IOException {
    Client client = connectClient(TIMEOUT_MILLIS);
    client.lookupsPerMilli = READS_PER_MILLI - 1;
    client.maxWaitMillis = TIMEOUT_MILLIS;
    pauseDisk(TIMEOUT_MILLIS - 10);
    advanceClock(3 * TIMEOUT_MILLIS);
    assertThat(client.countTimelyAnswers()).isGreaterThan(2L * READS_PER_TIMEOUT);
    assertThat(client.refusalMillis).isEmpty();
  }

  @Test
  void admitsABurstOnceTheOverloadHasEnded() throws IOException {
    Client client = connectClient(TIMEOUT_MILLIS);
    client.sendLookups(2 * READS_PER_TIMEOUT);
    advanceClock(2 * TIMEOUT_MILLIS);
    client.maxWaitMillis = TIMEOUT_MILLIS;
    int refusalCount = client.refusalMillis.size();
    assertThat(refusalCount).isPositive();
    client.sendLookups(READS_PER_TIMEOUT - 10);
    advanceClock(TIMEOUT_MILLIS);
    assertThat(client.refusalMillis).hasSize(refusalCount);
    assertThat(client.countPendingLookups()).isZero();
  }

  @Test
  void refusesOnlyExpiredLookupsAfterAPauseLongerThanTheTimeout() throws IOException {
    Client client = connectClient(TIMEOUT_MILLIS);
    client.maxWaitMillis = TIMEOUT_MILLIS;
    client.concurrency = READS_PER_TIMEOUT / 2;
    advanceClock(TIMEOUT_MILLIS);
    pauseDisk(2 * TIMEOUT_MILLIS);
    advanceClock(3 * TIMEOUT_MILLIS);
    assertThat(client.refusalMillis).isNotEmpty().allMatch(millis -> millis >= TIMEOUT_MILLIS);
  }

  @Test
  void answersSingleKeysAheadOfTheBatchesOfTheSameConnection() throws IOException {
    Client client = connectClient(TIMEOUT_MILLIS);
    client.lane = Lane.BATCH;
    client.sendLookups(READS_PER_TIMEOUT / 2);
    advanceClock(100);
    client.answerMillis.clear();
    client.lane = Lane.INTERACTIVE;
    client.sendLookups(1);
    advanceClock(100);
    // Only the running half of the slots is ahead of it.
    assertThat(client.answerMillis).contains((ReadScheduler.SLOT_COUNT / 2 + 1) / READS_PER_MILLI);
  }

  @Test
  void admitsOrRefusesTheKeysOfABatchTogether() throws IOException {
    Client busy = connectClient(TIMEOUT_MILLIS);
    busy.lane = Lane.BATCH;
    busy.sendLookups(READS_PER_TIMEOUT / 2);
    advanceClock(100);
    Client admitted = connectClient(TIMEOUT_MILLIS);
    Client refused = connectClient(TIMEOUT_MILLIS);
    for (Client client : List.of(admitted, refused)) {
      client.lane = Lane.BATCH;
      client.sendLookups(READS_PER_TIMEOUT / 5);
    }
    advanceClock(TIMEOUT_MILLIS);
    assertThat(admitted.answerMillis).hasSize(READS_PER_TIMEOUT / 5);
    assertThat(refused.refusalMillis).hasSize(READS_PER_TIMEOUT / 5);
  }

  @Test
  void reportsNoLoadAfterAPauseOfAnIdleDisk() throws IOException {
    Client client = connectClient(TIMEOUT_MILLIS);
    client.concurrency = READS_PER_MILLI;
    advanceClock(100);
    pauseDisk(100);
    advanceClock(20);
    assertThat(client.load.getShare(MILLISECONDS.toNanos(nowMillis))).isZero();
  }

  @Test
  void answersAtCapacityWithinATimeoutThatIsShorterThanTheFullDeviceQueue() throws IOException {
    Client client = connectClient(10);
    client.lookupsPerMilli = 2 * READS_PER_MILLI;
    advanceClock(TIMEOUT_MILLIS);
    assertThat(client.answerMillis)
        .filteredOn(millis -> millis < 10)
        .hasSizeGreaterThan(9 * READS_PER_TIMEOUT / 10);
  }

  @Test
  void shedsOnlyTheOverloadingConnectionAndKeepsItsShare() throws IOException {
    Client overloading = connectClient(TIMEOUT_MILLIS);
    overloading.lookupsPerMilli = 2 * READS_PER_MILLI;
    Client bulk = connectClient(TIMEOUT_MILLIS);
    bulk.concurrency = READS_PER_TIMEOUT / 3;
    bulk.maxWaitMillis = TIMEOUT_MILLIS;
    advanceClock(10 * TIMEOUT_MILLIS);
    assertThat(bulk.refusalMillis).isEmpty();
    assertThat(clients)
        .allMatch(client -> client.countTimelyAnswers() > 9L * READS_PER_TIMEOUT / 2);
  }

  private Client connectClient(int timeoutMillis) {
    Client client = new Client();
    client.timeoutMillis = timeoutMillis;
    client.maxWaitMillis = timeoutMillis / 2;
    client.channel.pipeline().addLast(new Connection(client.channel, shared, worker));
    ByteBuf out = Unpooled.buffer();
    new Hello("").writeFrame(out);
    client.channel.writeInbound(out);
    client.channel.releaseOutbound();
    clients.add(client);
    return client;
  }

  private void pauseDisk(int millis) throws IOException {
    isDiskPaused = true;
    advanceClock(millis);
    isDiskPaused = false;
  }

  private void advanceClock(int millis) throws IOException {
    for (int step = 0; step < millis; step++) {
      for (Client client : clients) {
        client.sendLookups(
            Math.max(client.lookupsPerMilli, client.concurrency - client.countPendingLookups()));
      }
      nowMillis++;
      for (int i = 0; i < READS_PER_MILLI && !isDiskPaused && !runningReads.isEmpty(); i++) {
        DiskRead read = runningReads.removeFirst();
        partition.readBlocking(read.fileOffset, read.data.clear().limit(read.length));
        read.data.clear();
        worker.getScheduler(read.partition.getDisk()).completeRead(read, null);
      }
      clients.forEach(Client::receiveReplies);
    }
  }

  /** A connection with open-loop or closed-loop load, which records the latency of each reply. */
  private final class Client {
    long channelMillis;
    final EmbeddedChannel channel = new EmbeddedChannel();
    final List<Integer> answerMillis = new ArrayList<>();
    final List<Integer> refusalMillis = new ArrayList<>();
    String key = INLINE_KEY;
    final LoadSignal load = new LoadSignal();
    int timeoutMillis;
    int maxWaitMillis;

    Lane lane = Lane.INTERACTIVE;

    int lookupsPerMilli;
    int concurrency;

    private final List<Integer> sendTimes = new ArrayList<>();
    private final ByteBuf received = Unpooled.buffer();

    void sendLookups(int lookupCount) {
      ByteBuf out = Unpooled.buffer();
      for (int i = 0; i < lookupCount; i++) {
        sendTimes.add(nowMillis);
        long buildId = BUILD_ID.getQualifiedId("table");

        Frames.writeTimedLookup(
            out,
            sendTimes.size(),
            1,
            buildId,
            key.getBytes(UTF_8),
            MILLISECONDS.toNanos(timeoutMillis),
            MILLISECONDS.toNanos(maxWaitMillis),
            lane);
      }
      channel.writeInbound(out);
    }

    void receiveReplies() {
      channel.advanceTimeBy(nowMillis - channelMillis, MILLISECONDS);
      channelMillis = nowMillis;
      channel.runPendingTasks();
      for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
        received.writeBytes(bytes);
      }
      for (int size; (size = Frames.getCompleteFrameSize(received, Frames.MAX_REPLY_BYTES)) > 0; ) {
        ByteBuf frame = received.readSlice(size);
        if (Frames.getType(frame, 0) == FrameType.LOAD) {
          load.readPayload(Frames.slicePayload(frame, 0), MILLISECONDS.toNanos(nowMillis));
          continue;
        }
        int latencyMillis = nowMillis - sendTimes.get(Frames.getRequestId(frame, 0) - 1);
        if (Frames.getType(frame, 0) == FrameType.VALUE) {
          answerMillis.add(latencyMillis);
        } else {
          assertThat(ErrorReply.readPayload(Frames.slicePayload(frame, 0)).code())
              .isEqualTo(ErrorCode.OVERLOADED);
          refusalMillis.add(latencyMillis);
        }
      }
      received.discardReadBytes();
    }

    int countPendingLookups() {
      return sendTimes.size() - answerMillis.size() - refusalMillis.size();
    }

    long countTimelyAnswers() {
      return answerMillis.stream().filter(millis -> millis < TIMEOUT_MILLIS).count();
    }
  }
}
