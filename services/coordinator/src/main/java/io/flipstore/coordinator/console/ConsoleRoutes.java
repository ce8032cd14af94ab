package io.flipstore.coordinator.console;

import io.flipstore.control.admin.AdminException;
import io.flipstore.control.admin.CoordinatorStatus;
import io.flipstore.control.status.ClusterStatus;
import io.flipstore.coordinator.api.StatusVisibility;
import io.flipstore.service.Errors;
import io.flipstore.service.auth.Principal;
import io.flipstore.service.http.Exchange;
import io.flipstore.service.http.HttpException;
import io.flipstore.service.http.HttpService;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The read-only web console: its static files and the two documents that it polls.
 *
 * @param statusSource asks the leader, so that the console works on every coordinator
 * @param isTokenAlwaysRequired if false, a browser on the coordinator's own host needs no token
 */
public record ConsoleRoutes(
    Supplier<ClusterStatus> statusSource,
    Supplier<List<CoordinatorStatus>> coordinatorsSource,
    boolean isTokenAlwaysRequired) {
  private static final List<String> SCRIPTS =
      List.of("main.js", "dom.js", "format.js", "overview.js", "servers.js", "tables.js");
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
    addDocument(service, "/console/status", statusSource, StatusVisibility::filterStatus);
    addDocument(service, "/console/coordinators", coordinatorsSource, (roles, _) -> roles);
  }

  private <T> void addDocument(
      HttpService service, String path, Supplier<T> source, BiFunction<T, Principal, T> filter) {
    service.addJsonRoute(
        "GET",
        path,
        exchange -> {
          Principal principal =
              isTokenAlwaysRequired || !isLocalRequest(exchange) ? exchange.authenticate() : null;
          exchange.setResponseHeader("Cache-Control", "no-store");
          try {
            return principal == null ? source.get() : filter.apply(source.get(), principal);
          } catch (AdminException e) {
            throw new HttpException(503, "unavailable", Errors.describe(e));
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
