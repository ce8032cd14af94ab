package io.flipstore.server.lookup.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.RoutingLog;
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
import io.flipstore.server.lookup.routing.RoutingRelay;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The read path of one event loop, with two disks whose reads the test completes. */
class ReadPathFaultTest {
  private static final BuildId BUILD_ID = new BuildId(42);

  @TempDir Path directory;
  private final ArrayDeque<DiskRead> runningReads = new ArrayDeque<>();
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final List<OpenPartition> partitions = new ArrayList<>();
  private final SharedState shared =
      new SharedState(
          () -> 0,
          new LookupEndpoint(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              new HelloReply("cluster", "server"),
              null,
              token -> ReadableTables.of("table")),
          new RoutingRelay(new RoutingLog()),
          new RecordCache(0),
          (damaged, failure) -> {});
  private final LookupWorker worker = new LookupWorker(shared, _ -> runningReads::addLast);

  @AfterEach
  void releaseResources() throws IOException {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    completeReads();
    partitions.forEach(OpenPartition::close);
  }

  @Test
  void hungValueReadsDoNotBlockTheirConnectionOnAnotherDisk() throws IOException {
    Path file = writeFile(1, 60_000);
    serveFile(file, 0);
    EmbeddedChannel channel = connectClient();
    sendLookups(channel, 1, Lane.INTERACTIVE, 40);
    for (int count = 0; count < 40; count++) {
      completeRead(runningReads.removeFirst());
    }

    OpenPartition moved = serveFile(file, 1);
    sendLookups(channel, 1, Lane.INTERACTIVE, 1);

    assertThat(runningReads.getLast().partition).isSameAs(moved);
  }

  @Test
  void hungDiskLeavesBufferBudgetToAnotherDisk() throws IOException {
    assertReadsLargeValueBesideHungDisks(1);
  }

  @Test
  void severalHungDisksLeaveBufferBudgetToAnotherDisk() throws IOException {
    assertReadsLargeValueBesideHungDisks(4);
  }

  @Test
  void tenHungDisksLeaveBufferBudgetToAnotherDisk() throws IOException {
    assertReadsLargeValueBesideHungDisks(10);
  }

  @Test
  @ExpectedToFail(
      "The buffer of a running read cannot be reclaimed, and 14 of 15 MiB fill the budget")
  void fourteenHungDisksLeaveBufferBudgetToAnotherDisk() throws IOException {
    assertReadsLargeValueBesideHungDisks(14);
  }

  private void assertReadsLargeValueBesideHungDisks(int hungDiskCount) throws IOException {
    Path file = writeFile(1, 15 << 20);
    for (int diskIndex = 0; diskIndex < hungDiskCount; diskIndex++) {
      serveFile(file, diskIndex);
      sendLookups(connectClient(), 1, Lane.BATCH, 1);
      completeRead(runningReads.removeLast());
      for (int count = 0; count < 20; count++) {
        sendLookups(connectClient(), 1, Lane.LARGE_VALUE, 1);
      }
    }

    OpenPartition moved = serveFile(file, hungDiskCount);
    sendLookups(connectClient(), 1, Lane.LARGE_VALUE, 1);
    completeRead(runningReads.removeLast());

    assertThat(runningReads.getLast().partition).isSameAs(moved);
  }

