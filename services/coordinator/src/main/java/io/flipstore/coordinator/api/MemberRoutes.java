package io.flipstore.coordinator.api;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.admin.RestoreRequest;
import io.flipstore.adminapi.admin.RestoreResult;
import io.flipstore.coordinator.bucket.BucketAccess;
import io.flipstore.coordinator.ensemble.DiskImage;
import io.flipstore.coordinator.gate.MemberReport;
import io.flipstore.coordinator.gate.StartGate;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** The routes of the start gate and the resignation check, which work without a quorum. */
final class MemberRoutes {
  private final RoleSource roles;
  private final StartGate gate;
  private final BucketAccess bucketAccess;
  private final AuditLog audit;

  MemberRoutes(RoleSource roles, StartGate gate, BucketAccess bucketAccess, AuditLog audit) {
    this.roles = roles;
    this.gate = gate;
    this.bucketAccess = bucketAccess;
    this.audit = audit;
  }

  void addTo(ApiRouter router) {
    router.addRoute("GET", StartGate.REPORT_PATH, this::createReport);
    router.addRoute(
        "GET",
        StartGate.IMAGE_PATH,
        exchange -> {
          exchange.requireRight(Right.NODE);
          DiskImage image = gate.readImage();
          FeatureLevels.checkCaller(exchange, image.summary().featureLevel());
          return image;
        });
    router.addRoute(
        "GET",
        BucketAccess.PATH,
        exchange -> {
          exchange.requireRight(Right.NODE);
          return bucketAccess.createReport();
        });
    router.addRoute("POST", CoordinatorApi.RESTORE_PATH, this::restoreCluster);
  }

  private MemberReport createReport(Exchange exchange) throws IOException {
    exchange.requireRight(Right.NODE);
    Optional<LeaderTerm> term = roles.findTerm();
    term.ifPresent(running -> running.loop().runCommand(_ -> {}));
    MemberReport report = gate.createReport(term.isPresent());
    FeatureLevels.checkCaller(exchange, report.disk().featureLevel());
    return report;
  }

  private RestoreResult restoreCluster(Exchange exchange) throws Exception {
    audit.requireRight(exchange, Change.createForNode("restore", roles.getStatus().id(), Map.of()));
    RestoreRequest request = exchange.readJson(RestoreRequest.class);
    return audit.applyChange(
        exchange,
        Change.createForNode("restore", roles.getStatus().id(), request),
        () -> gate.restoreCluster(request),
        _ -> true);
  }
}
