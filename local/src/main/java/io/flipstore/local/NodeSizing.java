package io.flipstore.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Divides one machine's cores and memory among the nodes of a local cluster. */
record NodeSizing(int coreCount, long memoryBytes, int serverCount) {
  private static final long MIB = 1 << 20;

  static NodeSizing measureMachine(int serverCount) {
    return new NodeSizing(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        serverCount);
  }

  /** With this many servers, start-up cost and memory matter more than peak speed. */
  boolean isOversubscribed() {
    return serverCount > 2 * coreCount;
  }

  List<String> getJavaOptions(NodeRole role) {
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + getHeapBytes(role) / MIB + "m");
    options.add("-XX:MaxDirectMemorySize=1g");
    // Every thread pool, the JVM's included, is sized from the processor count.
    options.add("-XX:ActiveProcessorCount=" + getProcessorCount(role));
    if (isOversubscribed() && (role == NodeRole.SERVER || coreCount <= 2)) {
      options.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms16m"));
    }
    return options;
  }

  private long getHeapBytes(NodeRole role) {
    return role == NodeRole.SERVER
        ? Math.clamp(memoryBytes / 4 / serverCount, 48 * MIB, 1024 * MIB)
        : Math.clamp(memoryBytes / 32, 256 * MIB, 1024 * MIB);
  }

  private int getProcessorCount(NodeRole role) {
    return role == NodeRole.SERVER ? Math.max(1, coreCount / serverCount) : Math.min(coreCount, 4);
  }
}
