package io.flipstore.server.lookup.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.TrafficReport;
import io.flipstore.adminapi.heartbeat.TrafficReport.HotKey;
import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.SuppressionEditor;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.runtime.auth.Priority;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenLimits;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.DescriptorCache;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.TokenAuthorizer;
import io.flipstore.server.lookup.routing.RoutingRelay;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Callers' limits on one connection, with a simulated clock and a disk that the test completes. */
class CallerAdmissionTest {
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(42), 7, 0, 1);
  private static final byte[] KEY = {1};
  private static final long TIMEOUT_NANOS = 1_000_000_000;
  private static final TokenSet TOKENS =
      Stream.of("gateway", "job", "metered")
          .reduce(
              TokenSet.EMPTY,
              (tokens, name) -> tokens.withToken(name, name, List.of(Right.READ), List.of("*")),
              (first, _) -> first)
          .withLimits("job", new TokenLimits(Priority.BATCH, null))
          .withLimits("metered", new TokenLimits(Priority.INTERACTIVE, 3L));

  private final List<DiskRead> runningReads = new ArrayList<>();
  private long nowNanos = 1_000_000_000;
  private final SharedState shared =
      new SharedState(
          () -> nowNanos,
          new LookupEndpoint(
              new InetSocketAddress(0),
              new HelloReply("cluster", "server"),
              null,
              new TokenAuthorizer(new TokenStore(TOKENS))),
          new RoutingRelay(new RoutingLog()),
          new RecordCache(0),
          (_, _) -> {});
  private final LookupWorker worker = new LookupWorker(shared, _ -> runningReads::add);
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private OpenPartition partition;

  @BeforeEach
  void serveFile(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("partition");
    PartitionFiles.write(file, SPEC, List.of(Map.entry(KEY, KEY)));
    partition =
        OpenPartition.open(
            file,
            SPEC.buildId(),
            0,
            new OpenPartition.Access(new Disk(0), false, false, DescriptorCache.PROCESS_CACHE));
    serveTable(SuppressionList.EMPTY);
    channel.pipeline().addLast(new Connection(channel, shared, worker));
  }

  private void serveTable(SuppressionList list) {
    shared.catalog =
        new Catalog(
            List.of(
                new ServedVersion(
                    "table",
                    1,
                    SPEC.buildId(),
                    7,
                    1,
                    Map.of(0, partition),
                    Long.MAX_VALUE,
                    0,
                    false,
                    list)),
            null);
  }

  @AfterEach
  void closeFile() throws IOException {
    completeReads();
    channel.finishAndReleaseAll();
    partition.close();
  }

  @Test
  void batchCallerLeavesSlotsAndTurnsToInteractiveLookups() throws IOException {
    sendHello("gateway");
    sendLookups(1, 0);
    completeReads();
    sendLookups(100, getCallerId("job"));
    assertThat(runningReads).isEmpty();
    sendLookups(1, 0);
    assertThat(runningReads).hasSize(1);

    assertThat(worker.startBatchLookups()).isPositive();
    assertThat(runningReads).hasSize(1 + 8);
    worker.startBatchLookups();
    assertThat(runningReads).hasSize(1 + 8);
    for (int cycle = 0; cycle < 10; cycle++) {
      nowNanos += 1_000_000;
      worker.startBatchLookups();
    }
    assertThat(runningReads).hasSize(ReadScheduler.SLOT_COUNT / 4);

    do {
      completeReads();
      nowNanos += 1_000_000;
    } while (worker.startBatchLookups() != Long.MAX_VALUE || !runningReads.isEmpty());
    assertThat(readReplies()).hasSize(102).containsOnly(FrameType.VALUE);
    assertThat(shared.statistics.getLookupCount()).isEqualTo(102);
    assertThat(shared.traffic.getCallerTotals())
        .containsEntry("job", 100L)
        .containsEntry("gateway", 2L);
  }

  @Test
  void queuedLookupGetsPendingAndThenAnErrorAtItsTimeout() {
    sendHello("job");
    sendLookups(1, 0);
    nowNanos += Frames.PENDING_DELAY_NANOS;
    worker.notifySlowReads();
    nowNanos += TIMEOUT_NANOS;
    assertThat(worker.startBatchLookups()).isEqualTo(Long.MAX_VALUE);
    assertThat(readReplies()).containsExactly(FrameType.PENDING, ErrorCode.OVERLOADED);
    assertThat(runningReads).isEmpty();
  }

  @Test
  void queuedLookupIsCheckedAgainWhenItStarts() {
    sendHello("job");
    sendLookups(1, 0);
    shared.catalog = new Catalog(List.of(), null);
    worker.startBatchLookups();
    assertThat(readReplies()).containsExactly(ErrorCode.UNKNOWN_VERSION);
  }

  @Test
  void unknownCallerIdEvadesNoRate() {
    sendHello("metered");
    sendLookups(5, 12_345);
    assertThat(runningReads).hasSize(3);
    assertThat(readReplies()).containsExactly(ErrorCode.RATE_LIMITED, ErrorCode.RATE_LIMITED);
  }

  @Test
  void suppressedKeyIsCountedButNotReportedAsHot() throws IOException {
    sendHello("gateway");
    sendLookups(20, 0);
    completeReads();
    assertThat(drainTrafficReport().hotKeys()).extracting(HotKey::key).containsExactly(KEY);
    readReplies();

    serveTable(createList(KEY));
    sendLookups(20, 0);

    assertThat(readReplies()).hasSize(20).containsOnly(FrameType.ABSENT);
    TrafficReport report = drainTrafficReport();
    assertThat(report.tables()).containsEntry("table", 20L);
    assertThat(report.hotKeys()).isEmpty();
  }

  private static SuppressionList createList(byte[] key) throws IOException {
    SuppressionStore store = new SuppressionStore(new InMemoryBlobStore(), "table");
    return store.readList(
        new SuppressionEditor(store)
            .uploadChange(SuppressionListId.NONE, keys -> keys.accept(key), false)
            .digest());
  }

  private TrafficReport drainTrafficReport() {
    worker.startBatchLookups(); // Flushes the loop's counts.
    return Objects.requireNonNull(shared.traffic.drainReport(nowNanos));
  }

  private static long getCallerId(String token) {
    return TOKENS.authenticate(token).orElseThrow().getCallerId();
  }

  private void sendHello(String token) {
    ByteBuf out = Unpooled.buffer();
    new Hello(token, true).writeFrame(out);
    channel.writeInbound(out);
    assertThat(readReplies()).containsExactly(FrameType.HELLO_REPLY);
  }

  private void sendLookups(int count, long callerId) {
    ByteBuf out = Unpooled.buffer();
    for (int requestId = 1; requestId <= count; requestId++) {
      int frameIndex = out.writerIndex();
      Frames.writeTimedLookup(
          out,
          requestId,
          1,
          SPEC.buildId().getQualifiedId("table"),
          KEY,
          TIMEOUT_NANOS,
          TIMEOUT_NANOS,
          Lane.INTERACTIVE);
      if (callerId != 0) {
        Frames.addLookupOrigin(out, frameIndex, callerId, 0);
      }
    }
    channel.writeInbound(out);
  }

  private void completeReads() throws IOException {
    while (!runningReads.isEmpty()) {
      DiskRead read = runningReads.removeFirst();
      read.partition.readBlocking(
          read.fileOffset, read.data.duplicate().clear().limit(read.length));
      worker.getScheduler(read.partition.getDisk()).completeRead(read, null);
    }
  }

  /** Returns the code of each error, and the type of each other frame. */
  private List<Object> readReplies() {
    channel.runPendingTasks();
    List<Object> replies = new ArrayList<>();
    for (ByteBuf in; (in = channel.readOutbound()) != null; in.release()) {
      for (int index = in.readerIndex(); index < in.writerIndex(); index += in.getInt(index)) {
        FrameType type = Frames.getType(in, index);
        replies.add(
            type == FrameType.ERROR
                ? ErrorReply.readPayload(Frames.slicePayload(in, index)).code()
                : type);
      }
    }
    return replies;
  }
}
