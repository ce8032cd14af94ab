package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.PipelineTest.runRefresh;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Has its own cluster, because {@code refresh.sh} has fixed dataset and table names. */
class RefreshFailureTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options ->
          options
              .serversPerZone(1)
              .groupsPerZone(1)
              .addOverrides("swap.settle_time=300ms", "swap.drain_time=100ms"));

  @TempDir Path directory;

  @Test
  void rejectedPublishUnstagesBothBuildsAndRetryReusesThem() throws Exception {
    Path config = CLUSTER.getLocalCluster().getConfigFile();
    Path cookies = Files.writeString(directory.resolve("cookies.csv"), "cookie,person\nabc,17\n");
    Path segments = Files.writeString(directory.resolve("segments.csv"), "person,value\n17,golf\n");
    runRefresh(config, "run-1", cookies, segments).assertSuccess();
    CLUSTER.runInProcess("freeze identity").assertSuccess();

    CommandResult failure = runRefresh(config, "run-2", cookies, segments).assertExitCode(1);

    assertThat(failure.stdout())
        .contains("of table cookies is staged", "of table segments is staged");
    assertThat(failure.stderr()).contains("frozen");
    assertNothingStagedAndVersionLive(1);

    CLUSTER.runInProcess("unfreeze identity").assertSuccess();
    Files.delete(cookies);
    Files.delete(segments);
    runRefresh(config, "run-2", cookies, segments).assertSuccess();

    assertNothingStagedAndVersionLive(2);
  }

  private static void assertNothingStagedAndVersionLive(int expectedVersion) throws IOException {
    JsonNode dataset = CLUSTER.runInProcess("versions identity --json").assertSuccess().parseJson();
    assertThat(dataset.get("tables"))
        .hasSize(2)
        .allSatisfy(table -> {
          assertThat(table.get("staged_build").isNull()).as("staged_build of %s", table).isTrue();
          assertThat(table.get("active_versions"))
              .isNotEmpty()
              .allMatch(version -> version.asInt() == expectedVersion);
        });
  }
}
