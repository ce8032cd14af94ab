package io.flipstore.integration.server;

import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.integration.server.FaultyProxy.Fault;
import io.flipstore.load.BenchDriver;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each test under load, and asserts that no lookup failed or got a wrong answer. */
@ParameterizedClass(name = "{0} groups per zone")
@ValueSource(ints = {2, 1})
abstract class MaskedFaultFixture {
  static final String SERVER = "server-a-0";

  static LoadedCluster cluster;

  @Parameter int groupsPerZone;
  BenchDriver driver;

  @BeforeParameterizedClassInvocation
  static void startCluster(int groupsPerZone) throws Exception {
    cluster =
        new LoadedCluster(
            groupsPerZone,
            "server.progress_timeout=1s",
            "swap.repair_grace_period=3s",
            "swap.straggler_timeout=2s",
            "swap.turn_duration=3s");
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void startLoad() throws IOException {
    driver = cluster.startTable();
  }

  @AfterEach
  void checkLoad() throws Exception {
    cluster.setBlobFault(Fault.NONE);
    cluster.nodes.startAllNodes();
    cluster.getServerIds().forEach(id -> cluster.waitForHealth(id, ServerHealth.SERVING));
    cluster.waitForAllCopies();
    cluster.waitForAnswers();
    cluster.finishTableWithoutErrors();
  }
}
