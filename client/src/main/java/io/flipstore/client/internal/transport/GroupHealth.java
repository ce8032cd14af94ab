package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.routing.ServerState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Whether one replica group answers. A client that sends each server a lookup a second cannot learn
 * of hundreds of dead servers one by one, so a few failed servers stand for their group. Confined
 * to one event loop.
 */
public final class GroupHealth {
  /** The group is down once this many of its servers have failed, with no reply in between. */
  private static final int MAX_FAILED_SERVERS = 3;

  /** If half of the servers are alive, one of these pings almost always ends the outage at once. */
  private static final int FIRST_PING_COUNT = 4;

  private static final long MAX_RECOVERY_NANOS = SECONDS.toNanos(10);

  /** Whether it is this group's turn to transfer, so that clients prefer the zone's others. */
  public boolean hasTransferTurn;

  final DatagramScope datagrams = new DatagramScope();
  final List<Endpoint> endpoints = new ArrayList<>();

  private final List<Endpoint> failedEndpoints = new ArrayList<>();
  private long downSinceNanos;
  private long upSinceNanos;
  private long recoveryNanos;

  public boolean isDown() {
    return failedEndpoints.size() == MAX_FAILED_SERVERS;
  }

  /** Returns whether it is down, and was not yet at {@code nanos}. */
  public boolean hasFailedSince(long nanos) {
    return isDown() && downSinceNanos - nanos > 0;
  }

  /**
   * Returns the share of lookups that still avoid the group after it was down. It falls to 0 over
   * the length of the outage, up to a limit, because restarted servers are slow at first.
   */
  public double getAvoidedShare(long nowNanos) {
    return nowNanos - upSinceNanos >= recoveryNanos || recoveryNanos == 0
        ? 0
        : 1 - (double) (nowNanos - upSinceNanos) / (double) recoveryNanos;
  }

  /**
   * Records that {@code endpoint} is silent while another group answers, or refuses connections.
   */
  void recordFailure(Endpoint endpoint, SplittableRandom random, long nowNanos) {
    if (!isDown() && !failedEndpoints.contains(endpoint)) {
      failedEndpoints.add(endpoint);
      downSinceNanos = nowNanos;
      for (int count = 0; count < FIRST_PING_COUNT; count++) {
        pingIfDown(random, nowNanos);
      }
    }
  }

  void recordReply(long nowNanos) {
    if (isDown()) {
      long remainingNanos = (long) (getAvoidedShare(nowNanos) * (double) recoveryNanos);
      recoveryNanos =
          Math.min(MAX_RECOVERY_NANOS, Math.max(remainingNanos, nowNanos - downSinceNanos));
      upSinceNanos = nowNanos;
    }
    failedEndpoints.clear();
  }

  /** Pings a server that owes no reply, since the failed ones may not be typical of the group. */
  void pingIfDown(SplittableRandom random, long nowNanos) {
    int count = isDown() ? endpoints.size() : 0;
    int startIndex = count == 0 ? 0 : random.nextInt(count);
    for (int offset = 0; offset < count; offset++) {
      Endpoint endpoint = endpoints.get((startIndex + offset) % count);
      if (endpoint.state != ServerState.UNAVAILABLE
          && endpoint.isReady(/* needsConnection= */ false)
          && endpoint.getReplyWaitNanos(nowNanos + 1) == 0) {
        endpoint.pingIfIdle(nowNanos);
        return;
      }
    }
  }
}
