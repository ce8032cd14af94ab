package io.flipstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.Replacement;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The table {@code left} is dropped while a command waits for version 2 of its dataset. */
class DatasetOutcomeTest extends MockLeaderFixture {
  private static final BuildId BUILD_ID = new BuildId(1);

  DatasetOutcomeTest() throws IOException {}

  @ParameterizedTest
  @CsvSource({
    "dataset publish pair left=0000000000000001 right=0000000000000001, 0",
    "dataset publish pair left=0000000000000001, 1",
    "dataset rollback pair, 0",
    "rollback left, 1"
  })
  void commandFailsOnlyIfItNamedNoOtherTable(String command, int expectedExitCode)
      throws IOException {
    PublishResult result =
        new PublishResult("left", BUILD_ID, PublishResult.State.PUBLISHED, 2L, null, 0, 0, 0);
    leader.addJsonRoute("POST", CoordinatorApi.PUBLISH_DATASET_PATH, _ -> result);
    leader.addJsonRoute("POST", CoordinatorApi.ROLLBACK_PATH, _ -> result);
    Map<String, Object> live =
        Map.of(
            "table",
            "right",
            "version",
            2,
            "dataset",
            "pair",
            "dataset_builds",
            Map.of("right", BUILD_ID),
            "outcome",
            SwapOutcome.LIVE);
    Map<String, Object> dropped = new HashMap<>(live);
    dropped.put("table", "left");
    dropped.put("replacement", new Replacement(SwapOutcome.DROPPED, "mock"));
    leader.addJsonRoute("GET", CoordinatorApi.TABLES_PATH + "left/versions/2", _ -> dropped);
    leader.addJsonRoute("GET", CoordinatorApi.TABLES_PATH + "right/versions/2", _ -> live);

    assertThat(runCommand(command + " --wait")).as(stderr::toString).isEqualTo(expectedExitCode);
    assertThat(stderr.toString().contains("was dropped")).isEqualTo(expectedExitCode == 1);
  }
}
