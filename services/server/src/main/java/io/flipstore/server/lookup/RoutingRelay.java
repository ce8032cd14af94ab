package io.flipstore.server.lookup;

import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.RoutingPush;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Passes a server's routing on to the clients that subscribe to it. Thread-safe. */
final class RoutingRelay {
  private static final long NEVER = Long.MIN_VALUE;

  private final RoutingLog log;
  private final Set<Connection> subscribers = ConcurrentHashMap.newKeySet();
  private volatile long confirmedAtNanos = NEVER;

  RoutingRelay(RoutingLog log) {
    this.log = log;
  }

  long getRevision() {
    return log.getRouting().revision();
  }

  void addSubscriber(Connection connection) {
    subscribers.add(connection);
  }

  void removeSubscriber(Connection connection) {
    subscribers.remove(connection);
  }

  void confirmRouting(long heartbeatSentAtNanos) {
    confirmedAtNanos = heartbeatSentAtNanos;
    long revision = getRevision();
    for (Connection subscriber : subscribers) {
      if (subscriber.getPushedRevision() < revision) {
        subscriber.scheduleRoutingPush();
      }
    }
  }

  void sendKeepAlives() {
    subscribers.forEach(Connection::scheduleRoutingPush);
  }

  RoutingPush createPush(long clientRevision) {
    // The age is read first, so that it never describes a later revision than the one sent.
    long confirmed = confirmedAtNanos;
    long ageMillis =
        confirmed == NEVER
            ? Long.MAX_VALUE
            : TimeUnit.NANOSECONDS.toMillis(BootClock.readNanos() - confirmed);
    synchronized (log) {
      return new RoutingPush(
          getRevision(),
          Math.clamp(ageMillis, 0, Integer.MAX_VALUE),
          log.getUpdatesSince(clientRevision));
    }
  }
}
