package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;
import static io.flipstore.promisecheck.scenarios.PatchedSwaps.getSimilarContent;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Disk;
import io.flipstore.promisecheck.cluster.LoopDisk;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;
import java.nio.file.Path;
import java.util.List;

/** Faults of a real file system. They need a {@link LoopDisk}, and so run only when named. */
record FileSystemScenarios(Cluster cluster, Operator operator, Load load) {
  /** The swap starts before the freeze is detected, and bases of its patches are on that disk. */
  @Scenario(
      confinesGateways = true,
      settings = {"lookup.cache_size=0", "server.transfer_rate=1MB"})
  void freezeFileSystem() {
    MultiDiskServer server = new MultiDiskServer(cluster, operator, load);
    Disk disk = server.getDisks().getFirst();
    LoopDisk fileSystem = LoopDisk.mountImage(disk.directory());
    server.configureDisks();
    operator.completeSwap(getSimilarContent(2).withRowCount(60_000));
    long version = operator.startSwap(getSimilarContent(3).withRowCount(60_000));
    waitUntil("a download writes to the disk", () -> !disk.findFiles(".partial").isEmpty());
    fileSystem.freezeDuring(() -> {
      server.waitForProblem(disk.directory() + " is read-only");
      operator.watchVersion(version).expectSuccess();
      operator.completeSwap(getSimilarContent(4).withRowCount(60_000));
      load.expectServed(getSimilarContent(4));
      operator.startCommand("purge", TABLE, "--yes", "--wait", "--timeout=5s").expectFailure();
    });
    operator.runCommand("purge", TABLE, "--yes", "--wait");
    List<Path> files = disk.findFiles(".partition");
    expectTrue(files.isEmpty(), "no file of the purged builds, found " + files);
    operator.completeSwap(getSimilarContent(5).withRowCount(60_000));
    expectTrue(!disk.findFiles(".partition").isEmpty(), "partitions on the recovered disk");
  }

  /** The server has no other disk, so the other server of its group must take its share. */
  @Scenario(serversPerGroup = 2)
  void freezeDataDirectory() {
    cluster.stopNodes("server-c-0");
    // The server keeps its disk id, because a purge would wait for a previous disk.
    Path directory = cluster.getDisk("server-c-0").directory();
    Command.runProgram("mv", directory.toString(), directory + ".old");
    LoopDisk fileSystem = LoopDisk.mountImage(directory);
    Command.runProgram("cp", "-a", directory + ".old/.", directory.toString());
    cluster.startNodes("server-c-0");
    load.expectServed(FIRST);
    fileSystem.freezeDuring(() -> {
      operator.completeSwap(SECOND);
      waitUntil(
          "status reports the disk",
          () ->
              operator
                  .getServerStatus("server-c-0")
                  .path("problems")
                  .toString()
                  .contains("is read-only"));
      operator.completeSwap(THIRD);
      load.expectServed(THIRD);
    });
    // The original of the copied directory still has files of the first build.
    waitUntil(
        "the purge waits only for server-c-0",
        () -> {
          Command purge = operator.startCommand("purge", TABLE, "--yes", "--wait", "--timeout=5s");
          purge.expectFailure();
          return purge.getAllOutput().contains("Files may remain on server-c-0;");
        });
    List<Path> markers = cluster.getDisk("server-c-0").findFiles("/unerased/*.json");
    expectTrue(markers.size() == 1, "one marker, found " + markers);
    waitUntil(
        "status names the marker of the copy",
        () -> {
          String problems = operator.getServerStatus("server-c-0").path("problems").toString();
          return problems.contains(directory + " was copied")
              && problems.contains("delete " + markers.getFirst());
        });
    Command.runProgram("rm", "-r", directory + ".old", markers.getFirst().toString());
    operator.runCommand("purge", TABLE, "--yes", "--wait");
  }

  @Scenario(confinesGateways = true, settings = "lookup.cache_size=0")
  void shutDownFileSystem() {
    MultiDiskServer server = new MultiDiskServer(cluster, operator, load);
    Disk disk = server.getDisks().getFirst();
    LoopDisk fileSystem = LoopDisk.mountImage(disk.directory());
    server.configureDisks();
    operator.completeSwap(SECOND);
    server.expectRepair(disk, SECOND, fileSystem::shutDownFileSystem);
    operator.completeSwap(THIRD);
    load.expectServed(THIRD);
  }

  /** A loop device runs requests in order, so its reads hang behind a write to its frozen image. */
  @Scenario(confinesGateways = true, settings = "lookup.cache_size=0")
  void hangBlockDevice() {
    MultiDiskServer server = new MultiDiskServer(cluster, operator, load);
    Disk disk = server.getDisks().getFirst();
    LoopDisk backing = LoopDisk.mountImage(cluster.getDirectory().resolve("backing"));
    LoopDisk.mountImage(disk.directory(), backing.directory().resolve("image"));
    server.configureDisks();
    operator.completeSwap(SECOND);
    Runnable repairCheck = server.createRepairCheck(disk, SECOND);
    backing.freezeDuring(() -> {
      repairCheck.run();
      operator.completeSwap(THIRD);
      load.expectServed(THIRD);
    });
    operator.runCommand("purge", TABLE, "--yes", "--wait");
    expectTrue(disk.findFiles(".partition").isEmpty(), "no file of the purged build");
  }
}
