package io.flipstore.server.lookup.request;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A prototype in which a server judges itself, and leaves rotation through its heartbeat. */
public final class Degradation {
  private static final boolean IS_ENABLED = Boolean.getBoolean("flipstore.reported.degradation");
  private static final long DURATION_NANOS = 5_000_000_000L;
  private static volatile long endNanos = System.nanoTime();
  private static long lastSegmentCount;
  private static long lastRetransmissionCount;

  private Degradation() {}

  static void recordLoadShare(double share) {
    if (share > 0.5) {
      endNanos = System.nanoTime() + DURATION_NANOS;
    }
  }

  /**
   * Returns whether a disk was congested, or 2% of the TCP segments were resent, in the last 5
   * seconds.
   */
  public static synchronized boolean isDegraded() {
    if (!IS_ENABLED) {
      return false;
    }
    try {
      List<List<String>> rows =
          Files.readAllLines(Path.of("/proc/net/snmp")).stream()
              .filter(line -> line.startsWith("Tcp:"))
              .map(line -> List.of(line.split(" ", -1)))
              .toList();
      long segmentCount = Long.parseLong(rows.get(1).get(rows.get(0).indexOf("OutSegs")));
      long retransmissionCount =
          Long.parseLong(rows.get(1).get(rows.get(0).indexOf("RetransSegs")));
      if (50 * (retransmissionCount - lastRetransmissionCount) > segmentCount - lastSegmentCount) {
        recordLoadShare(1);
      }
      lastSegmentCount = segmentCount;
      lastRetransmissionCount = retransmissionCount;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return System.nanoTime() - endNanos < 0;
  }
}