  @Test
  void failedAllocationOfReplyLeavesReadSlotUsable() throws IOException {
    serveFile(writeFile(1, 900), 0);
    EmbeddedChannel failing = connectClient();
    failing
        .config()
        .setAllocator(
            new AbstractByteBufAllocator() {
              @Override
              protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
                return Unpooled.buffer(initialCapacity, maxCapacity);
              }

              // The buffer takes the header of a reply, and cannot grow for its value.
              @Override
              protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
                return Unpooled.directBuffer(256, 256);
              }

              @Override
              public boolean isDirectBufferPooled() {
                return false;
              }
            });
    sendLookups(failing, 1, Lane.INTERACTIVE, 1);
    completeReads();
    assertThat(failing.isOpen()).isFalse();

    EmbeddedChannel next = connectClient();
    sendLookups(next, 1, Lane.INTERACTIVE, 1);
    completeReads();

    assertThat(next.isOpen()).isTrue();
    assertThat(next.outboundMessages()).isNotEmpty();
  }

  @Test
  void largeValuesOfOneBatchTakeTwoReadsEach() throws IOException {
    int keyCount = 1000;
    serveFile(writeFile(keyCount, 17_000), 0);
    EmbeddedChannel channel = connectClient();

    for (Lane lane : List.of(Lane.BATCH, Lane.LARGE_VALUE)) {
      sendLookups(channel, keyCount, lane, 1);
      completeReads();
    }

    assertThat(shared.statistics.getDiskReadCount()).isEqualTo(2L * keyCount);
  }

  @Test
  void closingFileErasesItsRecordsFromReadSlots() throws IOException {
    OpenPartition partition = serveFile(writeFile(1, 900), 0);
    sendLookups(connectClient(), 1, Lane.INTERACTIVE, 1);
    ByteBuffer slot = runningReads.getFirst().data.duplicate().clear();
    completeReads();

    shared.catalog = new Catalog(List.of(), null);
    partitions.remove(partition);
    partition.close();

    assertThat(ISO_8859_1.decode(slot).toString())
        .doesNotContain(new String(createValue(900), ISO_8859_1));
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 9_000, 60_000})
  void buffersReturnToTheirPoolWithoutValues(int valueBytes) throws IOException {
    serveFile(writeFile(3, valueBytes), 0);
    EmbeddedChannel channel = connectClient();
    StringBuilder freedBytes = new StringBuilder();
    channel.config().setAllocator(createRecordingAllocator(freedBytes));
    sendLookups(channel, 3, Lane.INTERACTIVE, 1);
    completeReads();
    channel.runPendingTasks();

    StringBuilder sentBytes = new StringBuilder();
    for (ByteBuf reply; (reply = channel.readOutbound()) != null; reply.release()) {
      sentBytes.append(reply.toString(ISO_8859_1));
    }
    String value = new String(createValue(valueBytes), ISO_8859_1);
    assertThat(sentBytes.toString().split(Pattern.quote(value), -1)).hasSize(4);
    assertThat(freedBytes.length()).isGreaterThan(3 * valueBytes);
    assertThat(freedBytes.indexOf(value.substring(0, 100))).isEqualTo(-1);
  }

  /** Its direct buffers append their memory to {@code freedBytes} when they free or replace it. */
  private static ByteBufAllocator createRecordingAllocator(StringBuilder freedBytes) {
    return new AbstractByteBufAllocator(/* preferDirect= */ true) {
      @Override
      protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        return new UnpooledDirectByteBuf(this, initialCapacity, maxCapacity) {
          @Override
          public ByteBuf capacity(int newCapacity) {
            recordMemory();
            return super.capacity(newCapacity);
          }

          @Override
          protected void deallocate() {
            recordMemory();
            super.deallocate();
          }

          private void recordMemory() {
            for (int index = 0; index < capacity(); index++) {
              freedBytes.append((char) (_getByte(index) & 0xFF));
            }
          }
        };
      }

      @Override
      protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return Unpooled.buffer(initialCapacity, maxCapacity);
      }

      @Override
      public boolean isDirectBufferPooled() {
        return false;
      }
    };
  }

  private static byte[] createKey(int keyIndex) {
    return ("key-" + keyIndex).getBytes(UTF_8);
  }

  private static byte[] createValue(int valueBytes) {
    byte[] value = new byte[valueBytes];
    new Random(1).nextBytes(value);
    return value;
  }

  private Path writeFile(int keyCount, int valueBytes) throws IOException {
    byte[] value = createValue(valueBytes);
    List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      records.add(Map.entry(createKey(keyIndex), value));
    }
    Path file = directory.resolve("partition");
    PartitionFiles.write(file, new PartitionSpec(BUILD_ID, 7, 0, 1), records);
    return file;
  }

  private OpenPartition serveFile(Path file, int diskIndex) throws IOException {
    OpenPartition partition =
        OpenPartition.open(
            file,
            BUILD_ID,
            0,
            new OpenPartition.Access(
                new Disk(diskIndex), false, false, DescriptorCache.PROCESS_CACHE));
    partitions.add(partition);
    ServedVersion version =
        new ServedVersion(
            "table", 1, BUILD_ID, 7, 1, Map.of(0, partition), Long.MAX_VALUE, 0, false);
    shared.catalog = new Catalog(List.of(version), null);
    return partition;
  }

  private EmbeddedChannel connectClient() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.pipeline().addLast(new Connection(channel, shared, worker));
    ByteBuf out = Unpooled.buffer();
    new Hello("").writeFrame(out);
    channel.writeInbound(out);
    channel.releaseOutbound();
    channels.add(channel);
    return channel;
  }

  private static void sendLookups(
      EmbeddedChannel channel, int keyCount, Lane lane, int countPerKey) {
    ByteBuf out = Unpooled.buffer();
    long timeoutNanos = SECONDS.toNanos(60);
    for (int index = 0; index < keyCount * countPerKey; index++) {
      Frames.writeTimedLookup(
          out,
          index + 1,
          1,
          BUILD_ID.getQualifiedId("table"),
          createKey(index % keyCount),
          timeoutNanos,
          timeoutNanos,
          lane);
    }
    channel.writeInbound(out);
  }

  private void completeReads() throws IOException {
    while (!runningReads.isEmpty()) {
      completeRead(runningReads.removeFirst());
    }
  }

  /** Fills the memory without touching the limit of its buffer, as io_uring does. */
  private void completeRead(DiskRead read) throws IOException {
    ByteBuffer memory = read.data.duplicate().clear().limit(read.length);
    read.partition.readBlocking(read.fileOffset, memory);
    worker.getScheduler(read.partition.getDisk()).completeRead(read, null);
  }
}
