package io.flipstore.server.lookup;

import static io.flipstore.server.lookup.ClientFrames.receiveReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.runtime.ByteSize;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.ReadAuthorizer;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(names = {"IO_URING", "EPOLL"})
class CacheWarmerTest {
  private static final int HOT_KEY_COUNT = 200;

  @Parameter LookupTransport transport;

  @TempDir Path directory;

  private final List<OpenPartition> files = new ArrayList<>();
  private LookupServer server;
  private BlockingConnection connection;

  @BeforeEach
  void startServer() throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        new LookupServer(
            new LookupSettings(1, transport, true, new ByteSize(1 << 20), 0),
            new LookupEndpoint(address, new HelloReply("", ""), null, ReadAuthorizer.ALLOW_ALL),
            new RoutingLog(),
            (file, failure) -> {});
    connection = new BlockingConnection(server.listen());
    connection.sendFrames(new Hello("")::writeFrame);
    receiveReply(connection);
  }

  @AfterEach
  void stopServer() throws IOException {
    connection.close();
    server.close();
    for (OpenPartition file : files) {
      file.close();
    }
  }

  @Test
  void hotKeysNeedNoDiskReadAfterAFlipOrARollback() throws IOException {
    ServedVersion first = createVersion(1, 1);
    ServedVersion second = createVersion(2, 2);

    assertWarmAfterFlip(first, second);
    assertWarmAfterFlip(second, createVersion(3, 1));
  }

  @Test
  void flipOfAnIdleTableDoesNotWait() throws IOException {
    ServedVersion second = createVersion(2, 2);
    server.setCatalog(List.of(createVersion(1, 1), second));

    assertThat(isWarming(second)).isFalse();
  }

  @Test
  void hitsThatAnyDiskAbsorbsAreNotRepeated() throws IOException {
    ServedVersion live = createVersion(1, 1);
    ServedVersion next = createVersion(2, 2);
    KeyHasher hasher = new KeyHasher(next.hashSeed());
    server.setCatalog(List.of(live, next));

    // Three rounds make 400 hits, so their mean rate stays below the allowance at any speed.
    for (int round = 0; round < 3; round++) {
      lookUpHotKeys(live, () -> LockSupport.parkNanos(500_000));
    }

    assertThat(IntStream.range(0, HOT_KEY_COUNT))
        .noneMatch(index -> isCachedIfHeld(next, hasher, createKey(index)));
    assertThat(isWarming(next)).isFalse();
  }

  @Test
  void eachFileIsWarmedFromItsArrival() throws IOException {
    ServedVersion live = createVersion(1, 1);
    startBusyVersion(live);
    OpenPartition first = createFile(2, 0, 2);
    ServedVersion partial = createVersion(2, 2, 2, Map.of(0, first));
    ServedVersion complete = createVersion(2, 2, 2, Map.of(0, first, 1, createFile(2, 1, 2)));
    server.setCatalog(List.of(live, partial));
    lookUpUntilWarm(live, partial);

    // No further hit is sampled, so only the second file's keys can need a read.
    server.setCatalog(List.of(complete));
    long readCount = server.getStatistics().getDiskReadCount();
    lookUpHotKeys(complete);

    KeyHasher hasher = new KeyHasher(2);
    assertThat(server.getStatistics().getDiskReadCount() - readCount)
        .isEqualTo(
            IntStream.range(0, HOT_KEY_COUNT)
                .filter(index -> KeyHasher.getPartition(hasher.hashKey(createKey(index)), 2) == 1)
                .count())
        .isLessThan(HOT_KEY_COUNT);
  }

  @Test
  void flipWaitsAgainWhenAFurtherFileArrives() throws IOException {
    ServedVersion live = createVersion(1, 1);
    ServedVersion empty = createVersion(2, 2, 1, Map.of());
    ServedVersion complete = createVersion(2, 2);
    startBusyVersion(live);

    server.setCatalog(List.of(live, empty));
    await().atMost(Duration.ofMinutes(1)).until(() -> !isWarming(empty));
    server.setCatalog(List.of(live, complete));

    assertThat(isWarming(complete)).isTrue();
  }

  @Test
  void flipWaitsUntilAHitHasBeenSampled() throws IOException {
    ServedVersion live = createVersion(1, 1);
    ServedVersion next = createVersion(2, 2);
    startBusyVersion(live);
    recordBurstOfHits(live);

    server.setCatalog(List.of(live, next));

    assertKeepsWarming(next);
  }

  @Test
  void flipWaitsWhileWarmingReadsOnlyAPartOfTheMisses() throws IOException {
    ServedVersion live = createVersion(1, 1);
    ServedVersion next = createVersion(2, 2);
    KeyHasher hasher = new KeyHasher(next.hashSeed());
    startBusyVersion(live);
    server.setCatalog(List.of(live, next));

    // Each sampled miss stands for far more misses than warming can read.
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          lookUpHotKeys(live, () -> recordBurstOfHits(live));
          return IntStream.range(0, HOT_KEY_COUNT)
              .allMatch(index -> isCachedIfHeld(next, hasher, createKey(index)));
        });

    assertKeepsWarming(next);
  }

  /** Their mean rate takes 40 s to decay to the allowance. */
  private void recordBurstOfHits(ServedVersion live) {
    server.getTraffic("table", live.version(), live.buildId()).cacheHits.recordEvents(1L << 42);
  }

  private void assertKeepsWarming(ServedVersion version) {
    await()
        .during(Duration.ofMillis(500))
        .atMost(Duration.ofSeconds(30))
        .until(() -> isWarming(version));
  }

  private void startBusyVersion(ServedVersion live) throws IOException {
    server.setCatalog(List.of(live));
    lookUpHotKeys(live);
    server.getTraffic("table", live.version(), live.buildId()).cacheHits.recordEvents(10_000_000);
  }

  private void lookUpUntilWarm(ServedVersion live, ServedVersion next) {
    KeyHasher hasher = new KeyHasher(next.hashSeed());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          lookUpHotKeys(live);
          return !isWarming(next)
              && IntStream.range(0, HOT_KEY_COUNT)
                  .allMatch(index -> isCachedIfHeld(next, hasher, createKey(index)));
        });
  }

  private boolean isCachedIfHeld(ServedVersion version, KeyHasher hasher, byte[] key) {
    long hash = hasher.hashKey(key);
    OpenPartition file =
        version.partitions().get(KeyHasher.getPartition(hash, version.partitionCount()));
    return file == null
        || server.createProber().findCachedValue(file, hash, key) != RecordCache.NOT_CACHED;
  }

  private void assertWarmAfterFlip(ServedVersion live, ServedVersion next) throws IOException {
    startBusyVersion(live);

    server.setCatalog(List.of(live, next));

    assertThat(isWarming(next)).isTrue();
    lookUpUntilWarm(live, next);
    long readCount = server.getStatistics().getDiskReadCount();
    lookUpHotKeys(next);
    lookUpHotKeys(live);
    assertThat(server.getStatistics().getDiskReadCount()).isEqualTo(readCount);
  }

  private boolean isWarming(ServedVersion version) {
    return server.isWarmingCache("table", version.version(), version.buildId());
  }

  private void lookUpHotKeys(ServedVersion version) throws IOException {
    lookUpHotKeys(version, () -> {});
  }

  private void lookUpHotKeys(ServedVersion version, Runnable beforeLookup) throws IOException {
    long build = version.buildId().value();
    for (int index = 0; index < HOT_KEY_COUNT; index++) {
      byte[] key = createKey(index);
      beforeLookup.run();
      connection.sendFrames(out ->
          ClientFrames.writeLookup(
              out, 1, version.version(), version.buildId().getQualifiedId("table"), key));
      ByteBuf reply = receiveReply(connection);
      boolean isPresent = isPresent(build, index);
      assertThat(Frames.getType(reply, 0))
          .isEqualTo(isPresent ? FrameType.VALUE : FrameType.ABSENT);
      assertThat(Frames.slicePayload(reply, 0).toString(UTF_8))
          .isEqualTo(isPresent ? build + "-" + index : "");
    }
  }

  private ServedVersion createVersion(long version, long build) throws IOException {
    return createVersion(version, build, 1, Map.of(0, createFile(build, 0, 1)));
  }

  private static ServedVersion createVersion(
      long version, long build, int partitionCount, Map<Integer, OpenPartition> partitions) {
    return new ServedVersion(
        "table",
        version,
        new BuildId(build),
        build,
        partitionCount,
        partitions,
        Long.MAX_VALUE,
        0,
        false);
  }

  /** Builds differ in their hash seed, their values and the keys that they lack. */
  private OpenPartition createFile(long build, int partition, int partitionCount)
      throws IOException {
    Path path = directory.resolve("file-" + files.size());
    BuildId buildId = new BuildId(build);
    KeyHasher hasher = new KeyHasher(build);
    PartitionFiles.write(
        path,
        new PartitionSpec(buildId, build, partition, partitionCount),
        IntStream.range(0, 1000)
            .filter(index ->
                KeyHasher.getPartition(hasher.hashKey(createKey(index)), partitionCount)
                    == partition)
            .filter(index -> isPresent(build, index))
            .mapToObj(index -> Map.entry(createKey(index), (build + "-" + index).getBytes(UTF_8)))
            .toList());
    files.add(server.openPartition(path, buildId, partition, new Disk(0), true));
    return files.getLast();
  }

  private static boolean isPresent(long build, int index) {
    return index % 5 != build;
  }

  private static byte[] createKey(int index) {
    return ("key-" + index).getBytes(UTF_8);
  }
}
