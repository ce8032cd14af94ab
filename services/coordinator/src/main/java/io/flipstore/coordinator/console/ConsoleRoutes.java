package io.flipstore.coordinator.console;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.TopDimension;
import io.flipstore.adminapi.status.TopReport;
import io.flipstore.coordinator.api.StatusVisibility;
import io.flipstore.coordinator.latency.LatencyStore;
import io.flipstore.coordinator.latency.ZoneHistory;
import io.flipstore.protocol.Limits;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpService;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The read-only web console: its static files and the documents that it polls.
 *
 * @param statusSource asks the leader, so that the console works on every coordinator
 * @param isTokenAlwaysRequired if false, a browser on the coordinator's own host needs no token
 */
public record ConsoleRoutes(
    Supplier<ClusterStatus> statusSource,
    Supplier<List<CoordinatorStatus>> coordinatorsSource,
    Function<String, TableStatus> tableSource,
    Function<TopDimension, TopReport> topSource,
    LatencyStore latency,
    boolean isTokenAlwaysRequired) {
  private record TableHistory(long nowAtMillis, List<ZoneHistory> zones) {}

  private static final List<String> SCRIPTS =
      List.of(
          "main.js",
          "api.js",
          "details.js",
          "plot.js",
          "swaps.js",
          "warnings.js",
          "dom.js",
          "format.js",
          "overview.js",
          "servers.js",
          "tables.js",
          "top.js");
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  /** A page that rebinds its DNS name to loopback sends that name as Host. */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.[0-9]+){3}|\\[::1])(:[0-9]+)?");

  public void addTo(HttpService service) throws IOException {
    addFile(service, "/", "index.html", "text/html");
    addFile(service, "/console/style.css", "style.css", "text/css");
    addFile(service, "/console/icon.svg", "icon.svg", "image/svg+xml");
    for (String script : SCRIPTS) {
      addFile(service, "/console/" + script, script, "text/javascript");
    }
    addDocument(
        service,
        "/console/status",
        (_, isVisible) -> StatusVisibility.filterStatus(statusSource.get(), isVisible));
    addDocument(service, "/console/coordinators", (_, _) -> coordinatorsSource.get());
    // Keys need the caller's own admin token, so the page gets them from the API.
    for (TopDimension by : EnumSet.complementOf(EnumSet.of(TopDimension.KEY))) {
      addDocument(
          service,
          "/console/top/" + by,
          (exchange, isVisible) -> {
            if (!isVisible.test(Principal.ALL_TABLES)) {
              exchange.requireRight(Right.READ);
            }
            return topSource.apply(by);
          });
    }
    addDocument(
        service,
        "/console/latency",
        (_, isVisible) ->
            latency.getSummaries().stream()
                .filter(summary -> isVisible.test(summary.table()))
                .toList());
    addDocument(
        service,
        "/console/tables/{table}",
        (exchange, isVisible) -> tableSource.apply(getVisibleTable(exchange, isVisible)));
    addDocument(
        service,
        "/console/tables/{table}/latency",
        (exchange, isVisible) ->
            new TableHistory(
                latency.getEpochMillis(),
                latency.getHistory(getVisibleTable(exchange, isVisible))));
  }

  private static String getVisibleTable(Exchange exchange, Predicate<String> isVisible) {
    String table = Limits.checkTableName(exchange.getPathParameter("table"));
    if (!isVisible.test(table)) {
      exchange.requireRight(Right.READ, table);
    }
    return table;
  }

  /** The second argument of {@code source} tells whether the caller may see a table. */
  private void addDocument(
      HttpService service, String path, BiFunction<Exchange, Predicate<String>, Object> source) {
    service.addJsonRoute(
        "GET",
        path,
        exchange -> {
          Predicate<String> isVisible =
              isTokenAlwaysRequired || !isLocalRequest(exchange)
                  ? StatusVisibility.getVisibleTables(exchange.authenticate())
                  : _ -> true;
          exchange.setResponseHeader("Cache-Control", "no-store");
          try {
            return source.apply(exchange, isVisible);
          } catch (AdminException e) {
            throw e.toHttpException();
          }
        });
  }

  private static boolean isLocalRequest(Exchange exchange) {
    return exchange.getRemoteAddress().getAddress().isLoopbackAddress()
        && exchange.findHeader("Host").filter(LOOPBACK_HOST.asMatchPredicate()).isPresent();
  }

  private static void addFile(HttpService service, String path, String resource, String contentType)
      throws IOException {
    try (InputStream input = ConsoleRoutes.class.getResourceAsStream(resource)) {
      byte[] content = Objects.requireNonNull(input, resource).readAllBytes();
      service.addRoute(
          "GET",
          path,
          exchange -> {
            exchange.setResponseHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
            exchange.setResponseHeader("Cache-Control", "no-cache");
            exchange.sendBytes(200, contentType + "; charset=utf-8", content);
          });
    }
  }
}
