package io.flipstore.load.generator;

import io.flipstore.load.generator.CheckedRequest.Continuation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Sends a workload's requests until {@link #requestStop}. The open loop raises its rate linearly
 * during the first half of the warm-up, so that a cold JVM builds no backlog.
 */
final class RequestScheduler implements Runnable {
  private static final double INITIAL_RATE = 100;

  private final Workload workload;
  private final List<LoadClient> clients;
  private final List<TableChecker> checkers;
  private final long warmUpEndNanos;

  // Unseeded, so that load processes and repeated runs do not warm caches for each other.
  private final SplittableRandom random = new SplittableRandom();
  private final BlockingQueue<ClosedLoop> idleLoops = new LinkedBlockingQueue<>();
  private final CompletableFuture<Long> startTime = new CompletableFuture<>();
  private volatile boolean isStopped;

  RequestScheduler(
      Workload workload,
      List<LoadClient> clients,
      List<TableChecker> checkers,
      long warmUpEndNanos) {
    this.workload = workload;
    this.clients = clients;
    this.checkers = checkers;
    this.warmUpEndNanos = warmUpEndNanos;
  }

  /** Blocks until the thread has initialized itself, and returns the time of its first request. */
  long awaitStartNanos() {
    return startTime.join();
  }

  /** Makes {@link #run} return. The caller then interrupts its thread, which may be waiting. */
  void requestStop() {
    isStopped = true;
  }

  @Override
  public void run() {
    try {
      if (workload.concurrency() == 0) {
        runOpenLoop();
      } else {
        runClosedLoops();
      }
    } finally {
      startTime.complete(System.nanoTime());
    }
  }

  private void runOpenLoop() {
    LoadClock.minimizeTimerSlack();
    KeySampler sampler = createSampler();
    long intendedNanos = System.nanoTime();
    startTime.complete(intendedNanos);
    while (LoadClock.sleepUntil(intendedNanos, () -> isStopped)) {
      intendedNanos = sendAndScheduleNext(sampler, intendedNanos);
    }
    // Dropping the requests that are overdue would hide a stall at the end of the run.
    var _ = Thread.interrupted();
    long stopNanos = System.nanoTime();
    while (intendedNanos - stopNanos < 0) {
      intendedNanos = sendAndScheduleNext(sampler, intendedNanos);
    }
  }

  private long sendAndScheduleNext(KeySampler sampler, long intendedNanos) {
    sendRequest(clients.get(random.nextInt(clients.size())), sampler, intendedNanos, _ -> {});
    double rate = getRate(awaitStartNanos(), intendedNanos);
    return intendedNanos + Math.round(random.nextExponential() * 1e9 / rate);
  }

  private double getRate(long startNanos, long nowNanos) {
    if (nowNanos - warmUpEndNanos >= 0) {
      return workload.getRate((nowNanos - warmUpEndNanos) / 1_000_000_000);
    }
    double rampFraction = 2.0 * (nowNanos - startNanos) / (warmUpEndNanos - startNanos);
    return Math.min(
        workload.requestsPerSecond(), INITIAL_RATE + workload.requestsPerSecond() * rampFraction);
  }

  private void runClosedLoops() {
    for (int index = 0; index < workload.concurrency(); index++) {
      idleLoops.add(new ClosedLoop(clients.get(index % clients.size()), createSampler()));
    }
    startTime.complete(System.nanoTime());
    try {
      while (!isStopped) {
        idleLoops.take().sendNextRequest();
      }
    } catch (InterruptedException e) {
      // The interrupt follows requestStop.
    }
  }

  private KeySampler createSampler() {
    return new KeySampler(
        checkers.stream().map(TableChecker::getTable).toList(),
        workload.distribution(),
        workload.absentFraction(),
        random.split());
  }

  private void sendRequest(
      LoadClient client, KeySampler sampler, long intendedNanos, Continuation continuation) {
    long[] keyIndexes = new long[workload.batchSize()];
    int tableIndex =
        sampler.drawRequest(workload.skew(), LoadClock.toEpochMillis(intendedNanos), keyIndexes);
    new CheckedRequest(client, checkers.get(tableIndex), keyIndexes, intendedNanos, continuation)
        .sendToTarget();
  }

  /** Keeps one request in flight, sending the next from the completion callback if it can. */
  private final class ClosedLoop implements Continuation {
    private final LoadClient client;
    private final KeySampler sampler;

    ClosedLoop(LoadClient client, KeySampler sampler) {
      this.client = client;
      this.sampler = sampler;
    }

    void sendNextRequest() {
      sendRequest(client, sampler, System.nanoTime(), this);
    }

    @Override
    public void onCompletion(boolean canSendInline) {
      if (canSendInline && !isStopped) {
        sendNextRequest();
      } else {
        idleLoops.add(this);
      }
    }
  }
}
