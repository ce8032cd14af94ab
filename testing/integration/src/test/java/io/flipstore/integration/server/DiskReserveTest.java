package io.flipstore.integration.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.TestCluster;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The eviction of rollback files on a real file system. */
class DiskReserveTest {
  private static final int DISK_BYTES = 40 << 20;
  private static final int RESERVE_BYTES = DISK_BYTES / 20;

  @TempDir Path disk;

  @Test
  void evictsRollbackFilesWhenABuildWouldFitOnlyInsideTheReserve() throws Exception {
    assumeTrue(
        Commands.runProgram("mount", "-t", "tmpfs", "-o", "size=" + DISK_BYTES, "tmpfs", disk)
                .exitCode()
            == 0,
        "Mounting a tmpfs requires root");
    try (TestCluster cluster =
        TestCluster.start(
            "disk-reserve",
            options ->
                options
                    .serversPerZone(1)
                    .groupsPerZone(1)
                    .addOverrides(
                        "server.disks=[" + disk + "]",
                        "lookup.warm_up_lookups=0",
                        "swap.settle_time=300ms",
                        "swap.drain_time=100ms"))) {
      FileStore store = Files.getFileStore(disk);
      Path first = pushGeneration(cluster, 1);
      long initialBytes = store.getUsableSpace();
      Path second = pushGeneration(cluster, 2);
      long buildBytes = initialBytes - store.getUsableSpace();
      assertThat(countPartitionFiles(first)).isPositive();

      // The server itself would accept the download, which leaves half of the reserve free.
      long freeBytes = buildBytes + RESERVE_BYTES * 3 / 4;
      Files.write(
          disk.resolve("filler"), new byte[Math.toIntExact(store.getUsableSpace() - freeBytes)]);
      CoordinatorClient coordinator =
          CoordinatorClient.create(cluster.getLocalCluster().loadConfiguration());
      LoadedCluster.waitUntil(() ->
          assertThat(coordinator.getServerStatus("server-a-0").resources().diskFreeBytes())
              .isLessThan(buildBytes + RESERVE_BYTES));
      // Unlike a swap, staging does not end the retention of the first build.
      String third = buildGeneration(cluster, 3);
      cluster.runInProcess("stage t --wait", third).assertSuccess();

      LoadedCluster.waitUntil(() -> {
        assertThat(countPartitionFiles(first)).isZero();
        assertThat(store.getUsableSpace()).isGreaterThanOrEqualTo(RESERVE_BYTES);
      });
      assertThat(countPartitionFiles(second)).isPositive();
      assertThat(countPartitionFiles(disk.resolve("tables/t/" + third))).isPositive();
      try (FlipstoreClient client = cluster.prepareClient("a").build()) {
        assertThat(client.get("t", "k").valueAsString()).isEqualTo(createValue(2));
      }
    } finally {
      Commands.runProgram("umount", "--lazy", disk).assertSuccess();
    }
  }

  /** Returns the build's directory on the server. */
  private Path pushGeneration(TestCluster cluster, int generation) throws IOException {
    String buildId = buildGeneration(cluster, generation);
    cluster.runInProcess("publish t --wait", buildId).assertSuccess();
    return disk.resolve("tables/t/" + buildId);
  }

  private static String buildGeneration(TestCluster cluster, int generation) throws IOException {
    return cluster
        .runInProcess("build t --json", cluster.writeCsv(Map.of("k", createValue(generation))))
        .assertSuccess()
        .parseJson()
        .required("build_id")
        .asText();
  }

  private static String createValue(int generation) {
    byte[] bytes = new byte[3 << 20];
    new Random(generation).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static long countPartitionFiles(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return 0;
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".partition")).count();
    }
  }
}
