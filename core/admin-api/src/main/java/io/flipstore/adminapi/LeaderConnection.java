package io.flipstore.adminapi;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.AdminException.Code;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the leader and sends requests to it. Thread-safe. */
final class LeaderConnection {
  /** What a paused or unreachable coordinator costs. No handler blocks for longer than this. */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** How long a coordinator that did not answer is tried only after the others. */
  private static final Duration SUSPICION_PERIOD = Duration.ofSeconds(30);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  @FunctionalInterface
  private interface Attempt {
    byte[] sendTo(CoordinatorAddress coordinator) throws IOException;
  }

  private final ServiceClient client;
  private final List<CoordinatorAddress> coordinators;
  private final Map<String, Long> failureNanosById = new ConcurrentHashMap<>();
  private volatile String preferredId = "";

  LeaderConnection(ServiceClient client, List<CoordinatorAddress> coordinators) {
    this.client = client;
    this.coordinators = coordinators;
  }

  /**
   * Tries each coordinator, and repeats that for {@code retryTimeout} unless all of them refuse the
   * connection. A null {@code body} makes a GET.
   */
  byte[] sendRequest(String path, @Nullable Object body, Duration retryTimeout) {
    return callLeader(
        path, retryTimeout, coordinator -> sendToCoordinator(coordinator, path, "", body));
  }

  /** Like {@link #sendRequest}, but no copy of the request takes effect after this has returned. */
  byte[] sendChange(String path, Object body, Duration retryTimeout) {
    TicketedRequest request = new TicketedRequest();
    try {
      return callLeader(
          path,
          retryTimeout,
          coordinator ->
              request.sendWithTicket(query -> sendToCoordinator(coordinator, path, query, body)));
    } catch (AdminException e) {
      if (e.getCode() == Code.UNAVAILABLE) {
        sleepBeforeRetry(request.getRemainingLifetime());
      }
      throw e;
    }
  }

  private byte[] callLeader(String path, Duration retryTimeout, Attempt attempt) {
    long startNanos = System.nanoTime();
    while (true) {
      Map<String, Exception> failures = new TreeMap<>();
      List<CoordinatorAddress> remaining = new ArrayList<>(coordinators);
      while (!remaining.isEmpty()) {
        CoordinatorAddress coordinator = removeBestCandidate(remaining);
        try {
          return attempt.sendTo(coordinator);
        } catch (IOException e) {
          failureNanosById.put(coordinator.id(), System.nanoTime());
          failures.put(coordinator.id() + " at " + coordinator.address(), e);
        } catch (HttpException e) {
          // An older follower also lacks a route that the leader may have.
          if (lacksRoute(e) && isLeader(coordinator)) {
            throw new AdminException(
                Code.API_VERSION_MISMATCH,
                "The leader runs an older release without " + path + ". Upgrade the coordinators");
          }
          AdminException error = AdminException.fromHttpException(e);
          if (error.getCode() != Code.UNAVAILABLE && findLeaderId(e) == null && !lacksRoute(e)) {
            throw error;
          }
          failures.put(coordinator.id(), e);
        }
      }

      if (System.nanoTime() - startNanos >= retryTimeout.toNanos()
          || failures.values().stream().allMatch(ConnectException.class::isInstance)) {
        throw createUnavailableError(failures);
      }
      sleepBeforeRetry(RETRY_DELAY);
    }
  }

  static void sleepBeforeRetry(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AdminException(Code.INTERNAL_ERROR, "Interrupted while waiting for a coordinator");
    }
  }

  private byte[] sendToCoordinator(
      CoordinatorAddress coordinator, String path, String querySuffix, @Nullable Object body)
      throws IOException {
    String method = body == null ? "GET" : "POST";
    String target = CoordinatorApi.addVersion(path) + querySuffix;
    failureNanosById.remove(coordinator.id());
    try {
      byte[] response =
          client.sendRequest(method, coordinator.address(), target, body, REQUEST_TIMEOUT);
      preferredId = coordinator.id();
      return response;
    } catch (HttpException e) {
      String leaderId = findLeaderId(e);
      if (leaderId == null) {
        throw e;
      }
      preferredId = leaderId;
      if (!isSuspected(leaderId) || !path.startsWith(CoordinatorApi.HEARTBEAT_PATH)) {
        throw e;
      }
      // The follower reaches a leader that this process may not reach.
      String relayTarget = target + "&" + CoordinatorApi.RELAY_PARAMETER;
      return client.sendRequest(method, coordinator.address(), relayTarget, body, REQUEST_TIMEOUT);
    }
  }

  private CoordinatorAddress removeBestCandidate(List<CoordinatorAddress> candidates) {
    CoordinatorAddress best =
        candidates.stream()
            .min(
                Comparator.comparing((CoordinatorAddress candidate) -> isSuspected(candidate.id()))
                    .thenComparing(candidate -> !candidate.id().equals(preferredId)))
            .orElseThrow();
    candidates.remove(best);
    return best;
  }

  private boolean isSuspected(String coordinatorId) {
    Long failureNanos = failureNanosById.get(coordinatorId);
    return failureNanos != null && System.nanoTime() - failureNanos < SUSPICION_PERIOD.toNanos();
  }

  private boolean isLeader(CoordinatorAddress coordinator) {
    String path = CoordinatorApi.addVersion(CoordinatorApi.COORDINATOR_PATH);
    try {
      return client
              .getJson(coordinator.address(), path, CoordinatorStatus.class, REQUEST_TIMEOUT)
              .role()
          == CoordinatorRole.LEADER;
    } catch (IOException | HttpException e) {
      return false; // The next attempt asks again.
    }
  }

  private static boolean lacksRoute(Exception failure) {
    return failure instanceof HttpException error
        && error.getCode().equals(HttpService.UNKNOWN_PATH_CODE);
  }

  private static @Nullable String findLeaderId(HttpException error) {
    return error.getCode().equals(CoordinatorApi.NOT_LEADER_CODE)
        ? error.getDetails().get(CoordinatorApi.LEADER_DETAIL)
        : null;
  }

  private static AdminException createUnavailableError(Map<String, Exception> failures) {
    for (Map.Entry<String, Exception> failure : failures.entrySet()) {
      if (failure.getValue() instanceof HttpException error
          && error.getDetails().containsKey(CoordinatorApi.IS_LEADER_DETAIL)) {
        return new AdminException(
            Code.UNAVAILABLE,
            "The leader, %s, could not complete the request: %s"
                .formatted(failure.getKey(), error.getMessage()));
      }
    }
    return new AdminException(
        Code.UNAVAILABLE,
        failures.entrySet().stream()
            .map(failure ->
                failure.getKey()
                    + ": "
                    + (lacksRoute(failure.getValue())
                        ? "it runs an older release; upgrade it"
                        : Errors.describe(failure.getValue())))
            .collect(Collectors.joining("; ", "No coordinator leader answered. ", "")));
  }
}
