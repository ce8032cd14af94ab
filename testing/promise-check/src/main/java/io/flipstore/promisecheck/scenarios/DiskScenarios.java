package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Disk;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.nio.file.Path;
import java.util.List;

/**
 * If one of several disks fails, only its partitions are lost. A purge waits for an unmounted disk,
 * and a partition that fits on no disk is refused.
 */
record DiskScenarios(Cluster cluster, Operator operator, Load load) {
  /** The gateway reaches only the server with the failed disk, so its answers show the repair. */
  @Scenario(confinesGateways = true, settings = "lookup.cache_size=0")
  void failOneOfSeveralDisks() {
    MultiDiskServer server = new MultiDiskServer(cluster, operator, load);
    server.configureDisks();
    operator.completeSwap(SECOND);
    Disk failedDisk = server.getDisks().getFirst();
    server.expectRepair(
        failedDisk,
        SECOND,
        () -> {
          cluster.pauseNodes(MultiDiskServer.ID);
          failedDisk.damageFiles(".partition");
          failedDisk.detachDirectory();
          cluster.resumeNodes(MultiDiskServer.ID);
        });
    operator.completeSwap(THIRD);
    load.expectServed(THIRD);

    server.restartServer(THIRD);
    failedDisk.attachDirectory();
    server.waitForUnavailableDisks(0);
    operator.rollBackTo(SECOND, "--wait");
    load.expectServed(SECOND);
  }

  @Scenario(confinesGateways = true)
  void purgeWithUnmountedDisk() {
    MultiDiskServer server = new MultiDiskServer(cluster, operator, load);
    server.configureDisks();
    operator.completeSwap(SECOND);
    Disk disk = server.getDisks().getFirst();
    load.allowErrors("gateway");
    cluster.stopNodes(MultiDiskServer.ID);
    disk.mountEmptyFileSystem(1L << 30);
    cluster.startNodes(MultiDiskServer.ID);
    load.expectRecovery(SECOND);
    operator.completeSwap(THIRD);

    operator.startCommand("purge", TABLE, "--yes", "--wait", "--timeout=5s").expectFailure();
    server.waitForProblem(disk.directory() + " is unavailable");
    expectTrue(disk.findFiles("").isEmpty(), "no file beneath the mount point");

    disk.attachDirectory();
    operator.runCommand("purge", TABLE, "--yes", "--wait");
    List<Path> files = cluster.findFiles(operator.getBuildId(SECOND) + "*/*.pa");
    expectTrue(files.isEmpty(), "no file of the purged build, found " + files);
  }

  @Scenario(confinesGateways = true)
  void replaceDisk() {
    MultiDiskServer server = new MultiDiskServer(cluster, operator, load);
    Disk disk = server.getDisks().getFirst();
    disk.mountEmptyFileSystem(1L << 30);
    server.configureDisks();
    operator.completeSwap(SECOND);
    load.allowErrors("gateway");
    disk.attachDirectory();
    operator.runLocalCommand(
        "forget-disk",
        disk.directory().toString(),
        "--data-dir=" + cluster.getDisk(MultiDiskServer.ID).directory());
    server.restartServer(SECOND);
    server.waitForProblem("no file system is mounted at " + disk.directory());

    disk.mountEmptyFileSystem(1L << 30);
    operator.runCommand("purge", TABLE, "--yes", "--wait");
    operator.completeSwap(THIRD);
    load.expectServed(THIRD);
    expectTrue(!disk.findFiles(".partition").isEmpty(), "partitions on the replacement");
  }

  @Scenario(confinesGateways = true)
  void publishPartitionThatFitsOnNoDisk() {
    Content content = SECOND.withRowCount(60_000);
    String buildId = operator.buildContent(content, "--partitions=1");
    long sizeBytes = cluster.findFiles(buildId + "*/*.partition").getFirst().toFile().length();
    MultiDiskServer server = new MultiDiskServer(cluster, operator, load);
    server.getDisks().forEach(disk -> disk.mountEmptyFileSystem(70L << 20));
    server.configureDisks();
    long excessBytes = server.getFreeBytes() / 3 - sizeBytes * 3 / 4;
    server.getDisks().forEach(disk -> disk.allocateSpace(excessBytes));
    waitUntil(
        "the server reports the remaining space", () -> server.getFreeBytes() <= sizeBytes * 9 / 4);

    Command publish = operator.tryPublish(content);
    publish.expectFailure();
    expectTrue(publish.getAllOutput().contains("must fit on one disk"), "the cause: " + publish);
    operator.completeSwap(THIRD.withRowCount(60_000));
    load.expectServed(THIRD);
  }

  /** Each disk has 2,000 MB, of which 5% are reserved. */
  @Scenario
  void reserveFreeSpace() {
    MultiDiskServer server = new MultiDiskServer(cluster, operator, load);
    server.getDisks().forEach(disk -> disk.mountEmptyFileSystem(2_000_000_000));
    server.configureDisks();
    long freeBytes = server.getFreeBytes();
    expectTrue(
        Math.round(freeBytes / 1e6) == 3 * 1_900,
        "5,700 MB for partitions, got " + freeBytes + " bytes");
  }
}
