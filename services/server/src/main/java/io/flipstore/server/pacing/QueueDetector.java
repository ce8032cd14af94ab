package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds a standing queue on this server's link from round trips to peers. Not thread-safe. */
final class QueueDetector {
  private static final int BASELINE_SAMPLE_COUNT = 9;
  private static final long MIN_QUEUE_NANOS = MILLISECONDS.toNanos(1);

  /** More than the probes of one of two peers, so that one slow peer is not taken for a queue. */
  private static final double MIN_DELAYED_FRACTION = 0.75;

  private final Map<String, ArrayDeque<Long>> idleNanosByPeer = new HashMap<>();
  private int probeCount;
  private int delayedCount;

  void retainPeers(List<String> peers) {
    idleNanosByPeer.keySet().retainAll(peers);
  }

  void addIdleRoundTrip(String peer, long nanos) {
    ArrayDeque<Long> samples = idleNanosByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>());
    samples.addLast(nanos);
    if (samples.size() > BASELINE_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  /** A probe is delayed if it takes twice the peer's idle median, and at least 1 ms more. */
  void addRoundTrip(String peer, long nanos) {
    ArrayDeque<Long> samples = idleNanosByPeer.get(peer);
    if (samples != null) {
      long medianNanos = samples.stream().sorted().toList().get((samples.size() - 1) / 2);
      probeCount++;
      delayedCount += nanos - medianNanos > Math.max(MIN_QUEUE_NANOS, medianNanos) ? 1 : 0;
    }
  }

  /** Returns whether the probes since the last call met a queue. */
  boolean finishInterval() {
    boolean hasQueue = probeCount > 1 && delayedCount >= MIN_DELAYED_FRACTION * probeCount;
    probeCount = 0;
    delayedCount = 0;
    return hasQueue;
  }
}
