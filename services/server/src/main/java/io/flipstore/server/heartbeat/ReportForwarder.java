package io.flipstore.server.heartbeat;

import io.flipstore.adminapi.heartbeat.LookupReportBatch;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.lookup.routing.ClientReports;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** The thread that sends the clients' merged reports to the coordinators. */
public final class ReportForwarder implements AutoCloseable {
  private static final long MIN_INTERVAL_MILLIS = 250;
  private static final long MAX_INTERVAL_MILLIS = 2_000;
  private static final long TARGET_BYTES_PER_SECOND = 16_000;

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(ReportForwarder.class));
  private final ClientReports reports;
  private final Predicate<LookupReportBatch> sender;
  private final Thread thread;

  /** Starts the thread. If {@code sender} returns false, the counts join the next batch. */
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

  /** Returns the size of the batch in bytes. */
  private long forwardReports() {
    List<LookupReport> drained = reports.drainReports();
    List<byte[]> payloads = drained.stream().map(LookupReport::toBytes).toList();
    try {
      if (!drained.isEmpty() && !sender.test(new LookupReportBatch(payloads))) {
        drained.forEach(report -> reports.addReport(report, _ -> true));
      }
    } catch (RuntimeException e) {
      errorLog.warn("Cannot forward the clients' latency reports", e);
    }
    return payloads.stream().mapToLong(payload -> payload.length).sum();
  }
}
