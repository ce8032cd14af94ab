package io.flipstore.server.lookup.memory;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.DescriptorCache;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.disk.ResidentData;
import io.flipstore.server.lookup.disk.ResidentData.Kind;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class MemoryManagerTest {
  private static final int PARTITION_COUNT = 8;
  private static final int CACHE_BYTES = 1 << 20;
  private static final long GIB = 1L << 30;

  /** Their mean rate exceeds every threshold, however slowly the test runs. */
  private static final long MANY_READS = 1_000_000_000;

  @TempDir Path directory;

  private final List<OpenPartition> files = new ArrayList<>();
  private final List<Runnable> queuedLoads = new ArrayList<>();
  private final RecordCache cache = new RecordCache(CACHE_BYTES, /* canGrow= */ true);
  private Catalog catalog = new Catalog(List.of(), null);
  private long budgetBytes = GIB;
  private long nowNanos = System.nanoTime();
  private final MemoryManager manager =
      new MemoryManager(cache, () -> catalog, _ -> budgetBytes, queuedLoads::add);

  @AfterEach
  void closeFiles() {
    manager.close();
    cache.close();
    files.forEach(OpenPartition::close);
  }

  @Test
  void fewReadsTakeNoMemory() throws IOException {
    ServedVersion version = createVersion("t", 1);
    serveVersions(version);
    recordMisses(version, 100, 0);
    runRounds();
    assertThat(manager.getResidentBytes()).isZero();
  }

  @Test
  void tableWithMoreReadsPerByteGoesFirst() throws IOException {
    ServedVersion busy = createVersion("busy", 1);
    ServedVersion other = createVersion("other", 1);
    serveVersions(other, busy);
    recordMisses(busy, 1000 * MANY_READS, 0);
    recordMisses(other, MANY_READS, 0);
    budgetBytes = sumBlockBytes(busy) * 3 / 2;

    runRounds();

    assertThat(countFiles(busy, Kind.BLOCKS)).isEqualTo(PARTITION_COUNT);
    assertThat(countFiles(other, Kind.BLOCKS)).isBetween(1L, PARTITION_COUNT / 2L);
    assertThat(manager.getResidentBytes()).isLessThanOrEqualTo(budgetBytes);
  }

  @Test
  void filtersReplaceBlocksThatDoNotFitAndTheReverse() throws IOException {
    ServedVersion version = createVersion("t", 1);
    serveVersions(version);
    recordMisses(version, MANY_READS, MANY_READS * 9 / 10);
    runRounds();
    assertThat(countFiles(version, Kind.BLOCKS)).isEqualTo(PARTITION_COUNT);

    budgetBytes = sumBlockBytes(version) / 8;
    runRounds();
    assertThat(countFiles(version, Kind.KEY_FILTER)).isEqualTo(PARTITION_COUNT);
    assertThat(manager.getResidentBytes()).isLessThanOrEqualTo(budgetBytes);

    budgetBytes = GIB;
    runRounds();
    assertThat(countFiles(version, Kind.BLOCKS)).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void newVersionGetsHalfOfAFullBudgetBeforeItsFlip() throws IOException {
    ServedVersion live = createVersion("t", 1);
    ServedVersion next = createVersion("t", 2);
    budgetBytes = sumBlockBytes(live) * 5 / 4;
    serveVersions(live);
    recordMisses(live, MANY_READS, 0);
    runRounds();
    assertThat(countFiles(live, Kind.BLOCKS)).isEqualTo(PARTITION_COUNT);

    serveVersions(live, next);
    assertThat(manager.isLoading(getEntry(next))).isTrue();
    manager.runRound(nowNanos);
    assertThat(manager.isLoading(getEntry(next))).isTrue();
    runRounds();
    assertThat(manager.isLoading(getEntry(next))).isFalse();
    assertThat(countFiles(next, Kind.BLOCKS)).isBetween(4L, 5L);
    assertThat(manager.getResidentBytes()).isLessThanOrEqualTo(budgetBytes);

    serveVersions(next);
    runRounds();
    assertThat(countFiles(live, Kind.BLOCKS)).isZero();
    assertThat(countFiles(next, Kind.BLOCKS)).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void droppedTableLeavesTheMemoryEvenIfItsLoadsEndLater() throws IOException {
    ServedVersion version = createVersion("t", 1);
    serveVersions(version);
    recordMisses(version, MANY_READS, 0);
    manager.runRound(nowNanos);
    queuedLoads.removeFirst().run();
    assertThat(countFiles(version, Kind.BLOCKS)).isOne();

    serveVersions();
    runRounds();

    assertThat(countFiles(version, Kind.BLOCKS)).isZero();
    assertThat(manager.getResidentBytes()).isZero();
  }

  @Test
  void dataOfAFileThatLeavesTheCatalogIsClosed() throws IOException {
    ServedVersion purged = createVersion("t", 1);
    serveVersions(purged);
    recordMisses(purged, MANY_READS, 0);
    runRounds();
    List<ResidentData> copies =
        purged.partitions().values().stream().map(OpenPartition::findResidentData).toList();
    MemorySegment destination = MemorySegment.ofArray(new byte[8]);
    assertThat(copies).hasSize(PARTITION_COUNT).allMatch(data -> data.copyBlocks(0, destination));

    serveVersions(createVersion("t", 2));
    manager.runRound(nowNanos);

    assertThat(copies).noneMatch(data -> data.copyBlocks(0, destination));
  }

  @Test
  void recordCacheGrowsForRepeatedReadsAndShrinksWithTheBudget() throws IOException {
    ServedVersion version = createVersion("t", 1);
    serveVersions(version);
    recordMisses(version, MANY_READS, 0);
    KeyHasher hasher = new KeyHasher(0);
    IntStream.range(0, 20_000)
        .forEach(index -> cache.recordDiskRead(1, hasher.hashKey(createKey(index)), 4, 40));
    nowNanos += SECONDS.toNanos(20);
    runRounds();
    assertThat(cache.getSizeBytes()).as("after reads of distinct keys").isEqualTo(CACHE_BYTES);

    IntStream.range(0, 20_000)
        .forEach(index -> cache.recordDiskRead(1, hasher.hashKey(createKey(index)), 4, 40));
    nowNanos += SECONDS.toNanos(20);
    runRounds();
    assertThat(cache.getSizeBytes()).isEqualTo(2 * CACHE_BYTES);

    budgetBytes = 0;
    runRounds();
    assertThat(cache.getSizeBytes()).isEqualTo(CACHE_BYTES);
    assertThat(manager.getResidentBytes()).isZero();
  }

  @Test
  void budgetLeavesAQuarterOfTheMachineAndOfTheContainer() {
    assertThat(new SpareMemory(128 * GIB, 120 * GIB, 128 * GIB, 0, GIB).computeBudgetBytes(0))
        .as("an idle machine")
        .isEqualTo(64 * GIB);
    assertThat(new SpareMemory(128 * GIB, 30 * GIB, 128 * GIB, 0, GIB).computeBudgetBytes(5 * GIB))
        .as("a machine that others have filled")
        .isEqualTo(2 * GIB);
    assertThat(new SpareMemory(128 * GIB, 120 * GIB, 8 * GIB, 6 * GIB, GIB).computeBudgetBytes(0))
        .as("a container")
        .isEqualTo(3 * GIB);
    assertThat(new SpareMemory(128 * GIB, GIB, 8 * GIB, 6 * GIB, GIB).computeBudgetBytes(GIB))
        .as("a container on a full machine")
        .isZero();
    assertThat(SpareMemory.measureMemory().machineAvailableBytes()).isPositive();
  }

  @Test
  void budgetKeepsTheProcessWithinItsMemoryRequest() {
    assertThat(SpareMemory.computeRequestBudgetBytes(Long.toString(8 * GIB), 4 * GIB))
        .isEqualTo(2 * GIB);
    assertThat(SpareMemory.computeRequestBudgetBytes(Long.toString(8 * GIB), 16 * GIB)).isZero();
    assertThat(SpareMemory.computeRequestBudgetBytes("0", GIB))
        .as("a pod without a request")
        .isZero();
    assertThat(SpareMemory.computeRequestBudgetBytes(null, GIB)).isEqualTo(Long.MAX_VALUE);
    assertThatThrownBy(() -> SpareMemory.computeRequestBudgetBytes("lots", GIB))
        .hasMessageContaining("FLIPSTORE_MEMORY_REQUEST");
  }

  private void runRounds() {
    for (int round = 0; round < 3; round++) {
      manager.runRound(nowNanos);
      queuedLoads.forEach(Runnable::run);
      queuedLoads.clear();
    }
  }

  private void serveVersions(ServedVersion... versions) {
    catalog = new Catalog(List.of(versions), catalog);
  }

  private CatalogEntry getEntry(ServedVersion version) {
    return catalog.findEntry(version.version(), version.buildId().getQualifiedId(version.table()));
  }

  private void recordMisses(ServedVersion version, long missCount, long absentCount) {
    getEntry(version).traffic.cacheMisses.recordEvents(missCount);
    getEntry(version).traffic.absentMisses.recordEvents(absentCount);
  }

  private static long countFiles(ServedVersion version, Kind kind) {
    return version.partitions().values().stream()
        .map(OpenPartition::findResidentData)
        .filter((ResidentData data) -> data != null && data.getKind() == kind)
        .count();
  }

  private static long sumBlockBytes(ServedVersion version) {
    return version.partitions().values().stream()
        .mapToLong(file -> file.getIndex().getBlockBytes())
        .sum();
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(4).putInt(index).array();
  }

  private ServedVersion createVersion(String table, int number) throws IOException {
    BuildId buildId = new BuildId(number);
    KeyHasher hasher = new KeyHasher(number);
    Random random = new Random(number);
    Map<Integer, OpenPartition> partitions = new HashMap<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
      for (int index = 0; records.size() < 400; index++) {
        if (KeyHasher.getPartition(hasher.hashKey(createKey(index)), PARTITION_COUNT)
            == partition) {
          byte[] value = new byte[200];
          random.nextBytes(value);
          records.add(Map.entry(createKey(index), value));
        }
      }
      Path path = directory.resolve(table + "-" + number + "-" + partition);
      PartitionFiles.write(
          path, new PartitionSpec(buildId, number, partition, PARTITION_COUNT), records);
      OpenPartition.Access access =
          new OpenPartition.Access(new Disk(0), false, false, DescriptorCache.PROCESS_CACHE);
      files.add(OpenPartition.open(path, buildId, partition, access));
      partitions.put(partition, files.getLast());
    }
    return new ServedVersion(
        table, number, buildId, number, PARTITION_COUNT, partitions, Long.MAX_VALUE, 0, false);
  }
}
