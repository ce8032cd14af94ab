package io.flipstore.coordinator.api;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.HeartbeatResponseCodec;
import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatDelta;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The route on which servers report their state and receive routing and leases. */
final class HeartbeatRoute {
  /** Each relayed response is buffered, and may hold a whole routing snapshot. */
  private static final int MAX_CONCURRENT_RELAYS = 64;

  private final Semaphore relayPermits = new Semaphore(MAX_CONCURRENT_RELAYS);
  private final LeaderAccess leader;

  HeartbeatRoute(LeaderAccess leader) {
    this.leader = leader;
  }

  void addTo(ApiRouter router) {
    router.addRawRoute("POST", CoordinatorApi.HEARTBEAT_PATH, this::handleHeartbeat);
    router.addRawRoute("POST", CoordinatorApi.HEARTBEAT_DELTA_PATH, this::handleDelta);
  }

  private void handleHeartbeat(Exchange exchange) throws IOException {
    exchange.requireRight(Right.NODE);
    Heartbeat heartbeat = exchange.readJson(Heartbeat.class, Exchange.MAX_NODE_BODY_BYTES);
    checkHeartbeat(heartbeat);
    if (!relayHeartbeat(exchange, CoordinatorApi.HEARTBEAT_PATH, heartbeat)) {
      answerHeartbeat(exchange, heartbeat, LeaderLoop::processHeartbeat);
    }
  }

  private void handleDelta(Exchange exchange) throws IOException {
    exchange.requireRight(Right.NODE);
    HeartbeatDelta delta = exchange.readJson(HeartbeatDelta.class, Exchange.MAX_NODE_BODY_BYTES);
    requireFields("delta", delta.changes());
    checkHeartbeat(delta.changes());
    if (!relayHeartbeat(exchange, CoordinatorApi.HEARTBEAT_DELTA_PATH, delta)) {
      answerHeartbeat(
          exchange,
          delta.changes(),
          (loop, changes) -> loop.processDelta(new HeartbeatDelta(delta.baseSequence(), changes)));
    }
  }

  /**
   * {@code processor} never sees the traffic, because the loop keeps each server's last heartbeat.
   */
  private void answerHeartbeat(
      Exchange exchange,
      Heartbeat heartbeat,
      BiFunction<LeaderLoop, Heartbeat, HeartbeatResponse> processor)
      throws IOException {
    LeaderTerm term = leader.requireTerm();
    HeartbeatResponse response = processor.apply(term.loop(), heartbeat.withoutTraffic());
    if (response.rejection() == null) {
      response =
          response.withRateShares(
              term.traffic().exchangeReport(heartbeat.identity().id(), heartbeat.traffic()));
    }
    HeartbeatResponseCodec.sendResponse(exchange, response);
  }

  /**
   * Returns false, having sent no response, unless a relay is requested of a follower with
   * capacity.
   */
  private boolean relayHeartbeat(Exchange exchange, String path, Object request)
      throws IOException {
    if (exchange.findQueryParameter(CoordinatorApi.RELAY_PARAMETER).isEmpty()
        || !relayPermits.tryAcquire()) {
      return false;
    }
    try {
      Optional<byte[]> body = leader.relayRequest(exchange, path, request);
      if (body.isPresent()) {
        HeartbeatResponseCodec.sendResponse(
            exchange, HeartbeatResponseCodec.decodeResponse(body.get()));
      }
      return body.isPresent();
    } finally {
      relayPermits.release();
    }
  }

  /** Refuses a heartbeat that would fail inside the reconciler, and so end the term. */
  private static void checkHeartbeat(Heartbeat heartbeat) {
    ServerIdentity identity = heartbeat.identity();
    requireFields(
        "heartbeat",
        identity,
        heartbeat.resources(),
        heartbeat.builds(),
        heartbeat.versions(),
        heartbeat.process());
    requireFields(
        "identity",
        identity.clusterId(),
        identity.id(),
        identity.zone(),
        identity.lookupAddress(),
        identity.httpAddress(),
        identity.fallbacks());
    Limits.checkName("server id", identity.id());
    Limits.checkName("zone", identity.zone());
    Addresses.parseAddress(identity.lookupAddress());
    Addresses.parseAddress(identity.httpAddress());
    if (heartbeat.routingDigests() != null) {
      requireFields("routing_digests", heartbeat.routingDigests().toArray());
    }
    for (BuildReport build : heartbeat.builds()) {
      requireFields("builds", build);
      requireFields("builds", build.table(), build.buildId());
    }
    for (VersionReport version : heartbeat.versions()) {
      requireFields("versions", version);
      requireFields("versions", version.table());
    }
  }

  private static void requireFields(String objectName, @Nullable Object... values) {
    if (Arrays.asList(values).contains(null)) {
      throw HttpException.createBadRequest("A required field of " + objectName + " is missing");
    }
  }
}
