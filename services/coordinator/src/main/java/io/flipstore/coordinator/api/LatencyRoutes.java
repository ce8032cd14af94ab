package io.flipstore.coordinator.api;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.heartbeat.LookupReportBatch;
import io.flipstore.coordinator.latency.HistoryReplica;
import io.flipstore.coordinator.latency.LatencyStore;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.ProtocolException;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpException;
import java.io.IOException;
import java.util.List;

/** The routes that carry the clients' latency between nodes. They work without a leader. */
record LatencyRoutes(RoleSource roles, HistoryReplica history) {
  void addTo(ApiRouter router) {
    router.addRawRoute("POST", CoordinatorApi.LOOKUP_REPORTS_PATH, this::addReports);
    router.addRawRoute(
        "GET",
        HistoryReplica.HISTORY_PATH,
        exchange -> {
          exchange.requireRight(Right.NODE);
          exchange.sendBytes(200, "application/octet-stream", history.encodeHistory());
        });
  }

  private void addReports(Exchange exchange) throws IOException {
    exchange.requireRight(Right.NODE);
    LookupReportBatch batch =
        exchange.readJson(LookupReportBatch.class, Exchange.MAX_NODE_BODY_BYTES);
    List<LookupReport> reports = decodeReports(batch);
    LatencyStore store = history.getStore();
    if (store.recordBatchId(batch.id())) {
      for (LookupReport report : reports) {
        store.addReport(report, batch.createdAtMillis());
        roles.findTerm().ifPresent(term -> term.swapLatency().addReport(report));
      }
    }
  }

  private static List<LookupReport> decodeReports(LookupReportBatch batch) {
    try {
      return batch.decodeReports();
    } catch (ProtocolException e) {
      throw HttpException.createBadRequest("Invalid lookup report: " + e.getMessage());
    }
  }
}
