package io.flipstore.adminapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LeaderConnectionTest {
  private static final Configuration CONFIGURATION = Configuration.createEmpty();

  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<String> calledIds = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void followsRedirectAndRemembersTheLeader() throws IOException {
    LeaderConnection connection =
        createConnection(
            startFollower("first", "third"),
            startFollower("second", "third"),
            startLeader("third"));

    sendRequest(connection);
    sendRequest(connection);

    assertThat(calledIds).containsExactly("first", "third", "third");
  }

  @Test
  void unresponsiveCoordinatorIsTriedOnce() throws IOException {
    CoordinatorAddress unresponsive =
        startCoordinator("unresponsive", _ -> Thread.sleep(Duration.ofHours(1)));
    LeaderConnection connection =
        createConnection(
            unresponsive, startFollower("stale", "unresponsive"), startLeader("leader"));

    sendRequest(connection);
    sendRequest(connection);

    assertThat(calledIds).containsExactly("unresponsive", "stale", "leader", "leader");
  }

  @Test
  void refusalIsNotRetried() throws IOException {
    LeaderConnection connection =
        createConnection(
            startFailing("first", AdminException.Code.REJECTED, "frozen"), startLeader("second"));

    assertThatThrownBy(() -> sendRequest(connection))
        .isInstanceOfSatisfying(
            AdminException.class,
            error -> assertThat(error.getCode()).isEqualTo(AdminException.Code.REJECTED))
        .hasMessage("frozen");
    assertThat(calledIds).containsExactly("first");
  }

  @Test
  void errorWithoutLeaderGivesEachCoordinatorsReason() throws IOException {
    LeaderConnection connection =
        createConnection(
            startFailing("first", AdminException.Code.UNAVAILABLE, "gated"),
            startFailing("second", AdminException.Code.UNAVAILABLE, "electing"));

    assertThatThrownBy(() -> sendRequest(connection))
        .hasMessage("No coordinator leader answered. first: gated; second: electing");
  }

  @Test
  void leaderThatCannotCompleteTheRequestIsNamed() throws IOException {
    CoordinatorAddress leader =
        startCoordinator(
            "second",
            _ -> {
              throw new HttpException(
                  503,
                  "unavailable",
                  "slow bucket",
                  Map.of(CoordinatorApi.IS_LEADER_DETAIL, "true"));
            });

    assertThatThrownBy(
            () -> sendRequest(createConnection(startFollower("first", "second"), leader)))
        .hasMessage("The leader, second, could not complete the request: slow bucket");
  }

  @Test
  void olderFollowerIsSkipped() throws IOException {
    sendRequest(
        createConnection(startOlderRelease(CoordinatorRole.FOLLOWER), startLeader("leader")));

    assertThat(calledIds).containsExactly("leader");
  }

  @Test
  void olderLeaderIsReportedWithoutARedirectToIt() throws IOException {
    LeaderConnection connection =
        createConnection(
            startFailing("newer", AdminException.Code.UNAVAILABLE, "gated"),
            startOlderRelease(CoordinatorRole.LEADER));

    assertThatThrownBy(() -> sendRequest(connection))
        .hasMessageEndingWith("Upgrade the coordinators");
  }

  /** Starts a coordinator without the route that {@link #sendRequest} calls. */
  private CoordinatorAddress startOlderRelease(CoordinatorRole role) throws IOException {
    return startService(
        "older",
        CoordinatorApi.COORDINATOR_PATH,
        exchange -> exchange.sendJson(200, Map.of("role", role)));
  }

  private static void sendRequest(LeaderConnection connection) {
    connection.sendRequest(CoordinatorApi.STATUS_PATH, null, Duration.ZERO);
  }

  private static LeaderConnection createConnection(CoordinatorAddress... coordinators) {
    return new LeaderConnection(new ServiceClient(CONFIGURATION), List.of(coordinators));
  }

  private CoordinatorAddress startLeader(String id) throws IOException {
    return startCoordinator(id, _ -> {});
  }

  private CoordinatorAddress startFollower(String id, String leaderId) throws IOException {
    return startCoordinator(
        id,
        _ -> {
          throw new HttpException(
              421,
              CoordinatorApi.NOT_LEADER_CODE,
              "",
              Map.of(CoordinatorApi.LEADER_DETAIL, leaderId));
        });
  }

  private CoordinatorAddress startFailing(String id, AdminException.Code code, String message)
      throws IOException {
    return startCoordinator(
        id,
        _ -> {
          throw new AdminException(code, message).toHttpException();
        });
  }

  private CoordinatorAddress startCoordinator(String id, HttpService.Handler handler)
      throws IOException {
    return startService(
        id,
        CoordinatorApi.STATUS_PATH,
        exchange -> {
          calledIds.add(id);
          handler.handle(exchange);
        });
  }

  private CoordinatorAddress startService(String id, String path, HttpService.Handler handler)
      throws IOException {
    TokenStore tokens = TokenStore.open(CONFIGURATION);
    HttpService service =
        new HttpService(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, tokens);
    resources.addAll(List.of(service, tokens));
    service.addRoute("GET", path, handler);
    service.start();
    return new CoordinatorAddress(id, "127.0.0.1:" + service.getAddress().getPort());
  }
}
