package io.flipstore.runtime.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.flipstore.protocol.net.ListenException;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.HostCertificate;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.runtime.auth.TokenStore;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An HTTP or HTTPS server with path templates and typed errors. Thread-safe.
 *
 * <p>Each request runs on its own virtual thread, so handlers may block. An {@link HttpException}
 * becomes its response, an {@link IllegalArgumentException} status 400, and any other exception
 * status 500. Routes are open until their handler calls {@link Exchange#requireRight}. {@link
 * RequestLimits} bounds the memory of all callers.
 */
public final class HttpService implements AutoCloseable {
  public static final String UNKNOWN_PATH_CODE = "unknown_path";

  private static final int ACCEPT_BACKLOG = 4096;

  private static final String MAX_CONNECTIONS_PROPERTY = "jdk.httpserver.maxConnections";
  private static final int DEFAULT_MAX_CONNECTION_COUNT = 30_000;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  static {
    // The JDK server is configured only through system properties. Its defaults close all but 200
    // idle connections, and wait without a timeout for a request. Times are in seconds.
    Map.of(
            "sun.net.httpserver.nodelay",
            "true",
            "sun.net.httpserver.maxIdleConnections",
            Long.toString(RequestLimits.getMaxIdleConnectionCount(HEAP_BYTES)),
            "sun.net.httpserver.maxReqHeaderSize",
            Integer.toString(RequestLimits.MAX_HEADER_BYTES),
            // Closing on an unread body would reset the connection, and the caller would miss the
            // error.
            "sun.net.httpserver.drainAmount",
            Integer.toString(2 * Exchange.MAX_NODE_BODY_BYTES),
            MAX_CONNECTIONS_PROPERTY,
            Integer.toString(DEFAULT_MAX_CONNECTION_COUNT),
            "sun.net.httpserver.idleInterval",
            "60",
            "sun.net.httpserver.maxReqTime",
            "60")
        .forEach(System.getProperties()::putIfAbsent);
  }

  /** Handles a request and sends its response. If it sends none, the status is 204. */
  @FunctionalInterface
  public interface Handler {
    void handle(Exchange exchange) throws Exception;
  }

  /** Handles a request and returns the JSON body of a response with status 200. */
  @FunctionalInterface
  public interface JsonHandler {
    Object handle(Exchange exchange) throws Exception;
  }

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(HttpService.class));
  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(
          Thread.ofVirtual()
              .name("http")
              // A failed request must not end the process.
              .uncaughtExceptionHandler((_, error) -> errorLog.warn("HTTP request failed", error))
              .factory());
  private final RequestLimits limits;
  private final TokenStore tokenStore;
  private final HttpServer server;

  /** Binds {@code address}, with TLS unless {@code certificate} is null. */
  public HttpService(
      InetSocketAddress address, @Nullable HostCertificate certificate, TokenStore tokenStore)
      throws IOException {
    this(address, certificate, tokenStore, new RequestLimits(HEAP_BYTES));
  }

  HttpService(
      InetSocketAddress address,
      @Nullable HostCertificate certificate,
      TokenStore tokenStore,
      RequestLimits limits)
      throws IOException {
    this.limits = limits;
    this.tokenStore = tokenStore;
    server = certificate == null ? HttpServer.create() : createHttpsServer(certificate);
    try {
      server.bind(address, ACCEPT_BACKLOG);
    } catch (BindException e) {
      server.stop(0);
      throw new ListenException(address, e);
    }
    int maxConnectionCount = Integer.getInteger(MAX_CONNECTIONS_PROPERTY, 0);
    SilentConnections.applyLimit(
        server,
        Math.ceilDiv(
            maxConnectionCount > 0 ? maxConnectionCount : DEFAULT_MAX_CONNECTION_COUNT, 6));
    server.setExecutor(request -> executor.execute(() -> limits.runRequest(request)));
    server.createContext("/", this::handleRequest);
  }

  /**
   * Adds a route such as {@code /v1/tables/{table}}. The first matching route handles a request.
   */
  public void addRoute(String method, String pathTemplate, Handler handler) {
    routes.add(new Route(method, Route.splitPath(pathTemplate), handler));
  }

  public void addJsonRoute(String method, String pathTemplate, JsonHandler handler) {
    addRoute(method, pathTemplate, exchange -> exchange.sendJson(200, handler.handle(exchange)));
  }

  public void start() {
    server.start();
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private static HttpServer createHttpsServer(HostCertificate certificate) throws IOException {
    HttpsConfigurator configurator = new HttpsConfigurator(certificate.createJdkContext());
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(configurator);
    return server;
  }

  private void handleRequest(HttpExchange request) throws IOException {
    Exchange exchange = new Exchange(request, tokenStore.getSnapshot(), limits);
    try {
      runHandler(request, exchange);
      exchange.finishResponse();
    } finally {
      exchange.releaseReservation();
    }
  }

  private void runHandler(HttpExchange request, Exchange exchange) throws IOException {
    try {
      selectRoute(request, exchange).handler().handle(exchange);
    } catch (Exception e) {
      HttpException error = toHttpException(e);
      if (exchange.isResponseStarted()) {
        throw new IOException("Aborting an incomplete response", e);
      }
      exchange.sendJson(error.getStatus(), error.toBody());
    }
  }

  private Route selectRoute(HttpExchange request, Exchange exchange) {
    String method = request.getRequestMethod().equals("HEAD") ? "GET" : request.getRequestMethod();
    List<String> segments = Route.splitPath(request.getRequestURI().getRawPath());
    Set<String> allowedMethods = new TreeSet<>();
    for (Route route : routes) {
      Optional<Map<String, String>> parameters = route.matchPath(segments);
      if (parameters.isPresent()) {
        if (route.method().equals(method)) {
          exchange.setPathParameters(parameters.get());
          return route;
        }
        allowedMethods.add(route.method());
      }
    }
    if (allowedMethods.isEmpty()) {
      throw new HttpException(404, UNKNOWN_PATH_CODE, "No route matches the request path");
    }
    exchange.setResponseHeader("Allow", String.join(", ", allowedMethods));
    throw new HttpException(405, "method_not_allowed", "Expected one of " + allowedMethods);
  }

  private HttpException toHttpException(Exception error) {
    if (error instanceof HttpException httpError) {
      return httpError;
    }
    if (error instanceof IllegalArgumentException) {
      return HttpException.createBadRequest(Errors.describe(error));
    }
    errorLog.warn("HTTP request failed", error);
    return new HttpException(500, "internal_error", Errors.describe(error));
  }
}
