package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Disk;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The only server of the gateway's zone, with three disks. */
record MultiDiskServer(Cluster cluster, Operator operator, Load load) {
  static final String ID = "server-c-0";

  List<Disk> getDisks() {
    return IntStream.range(0, 3)
        .mapToObj(index -> new Disk(Path.of(cluster.getDisk(ID).directory() + "-disk-" + index)))
        .toList();
  }

  /** Restarts the server with its disks, which get the partitions of later versions. */
  void configureDisks() {
    cluster
        .getNode(ID)
        .addSetting("server.disks=" + getDisks().stream().map(Disk::directory).toList());
    restartServer(FIRST);
  }

  void restartServer(Content expected) {
    load.allowErrors("gateway");
    cluster.restartNodes(ID);
    load.expectRecovery(expected);
  }

  /** Runs {@code fault}, and expects the server to download exactly the files of {@code disk}. */
  void expectRepair(Disk disk, Content expected, Runnable fault) {
    Runnable repairCheck = createRepairCheck(disk, expected);
    fault.run();
    repairCheck.run();
  }

  /** Measures {@code disk} before a fault. The returned check does not access the disk. */
  Runnable createRepairCheck(Disk disk, Content expected) {
    long lostBytes =
        disk.findFiles(".partition").stream().mapToLong(file -> file.toFile().length()).sum();
    long initialBytes = cluster.sumServerMetric("downloaded_bytes_total", ID);
    load.allowErrors("gateway");
    return () -> {
      waitForUnavailableDisks(1);
      waitForProblem(disk.directory() + " is unavailable");
      load.expectRecovery(expected);
      long repairBytes = cluster.sumServerMetric("downloaded_bytes_total", ID) - initialBytes;
      expectTrue(
          repairBytes == lostBytes,
          "a download of the " + lostBytes + " lost bytes, got " + repairBytes);
    };
  }

  long getFreeBytes() {
    return operator.getServerStatus(ID).requiredAt("/resources/disk_free_bytes").asLong();
  }

  void waitForUnavailableDisks(int expectedCount) {
    waitUntil(
        ID + " reports " + expectedCount + " unavailable disks",
        () -> cluster.sumServerMetric("disks_unavailable", ID) == expectedCount);
  }

  void waitForProblem(String text) {
    waitUntil(
        "status reports '" + text + "'",
        () -> operator.getServerStatus(ID).path("problems").toString().contains(text));
  }
}
