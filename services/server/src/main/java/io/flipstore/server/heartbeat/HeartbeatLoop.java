package io.flipstore.server.heartbeat;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.cluster.TicketKeyHolder;
import io.flipstore.server.lookup.system.BootClock;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that sends heartbeats, one at a time, and applies the responses. Thread-safe. */
public final class HeartbeatLoop implements AutoCloseable {
  private static final long MIN_INTERVAL_MILLIS = 20;
  private static final long MIN_RETRY_MILLIS = 200;
  private static final long MAX_RETRY_MILLIS = 600;
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatLoop.class);

  /** Delivers a heartbeat to the leader. */
  @FunctionalInterface
  public interface Sender {
    HeartbeatResponse sendHeartbeat(Heartbeat heartbeat) throws IOException;
  }

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final Semaphore requests = new Semaphore(0);
  private final CountDownLatch stopReported = new CountDownLatch(1);
  private final Thread thread =
      Thread.ofPlatform().name("heartbeat").daemon().unstarted(this::runLoop);
  private final Sender sender;
  private final HeartbeatFactory factory;
  private final ServingState state;
  private final TicketKeyHolder ticketKeys;
  private final Runnable changeListener;
  private volatile boolean isStopping;
  private volatile boolean isClosed;
  private boolean isAccepted;

  public HeartbeatLoop(
      Sender sender,
      HeartbeatFactory factory,
      ServingState state,
      TicketKeyHolder ticketKeys,
      Runnable changeListener) {
    this.sender = sender;
    this.factory = factory;
    this.state = state;
    this.ticketKeys = ticketKeys;
    this.changeListener = changeListener;
  }

  public void start() {
    thread.start();
  }

  /** Sends the next heartbeat without waiting for its regular time. */
  public void requestHeartbeat() {
    requests.release();
  }

  public boolean isStopping() {
    return isStopping;
  }

  /** Tells the leader that the server is leaving rotation, waiting at most {@code timeout}. */
  public void reportStopping(Duration timeout) throws InterruptedException {
    isStopping = true;
    requestHeartbeat();
    if (!stopReported.await(timeout.toNanos(), NANOSECONDS)) {
      LOG.warn("The coordinators did not acknowledge the shutdown");
    }
  }

  @Override
  public void close() {
    isClosed = true;
    requestHeartbeat();
  }

  private void runLoop() {
    try {
      while (!isClosed) {
        requests.drainPermits();
        boolean reportsStopping = isStopping;
        long delayMillis = exchangeHeartbeat(reportsStopping);
        if (reportsStopping) {
          stopReported.countDown();
        }
        if (requests.tryAcquire(Math.max(delayMillis, MIN_INTERVAL_MILLIS), MILLISECONDS)) {
          Thread.sleep(MIN_INTERVAL_MILLIS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the delay until the next heartbeat, in milliseconds. */
  private long exchangeHeartbeat(boolean reportsStopping) {
    boolean wasAccepted = isAccepted;
    isAccepted = false;
    try {
      long sentNanos = BootClock.readNanos();
      HeartbeatResponse response =
          sender.sendHeartbeat(factory.createHeartbeat(reportsStopping, sentNanos));
      if (isClosed) {
        return 0;
      }
      ticketKeys.updateKeys(response.ticketKeys());
      state.applyResponse(response, sentNanos);
      if (!wasAccepted || response.rejection() != null || !response.routingUpdates().isEmpty()) {
        changeListener.run();
      }
      isAccepted = response.rejection() == null;
      if (!isAccepted) {
        errorLog.warn(
            "The coordinators reject this server, so it answers no lookups: "
                + response.rejection());
      } else if (!wasAccepted) {
        LOG.info("The coordinators accepted this server");
      }
      return response.nextHeartbeatDelayMillis();
    } catch (IOException | RuntimeException e) {
      errorLog.warn("Heartbeat failed", e);
      return ThreadLocalRandom.current().nextLong(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
    }
  }
}
