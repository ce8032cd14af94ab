package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.IdentityGraph;
import io.flipstore.promisecheck.load.Load;
import java.time.Duration;

/**
 * Scenarios that must fail. Each makes a real cluster break a promise, through a documented waiver
 * or an unrecorded action, and so tests the recorder together with the checker.
 */
record PlantedViolations(Cluster cluster, Operator operator, Load load) {
  /** Breaks P1 with rows that are not recorded as published, and P4 with an undeclared outage. */
  @Scenario
  void plantWrongRowsAndOutage() {
    operator.runCommand("push", TABLE, operator.writeInput(SECOND));
    load.expectServed(SECOND);
    cluster.killNodes("server");
    load.expectErrors(TABLE, ".");
  }

  /** Breaks the chains with a version that renumbers only one of the two tables. */
  @Scenario
  void plantMismatchedChain() {
    operator.createDataset();
    operator.refreshDataset(1, "--wait");
    load.startChains(1);
    operator.completeSwap(IdentityGraph.getContent(IdentityGraph.PERSON_IDS, 2), "--if-version=1");
  }

  /** Breaks P3 with a lease override, and P2 with a gateway that keeps no floor. */
  @Scenario(deadlineSeconds = 30, gatewayZones = "a")
  void plantStaleVersion() {
    load.allowErrors();
    cluster.partitionNodes("server-c", "coordinator");
    sleepFor(Duration.ofSeconds(3));
    operator.runCommand("override-leases", "--duration=1h", "--reason=planted violation");
    operator.startSwap(SECOND);
    sleepFor(cluster.getSwapDeadline());
    load.expectServed(SECOND, "gateway");
    cluster.killNodes("gateway", "server-a", "server-b");
    cluster.getNode("gateway-a").addSetting("gateway.shared=true");
    cluster.getNode("gateway-a").addSetting("gateway.require_version_token=false");
    cluster.eraseDisks("gateway");
    cluster.launchNodes("gateway");
    load.expectServed(FIRST, "gateway");
  }
}
