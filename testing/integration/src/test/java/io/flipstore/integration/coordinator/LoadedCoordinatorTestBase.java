package io.flipstore.integration.coordinator;

import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.load.BenchDriver;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** Runs each test under checked load, and fails it on any wrong answer or failed lookup. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class LoadedCoordinatorTestBase {
  CoordinatorCluster cluster;
  BenchDriver driver;

  @BeforeAll
  void startCluster() throws Exception {
    cluster = new CoordinatorCluster(getClass().getSimpleName());
  }

  @BeforeEach
  void startLoad() throws IOException {
    cluster.waitForFullQuorum();
    driver = cluster.startTable();
  }

  @AfterEach
  void checkLoad() throws IOException {
    cluster.finishTable();
  }

  @AfterAll
  void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  final PublishRequest createRequest(int generation) throws IOException {
    return PublishRequest.create(
        cluster.getTable(), BuildId.parse(driver.buildGeneration(generation).getFirst().buildId()));
  }

  final SwapWaiter createWaiter() {
    return new SwapWaiter(cluster.client, Duration.ofMinutes(2), _ -> {});
  }

  final SwapOutcome waitForOutcome(long version) {
    return createWaiter().waitForOutcome(cluster.getTable(), version, _ -> {}).outcome();
  }
}
