package io.flipstore.integration.server;

import static io.flipstore.integration.server.LoadedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.Commands;
import io.flipstore.load.BenchDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Swaps leak no descriptors, memory or disk. Set their count with {@code
 * -Dflipstore.test.swaps=200}.
 */
class RepeatedSwapTest {
  private static final String SERVER = "server-a-0";
  private static final int SWAP_COUNT = Integer.getInteger("flipstore.test.swaps", 10);
  private static final int SAMPLE_INTERVAL = Math.max(2, SWAP_COUNT / 10);

  /** The files of the live version and of the rollback target. */
  private static final int EXPECTED_FILE_COUNT =
      2 * LoadedCluster.COPY_COUNT * LoadedCluster.PARTITION_COUNT;

  /** Pooled connections open and close between samples. */
  private static final int DESCRIPTOR_TOLERANCE = 12;

  /** Loaded classes and the bounded history of routing deltas. */
  private static final long HEAP_TOLERANCE_BYTES = 4 << 20;

  /** The buffers of connections and of idle transfer threads. */
  private static final long NATIVE_TOLERANCE_BYTES = 3 << 20;

  private record Usage(
      int swapCount,
      long descriptorCount,
      long liveHeapBytes,
      long nativeBufferBytes,
      long residentBytes,
      long diskBytes) {}

  @Test
  @Timeout(3600)
  void resourceUseStaysFlat() throws Exception {
    try (LoadedCluster cluster = new LoadedCluster(1)) {
      BenchDriver driver = cluster.startTable();
      List<Usage> samples = new ArrayList<>();
      for (int swapCount = 1; swapCount <= SWAP_COUNT; swapCount++) {
        driver.pushGeneration(1 + swapCount);
        if (swapCount % SAMPLE_INTERVAL == 0) {
          waitUntil(() -> assertOnlyTwoBuildsRemain(cluster));
          samples.add(measureUsage(cluster, swapCount));
          System.out.println(samples.getLast());
        }
      }

      assertThat(samples.getLast().descriptorCount())
          .isLessThan(samples.getFirst().descriptorCount() + DESCRIPTOR_TOLERANCE);
      assertThat(samples.getLast().liveHeapBytes())
          .isLessThan(samples.getFirst().liveHeapBytes() + HEAP_TOLERANCE_BYTES);
      assertThat(samples.getLast().nativeBufferBytes())
          .isLessThan(samples.getFirst().nativeBufferBytes() + NATIVE_TOLERANCE_BYTES);
      System.out.println(cluster.finishTableWithoutErrors().answerCount() + " answers checked");
    }
  }

  private static void assertOnlyTwoBuildsRemain(LoadedCluster cluster) throws IOException {
    long fileCount = 0;
    for (String id : cluster.getServerIds()) {
      Path tables = cluster.nodes.getDataDirectory(id).resolve("tables");
      List<Path> partitionFiles = cluster.listPartitionFiles(id);
      try (Stream<Path> paths = Files.walk(tables)) {
        assertThat(paths.filter(Files::isRegularFile))
            .as("partition files and two manifests")
            .hasSize(partitionFiles.size() + 2);
      }
      assertThat(listOpenFiles(cluster, id))
          .filteredOn(path -> path.startsWith(tables))
          .containsExactlyInAnyOrderElementsOf(partitionFiles);
      fileCount += partitionFiles.size();
    }
    assertThat(fileCount).isEqualTo(EXPECTED_FILE_COUNT);
  }

  private static List<Path> listOpenFiles(LoadedCluster cluster, String id) throws IOException {
    List<Path> targets = new ArrayList<>();
    try (Stream<Path> descriptors =
        Files.list(Path.of("/proc/" + getProcessId(cluster, id) + "/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        targets.add(Files.readSymbolicLink(descriptor));
      }
    }
    return targets;
  }

  private static Usage measureUsage(LoadedCluster cluster, int swapCount) throws Exception {
    return new Usage(
        swapCount,
        (long) cluster.testCluster.fetchMetric(SERVER, "process_open_fds"),
        readJvmDiagnostic(cluster, "GC.class_histogram", "Total +[0-9]+ +([0-9]+)"),
        readJvmDiagnostic(cluster, "VM.native_memory scale=1", "Other .*committed=([0-9]+)"),
        (long) cluster.testCluster.fetchMetric(SERVER, "process_resident_memory_bytes"),
        cluster.readMetric(SERVER, "disk_used_bytes"));
  }

  private static long readJvmDiagnostic(LoadedCluster cluster, String command, String pattern)
      throws Exception {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    String output =
        Commands.runProgram(jcmd, getProcessId(cluster, SERVER), command).assertSuccess().stdout();
    return Long.parseLong(
        Pattern.compile(pattern).matcher(output).results().findFirst().orElseThrow().group(1));
  }

  private static long getProcessId(LoadedCluster cluster, String id) throws IOException {
    return cluster.nodes.findProcess(id).orElseThrow().pid();
  }
}
