package io.flipstore.localcluster;

import com.sun.management.OperatingSystemMXBean;
import io.flipstore.runtime.ByteSize;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Divides one machine's cores and memory among the nodes of a local cluster. */
record NodeSizing(int coreCount, long memoryBytes, int serverCount) {
  private static final long MIB = 1 << 20;

  private static final int LARGE_SERVER_COUNT = 100;
  private static final long MIN_BYTES_PER_SERVER = 80 * MIB;

  static NodeSizing measureMachine(Topology topology) {
    return new NodeSizing(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        topology.getNodes(NodeRole.SERVER).size());
  }

  void checkMemory() {
    if (serverCount > memoryBytes / MIN_BYTES_PER_SERVER) {
      throw new IllegalArgumentException(
          "%d servers need at least %s of memory, but this machine has %s"
              .formatted(
                  serverCount,
                  ByteSize.format(serverCount * MIN_BYTES_PER_SERVER),
                  ByteSize.format(memoryBytes)));
    }
  }

  boolean isLarge() {
    return serverCount >= LARGE_SERVER_COUNT;
  }

  List<String> getSettingOverrides() {
    if (isLarge()) {
      return List.of(
          "lookup.cache_size=2MiB", "lookup.warm_up_lookups=0", "server.download_threads=1");
    }
    return isOversubscribed() ? List.of("lookup.warm_up_lookups=1000") : List.of();
  }

  /** With this many servers, start-up cost and memory matter more than peak speed. */
  boolean isOversubscribed() {
    return isLarge() || serverCount > 2 * coreCount;
  }

  List<String> getJavaOptions(NodeRole role) {
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + getHeapBytes(role) / MIB + "m");
    options.add("-XX:MaxDirectMemorySize=1g");
    // Every thread pool, the JVM's included, is sized from the processor count.
    options.add("-XX:ActiveProcessorCount=" + getProcessorCount(role));
    if (isOversubscribed() && (role == NodeRole.SERVER || coreCount <= 2)) {
      options.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms16m"));
      // Only Linux has this option, and huge pages would add megabytes to each process.
      options.addAll(List.of("-XX:+IgnoreUnrecognizedVMOptions", "-XX:-UseTransparentHugePages"));
    }
    if (isLarge()) {
      // Relocation to a random address gives each process a private copy of the class archive.
      options.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
      // By default these timers wake an idle JVM six times a second, each time with cold caches.
      options.addAll(
          List.of(
              "-XX:AsyncDeflationInterval=60000",
              "-XX:ServiceThreadCleanupInterval=60000",
              "-Dsun.net.httpserver.timerMillis=30000"));
    }
    return options;
  }

  private long getHeapBytes(NodeRole role) {
    return role == NodeRole.SERVER
        ? Math.clamp(memoryBytes / 4 / serverCount, 64 * MIB, 1024 * MIB)
        : Math.clamp(memoryBytes / 32, 256 * MIB, 1024 * MIB);
  }

  private int getProcessorCount(NodeRole role) {
    return role == NodeRole.SERVER ? Math.max(1, coreCount / serverCount) : Math.min(coreCount, 4);
  }
}
