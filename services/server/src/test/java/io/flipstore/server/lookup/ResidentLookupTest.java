package io.flipstore.server.lookup;

import static io.flipstore.server.lookup.ClientFrames.receiveReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.runtime.ByteSize;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.disk.ResidentData.Kind;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.ReadAuthorizer;
import io.flipstore.server.lookup.memory.FileLoad;
import io.flipstore.server.pacing.RateLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lookups of a file whose blocks or key filter are in memory, without a record cache. */
@EnabledOnOs(OS.LINUX)
class ResidentLookupTest {
  private static final int KEY_COUNT = 1000;
  private static final int OUT_OF_LINE_INTERVAL = 250;
  private static final int OUT_OF_LINE_COUNT = KEY_COUNT / OUT_OF_LINE_INTERVAL;
  private static final BuildId BUILD_ID = new BuildId(1);

  @TempDir Path directory;

  private LookupServer server;
  private BlockingConnection connection;
  private OpenPartition file;

  @BeforeEach
  void startServer() throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        new LookupServer(
            new LookupSettings(1, LookupTransport.IO_URING, false, new ByteSize(0), 0),
            new LookupEndpoint(address, new HelloReply("", ""), null, ReadAuthorizer.ALLOW_ALL),
            new RoutingLog(),
            (_, _) -> {});
    connection = new BlockingConnection(server.listen());
    connection.sendFrames(new Hello("")::writeFrame);
    receiveReply(connection);
    Path path = directory.resolve("partition");
    PartitionFiles.write(
        path,
        new PartitionSpec(BUILD_ID, 0, 0, 1),
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> Map.entry(createKey(index), createValue(index)))
            .toList());
    file = server.openPartition(path, BUILD_ID, 0, new Disk(0), false);
    server.setCatalog(
        List.of(
            new ServedVersion("t", 1, BUILD_ID, 0, 1, Map.of(0, file), Long.MAX_VALUE, 0, false)));
  }

  @AfterEach
  void stopServer() throws IOException {
    connection.close();
    server.close();
    file.close();
  }

  @Test
  void blocksLeaveOnlyOutOfLineValuesToTheDisk() throws IOException {
    try (var _ = loadFile(Kind.BLOCKS)) {
      assertThat(countDiskReads(0, 2 * KEY_COUNT)).isEqualTo(OUT_OF_LINE_COUNT);
      assertThat(server.getStatistics().getResidentHitCount())
          .isEqualTo(2 * KEY_COUNT - OUT_OF_LINE_COUNT);
    }
    assertThat(countDiskReads(KEY_COUNT, 2 * KEY_COUNT)).isEqualTo(KEY_COUNT);
  }

  @Test
  void filterAnswersNearlyAllAbsentKeysAndNoPresentOne() throws IOException {
    try (var _ = loadFile(Kind.KEY_FILTER)) {
      assertThat(countDiskReads(0, KEY_COUNT)).isGreaterThanOrEqualTo(KEY_COUNT);
      assertThat(countDiskReads(KEY_COUNT, 2 * KEY_COUNT)).isLessThan(KEY_COUNT / 100);
    }
  }

  @ParameterizedTest
  @EnumSource
  void damageDuringTheLoadCausesNoWrongAnswer(Kind kind) throws IOException {
    byte[] content = Files.readAllBytes(file.getPath());
    content[1000] ^= 1;
    Files.write(file.getPath(), content);
    try (var _ = loadFile(kind)) {
      content[1000] ^= 1;
      Files.write(file.getPath(), content);
      assertThat(countDiskReads(0, KEY_COUNT)).isGreaterThan(OUT_OF_LINE_COUNT);
    }
  }

  @ParameterizedTest
  @EnumSource
  void releaseDuringLookupsCausesNoWrongAnswer(Kind kind) throws IOException {
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Void> releases =
        CompletableFuture.runAsync(() -> {
          while (!isDone.get()) {
            loadFile(kind).close();
          }
        });
    try {
      assertThat(countDiskReads(0, 2 * KEY_COUNT)).isPositive();
    } finally {
      isDone.set(true);
      releases.join();
    }
  }

  private FileLoad loadFile(Kind kind) {
    FileLoad load = new FileLoad(file, kind, new RateLimiter(RateLimiter.UNLIMITED));
    load.loadData();
    return load;
  }

  /** Checks the answer for each key of the range. Those from {@link #KEY_COUNT} are absent. */
  private long countDiskReads(int startIndex, int endIndex) throws IOException {
    long startCount = server.getStatistics().getDiskReadCount();
    for (int index = startIndex; index < endIndex; index++) {
      byte[] key = createKey(index);
      connection.sendFrames(
          out -> ClientFrames.writeLookup(out, 1, 1, BUILD_ID.getQualifiedId("t"), key));
      ByteBuf reply = receiveReply(connection);
      assertThat(Frames.getType(reply, 0))
          .isEqualTo(index < KEY_COUNT ? FrameType.VALUE : FrameType.ABSENT);
      assertThat(ByteBufUtil.getBytes(Frames.slicePayload(reply, 0)))
          .isEqualTo(index < KEY_COUNT ? createValue(index) : new byte[0]);
    }
    return server.getStatistics().getDiskReadCount() - startCount;
  }

  private static byte[] createKey(int index) {
    return ("key-" + index).getBytes(UTF_8);
  }

  private static byte[] createValue(int index) {
    byte[] value = new byte[index % OUT_OF_LINE_INTERVAL == 0 ? 6000 : index % 100];
    new Random(index).nextBytes(value);
    return value;
  }
}
