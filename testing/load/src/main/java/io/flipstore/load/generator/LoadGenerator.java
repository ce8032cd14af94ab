package io.flipstore.load.generator;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.flipstore.load.data.Dataset;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.load.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Drives targets with a workload, checks every answer, and appends to a history file once a second.
 * One thread sends and one reports; answers are checked on the targets' threads.
 */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  private final TargetKind kind;
  private final List<LoadTarget> targets;
  private final Map<String, ZoneRecorder> recorders = new TreeMap<>();
  private final List<TableChecker> checkers;
  private final HistoryWriter history;
  private final long firstMeasuredSecond;
  private final RequestScheduler scheduler;
  private final Thread sender;
  private final Thread reporter;
  private final AtomicLong measuredAnswerCount = new AtomicLong();
  private volatile @Nullable Throwable failure;
  private volatile boolean isReporterStopped;
  private boolean isClosed;

  // Owned by the reporter thread until it has ended.
  private long currentSecond = LoadClock.toEpochMillis(System.nanoTime()) / 1000;
  private Duration warmUpCpuTime = getProcessCpuTime();

  private LoadGenerator(
      TargetKind kind,
      List<LoadTarget> targets,
      Dataset dataset,
      Workload workload,
      Duration warmUp,
      Path historyDirectory)
      throws IOException {
    this.kind = kind;
    this.targets = targets;
    targets.stream()
        .collect(groupingBy(LoadTarget::getZone))
        .forEach((zone, members) -> recorders.put(zone, new ZoneRecorder(zone, members)));
    String processId = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    List<LoadClient> clients = new ArrayList<>();
    for (LoadTarget target : targets) {
      clients.add(
          new LoadClient(
              clients.size(),
              processId + "-" + clients.size(),
              target,
              requireNonNull(recorders.get(target.getZone()))));
    }
    checkers = dataset.getTables().stream().map(table -> new TableChecker(table, clients)).toList();
    long warmUpEndMillis = LoadClock.toEpochMillis(System.nanoTime() + warmUp.toNanos());
    firstMeasuredSecond =
        warmUp.isPositive() ? Math.round(warmUpEndMillis / 1000.0) : currentSecond;
    history = new HistoryWriter(historyDirectory, kind.name().toLowerCase(Locale.ROOT));
    scheduler = new RequestScheduler(workload, clients, checkers, getWarmUpEndNanos());
    Thread.Builder threads =
        Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, error) -> failure = error);
    sender = threads.name("load-sender").unstarted(scheduler);
    reporter = threads.name("load-reporter").unstarted(this::reportIntervals);
  }

  /**
   * Starts the load, and takes ownership of {@code targets}. During {@code warmUp}, which ends at
   * the nearest whole second, answers are checked but latencies are not part of the result.
   */
  public static LoadGenerator start(
      TargetKind kind,
      List<LoadTarget> targets,
      Dataset dataset,
      Workload workload,
      Duration warmUp,
      Path historyDirectory)
      throws IOException {
    try {
      LoadGenerator generator =
          new LoadGenerator(kind, targets, dataset, workload, warmUp, historyDirectory);
      generator.reporter.start();
      generator.sender.start();
      return generator;
    } catch (IOException | RuntimeException e) {
      targets.forEach(LoadTarget::close);
      throw e;
    }
  }

  public Path getHistoryFile() {
    return history.getFile();
  }

  /** Returns the number of keys answered after warm-up, updated once a second. */
  public long getAnswerCount() {
    return measuredAnswerCount.get();
  }

  /** Returns the time of sending since the end of warm-up, which is negative during warm-up. */
  public Duration getMeasuredTime() {
    long startNanos = scheduler.awaitStartNanos();
    long nowNanos = System.nanoTime();
    return Duration.ofNanos(Math.min(nowNanos - getWarmUpEndNanos(), nowNanos - startNanos));
  }

  /** Blocks until {@code duration} has passed since the end of warm-up. */
  public void awaitMeasuredTime(Duration duration) throws InterruptedException {
    Thread.sleep(duration.minus(getMeasuredTime()));
  }

  /** Stops sending, waits for pending requests, completes the history and closes the targets. */
  @Override
  public synchronized void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try (history) {
      scheduler.requestStop();
      awaitStoppedThread(sender);
      long stopNanos = System.nanoTime();
      long deadlineNanos = stopNanos + DRAIN_TIMEOUT.toNanos();
      for (ZoneRecorder recorder : recorders.values()) {
        while (recorder.getPendingCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
          Thread.sleep(1);
        }
        recorder.recordFailures("NoResponse", recorder.getPendingCount(), stopNanos);
      }
      isReporterStopped = true;
      awaitStoppedThread(reporter);
      writeInterval(true);
      double cpuSeconds = getProcessCpuTime().minus(warmUpCpuTime).toNanos() / 1e9;
      history.writeEvents(List.of(new HistoryEvent.CpuUsage(kind, cpuSeconds, getAnswerCount())));
    } catch (InterruptedException e) {
      isReporterStopped = true;
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while stopping the load generator", e);
    } finally {
      targets.forEach(LoadTarget::close);
    }
    if (failure != null) {
      throw new IOException("The load generator failed: " + failure, failure);
    }
  }

  private long getWarmUpEndNanos() {
    return LoadClock.toNanoTime(firstMeasuredSecond * 1000);
  }

  private void reportIntervals() {
    while (LoadClock.sleepUntil(
        LoadClock.toNanoTime((currentSecond + 1) * 1000), () -> isReporterStopped)) {
      writeInterval(false);
      if (++currentSecond == firstMeasuredSecond) {
        warmUpCpuTime = getProcessCpuTime();
      }
    }
  }

  private void writeInterval(boolean isFinal) {
    boolean isWarmUp = currentSecond < firstMeasuredSecond;
    List<HistoryEvent> events = new ArrayList<>();
    for (ZoneRecorder recorder : recorders.values()) {
      Interval interval = recorder.drainEvents(kind, currentSecond, firstMeasuredSecond, events);
      measuredAnswerCount.addAndGet(isWarmUp ? 0 : interval.counts().answers());
    }
    checkers.forEach(checker -> checker.drainEvents(events, isFinal));
    history.writeEvents(events);
  }

  /**
   * Wakes a thread whose stop flag is set, and waits for its end. The interrupt cannot replace the
   * flag: HdrHistogram's {@code Recorder} clears it while it waits for a writer.
   */
  private static void awaitStoppedThread(Thread thread) throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private static Duration getProcessCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
