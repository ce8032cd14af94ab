package io.flipstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.IdempotencyKey;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.UnrecordedRollback;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands against a mock leader that has only the routes of release 0.2.0 or 0.3.0. */
class EarlierLeaderTest extends MockLeaderFixture {
  private static final String TABLE_PATH = CoordinatorApi.TABLES_PATH + "scores";
  private static final BuildId BUILD_ID = new BuildId(1);

  private final List<ObjectNode> unstageRequests = new CopyOnWriteArrayList<>();

  EarlierLeaderTest() throws IOException {}

  @Test
  void unstageWithABuildIdFailsUnderRelease020() throws IOException {
    addUnstageRoutes(/* hasStagedBuild= */ true);

    assertThat(runCommand("unstage scores " + BUILD_ID)).isEqualTo(1);

    assertThat(stderr.toString()).contains("Upgrade the coordinators");
    assertThat(unstageRequests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"unstage scores", "unstage scores 0000000000000001"})
  void unstageWithoutAStagedBuildSendsNothingToRelease020(String command) throws IOException {
    addUnstageRoutes(/* hasStagedBuild= */ false);

    assertThat(runCommand(command)).as(stderr::toString).isZero();

    assertThat(unstageRequests).isEmpty();
  }

  @Test
  void unstageWithoutABuildIdSucceedsUnderRelease020() throws IOException {
    addUnstageRoutes(/* hasStagedBuild= */ true);

    assertThat(runCommand("unstage scores")).as(stderr::toString).isZero();

    assertThat(unstageRequests).hasSize(1);
  }

  @Test
  void unstageWithABuildIdSucceedsUnderRelease030() throws IOException {
    addUnstageRoutes(/* hasStagedBuild= */ true);
    addDatasetRoute();

    assertThat(runCommand("unstage scores " + BUILD_ID)).as(stderr::toString).isZero();

    assertThat(unstageRequests)
        .extracting(request -> request.get("build_id").asText())
        .containsExactly(BUILD_ID.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackUsesTheKeyThatARestoreStored(boolean isDigestStored) throws IOException {
    String storedKey = isDigestStored ? UnrecordedRollback.digestKey("job") : "job";
    List<String> rollbackKeys = new CopyOnWriteArrayList<>();
    PublishResult result =
        PublishResult.create("scores", BUILD_ID, PublishResult.State.REJECTED, "mock");
    addDatasetRoute();
    leader.addRoute(
        "POST",
        CoordinatorApi.FIND_PUBLISH_PATH,
        exchange -> {
          if (exchange.readJson(IdempotencyKey.class).idempotencyKey().equals(storedKey)) {
            exchange.sendJson(200, result);
          }
        });
    leader.addRoute(
        "POST",
        CoordinatorApi.ROLLBACK_PATH,
        exchange -> {
          rollbackKeys.add(exchange.readJson(RollbackRequest.class).idempotencyKey());
          exchange.sendJson(200, result);
        });

    runCommand("rollback scores --idempotency-key job");

    assertThat(rollbackKeys).as(stderr::toString).containsExactly(storedKey);
  }

  private void addUnstageRoutes(boolean hasStagedBuild) {
    Map<String, Object> status = new HashMap<>(Map.of("name", "scores"));
    if (hasStagedBuild) {
      status.put("staged_build", Map.of("build_id", BUILD_ID));
    }
    leader.addRoute("GET", TABLE_PATH, exchange -> exchange.sendJson(200, status));
    leader.addRoute(
        "POST",
        TABLE_PATH + "/unstage",
        exchange -> {
          unstageRequests.add(exchange.readJson(ObjectNode.class));
          exchange.sendJson(200, Map.of());
        });
  }

  /** Release 0.2.0 lacks this route. */
  private void addDatasetRoute() {
    leader.addRoute(
        "GET",
        CoordinatorApi.DATASETS_PATH + "{name}",
        _ -> {
          throw new AdminException(AdminException.Code.NOT_FOUND, "Unknown dataset")
              .toHttpException();
        });
  }
}
