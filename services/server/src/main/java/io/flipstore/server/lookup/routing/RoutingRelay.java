package io.flipstore.server.lookup.routing;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ViewLog;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.server.lookup.system.BootClock;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Passes a server's routing on to the clients that subscribe to it. Thread-safe. */
public final class RoutingRelay {
  /**
   * Pushes to thousands of clients at once would occupy every lookup loop for tens of milliseconds.
   */
  private static final long PUSH_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

  /** Below the default {@code drain_time}, after which servers refuse the previous version. */
  private static final long MAX_PUSH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final Executor encoder =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("routing-relay", true));
  private final RoutingLog log;

  /** Confined to {@link #encoder}. */
  private final ViewLog viewLog = new ViewLog();

  private final Set<RoutingSubscriber> subscribers = ConcurrentHashMap.newKeySet();
  private volatile RoutingValidity validity = RoutingValidity.UNCONFIRMED;

  public RoutingRelay(RoutingLog log) {
    this.log = log;
  }

  public Routing getRouting() {
    return log.getRouting();
  }

  public long getRevision() {
    return log.getRouting().revision();
  }

  void addSubscriber(RoutingSubscriber subscriber) {
    subscribers.add(subscriber);
  }

  void removeSubscriber(RoutingSubscriber subscriber) {
    subscribers.remove(subscriber);
  }

  public void confirmRouting(RoutingValidity newValidity) {
    validity = newValidity;
    encoder.execute(this::scheduleUpdates);
  }

  /** A revision that leaves a client's view as it is waits for the next keep-alive. */
  private void scheduleUpdates() {
    viewLog.followLog(log);
    long delayNanos = 0;
    for (RoutingSubscriber subscriber : subscribers) {
      SubscriberState client = subscriber.getState();
      if (client.position().revision() < viewLog.getRevision()
          && (!client.requestsView()
              || viewLog.hasChangesSince(client.position(), client.readable()))) {
        subscriber.scheduleUpdate(delayNanos % MAX_PUSH_DELAY_NANOS);
        delayNanos += PUSH_INTERVAL_NANOS;
      }
    }
  }

  /** Encoding a snapshot takes milliseconds, and so may the wait for the log's lock. */
  CompletableFuture<RoutingPush> createPushAsync(SubscriberState client) {
    return CompletableFuture.supplyAsync(() -> createPush(client), encoder);
  }

  int getAgeMillis() {
    return validity.getAgeMillis(BootClock.readNanos());
  }

  private RoutingPush createPush(SubscriberState client) {
    // The age is read first, so that it never describes a later revision than the one sent.
    int ageMillis = getAgeMillis();
    if (client.requestsView()) {
      viewLog.followLog(log);
      return new RoutingPush(
          viewLog.getRevision(),
          ageMillis,
          viewLog.getUpdatesSince(client.position(), client.readable()));
    }
    synchronized (log) {
      return new RoutingPush(
          getRevision(), ageMillis, log.getUpdatesSince(client.position().revision()));
    }
  }
}
