package io.flipstore.server.recovery;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.witness.ServerWitness;
import io.flipstore.protocol.Durations;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.server.cluster.RoutingStore;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.lookup.system.BootClock;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The endpoints that work without coordinators: the witness and the lease override. */
public final class RecoveryRoutes {
  static final String OVERRIDE_PATH = "/v1/lease-override";

  /** An override may carry a routing snapshot. */
  private static final int MAX_OVERRIDE_BYTES = 256 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryRoutes.class);

  private final RoutingStore routingStore;
  private final ServingState state;

  public RecoveryRoutes(RoutingStore routingStore, ServingState state) {
    this.routingStore = routingStore;
    this.state = state;
  }

  public void addRoutes(HttpService service) {
    service.addJsonRoute("GET", ServerWitness.PATH, this::getWitness);
    service.addRoute("POST", OVERRIDE_PATH, this::overrideLeases);
  }

  private ServerWitness getWitness(Exchange exchange) throws IOException {
    if (!exchange.authenticate().hasRight(Right.NODE)) {
      exchange.requireRight(Right.ADMIN);
    }
    // A restore and an override both start here.
    FeatureLevels.checkCaller(exchange, routingStore.getFeatureLevel());
    return exchange.findQueryParameter(ServerWitness.REVISION_ONLY_PARAMETER).isPresent()
        ? routingStore.getRevisionWitness()
        : routingStore.getWitness();
  }

  private void overrideLeases(Exchange exchange) throws IOException {
    Principal operator = exchange.requireRight(Right.ADMIN);
    LeaseOverride request = exchange.readJson(LeaseOverride.class, MAX_OVERRIDE_BYTES);
    long nowNanos = BootClock.readNanos();
    state.overrideLeases(
        request.routingSnapshot(), nowNanos, nowNanos + request.duration().toNanos());
    LOG.warn(
        "Lease override set to {} by token '{}' from {}. Reason: {}",
        Durations.format(request.duration()),
        operator.name(),
        exchange.getRemoteAddress(),
        request.reason());
  }
}
