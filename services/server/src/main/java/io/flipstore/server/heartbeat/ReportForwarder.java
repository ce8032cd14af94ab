package io.flipstore.server.heartbeat;

import io.flipstore.adminapi.heartbeat.LookupReportBatch;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.lookup.routing.ClientReports;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** The thread that sends the clients' merged reports to the coordinators. */
public final class ReportForwarder implements AutoCloseable {
  private static final long MIN_INTERVAL_MILLIS = 250;
  private static final long MAX_INTERVAL_MILLIS = 2_000;
  private static final long TARGET_BYTES_PER_SECOND = 16_000;
  private static final int BATCH_SPLIT_BYTES = 128 << 10;

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(ReportForwarder.class));
  private final ClientReports reports;
  private final Predicate<LookupReportBatch> sender;
  private final Queue<LookupReportBatch> unsentBatches = new ArrayDeque<>();
  private final Thread thread;

  /** Starts the thread. If {@code sender} returns false, the batch is sent again. */
  public ReportForwarder(ClientReports reports, Predicate<LookupReportBatch> sender) {
    this.reports = reports;
    this.sender = sender;
    thread = Thread.ofPlatform().name("report-forwarder").daemon().start(this::runLoop);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runLoop() {
    try {
      while (true) {
        Thread.sleep(
            Math.clamp(
                forwardReports() * 1000 / TARGET_BYTES_PER_SECOND,
                MIN_INTERVAL_MILLIS,
                MAX_INTERVAL_MILLIS));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the number of bytes sent. */
  private long forwardReports() {
    long sentBytes = 0;
    try {
      if (unsentBatches.isEmpty()) {
        createBatches();
      }
      while (!unsentBatches.isEmpty() && sender.test(unsentBatches.element())) {
        sentBytes +=
            unsentBatches.remove().reports().stream().mapToLong(payload -> payload.length).sum();
      }
    } catch (RuntimeException e) {
      unsentBatches.poll();
      errorLog.warn("Cannot forward the clients' latency reports", e);
    }
    return sentBytes;
  }

  private void createBatches() {
    Iterator<LookupReport> drained = reports.drainReports().iterator();
    long createdAtMillis = System.currentTimeMillis();
    while (drained.hasNext()) {
      List<byte[]> payloads = new ArrayList<>();
      List<Long> agesMillis = new ArrayList<>();
      int sizeBytes = 0;
      while (drained.hasNext() && sizeBytes < BATCH_SPLIT_BYTES) {
        LookupReport report = drained.next();
        payloads.add(report.toBytes());
        agesMillis.add(report.ageMillis());
        sizeBytes += payloads.getLast().length;
      }
      unsentBatches.add(
          new LookupReportBatch(
              payloads, agesMillis, createdAtMillis, ThreadLocalRandom.current().nextLong()));
    }
  }
}
