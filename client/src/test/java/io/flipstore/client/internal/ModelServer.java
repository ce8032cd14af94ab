package io.flipstore.client.internal;

import org.jspecify.annotations.Nullable;

/** A server of a {@link QueueingModel}: one FIFO queue with a constant service time. */
final class ModelServer {
  final String zone;
  final int group;
  double lookupsPerSecond;

  /** Whether the server and its clients receive nothing from each other. */
  boolean isSilent;

  /** The share of the lookups that are never answered, as with a hung disk and a working cache. */
  double hungShare;

  /** The queueing delay above which the server replies OVERLOADED. */
  long maxQueueNanos = Long.MAX_VALUE;

  /** The server is stopped for this long at the start of every {@link #cycleNanos}. */
  long stoppedNanos;

  long cycleNanos = 1;

  /** If set, replaces the FIFO order. */
  @Nullable RoundRobinQueue roundRobinQueue;

  long requestCount;
  private long busyUntilNanos;

  ModelServer(String zone, int group, double lookupsPerSecond) {
    this.zone = zone;
    this.group = group;
    this.lookupsPerSecond = lookupsPerSecond;
  }

  boolean isQueueFull(long nowNanos) {
    return busyUntilNanos - nowNanos > maxQueueNanos;
  }

  /** Queues one lookup and returns the time until its answer. */
  long enqueueLookup(long nowNanos) {
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + (long) (1e9 / lookupsPerSecond);
    busyUntilNanos += Math.max(0, stoppedNanos - busyUntilNanos % cycleNanos);
    return busyUntilNanos - nowNanos;
  }
}
