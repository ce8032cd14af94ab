package io.flipstore.coordinator.api;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.status.TopDimension;
import io.flipstore.adminapi.status.TopReport;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import java.io.IOException;
import java.util.Optional;

/** The route that lists the fleet's busiest callers, tables, keys or servers. */
record TopRoute(LeaderAccess leader) {
  void addTo(ApiRouter router) {
    for (TopDimension by : TopDimension.values()) {
      router.addRoute("GET", CoordinatorApi.TOP_PATH + by, exchange -> getTop(exchange, by));
    }
  }

  private TopReport getTop(Exchange exchange, TopDimension by) throws IOException {
    if (by == TopDimension.KEY) {
      exchange.requireRight(Right.ADMIN);
    } else if (!StatusVisibility.getVisibleTables(exchange.authenticate())
        .test(Principal.ALL_TABLES)) {
      exchange.requireRight(Right.READ);
    }
    exchange.setResponseHeader("Cache-Control", "no-store");
    Optional<byte[]> relayed = leader.relayAsCaller(exchange, CoordinatorApi.TOP_PATH + by);
    return relayed.isPresent()
        ? Json.parse(relayed.get(), TopReport.class)
        : leader.requireTerm().traffic().getTop(by);
  }
}
