package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;

/** Zones that join, leave and are replaced fail no lookup, and hold back no swap. */
record ZoneScenarios(Cluster cluster, Operator operator, Load load) {
  /** The new zone can download nothing at first, and in the end is the only one left. */
  @Scenario
  void joinZoneDuringSwap() {
    cluster.addServer("server-d-0", "d");
    cluster.partitionNodes("server-d", "blob-service");
    for (String zone : new String[] {"a", "b", "c"}) {
      cluster.partitionNodes("server-d", "server-" + zone);
    }
    cluster.launchNodes("server-d");
    waitForState("d", "filling");
    operator.completeSwap(SECOND);
    load.expectServed(SECOND);
    expectTrue(getState("d").equals("filling"), "a filling zone d, got " + getState("d"));

    cluster.healNetwork();
    waitForState("d", "active");
    cluster.waitUntilReady("server-d");
    cluster.stopNodes("server-a", "server-b", "server-c");
    load.expectServed(SECOND);
  }

  @Scenario(groupsPerZone = {1, 2})
  void removeZoneDuringSwap() {
    long version = operator.startSwap(SECOND);
    operator.runCommand("zone", "remove", "c", "--wait");
    expectTrue(
        cluster.findFiles("server-c*.partition").isEmpty(),
        "no partition file in the removed zone");
    cluster.killNodes("server-c");
    operator.watchVersion(version).expectSuccess();
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST);
  }

  /** The zone's coordinator is lost with it. */
  @Scenario(coordinatorCount = 3)
  void replaceLostZone() {
    cluster.killNodes("server-c", "coordinator-2");
    cluster.eraseDisks("server-c");
    long version = operator.startSwap(SECOND);
    waitUntil(
        "the lost zone is removed",
        () -> operator.startCommand("zone", "remove", "c", "--wait").isSuccessful());
    operator.watchVersion(version).expectSuccess();
    load.expectServed(SECOND);

    cluster.startNodes("server-c");
    waitForState("c", "active");
    operator.completeSwap(THIRD);
    cluster.stopNodes("server-a", "server-b");
    load.expectServed(THIRD);
  }

  private void waitForState(String zone, String state) {
    waitUntil("zone " + zone + " is " + state, () -> getState(zone).equals(state));
  }

  private String getState(String zone) {
    return operator
        .runCommand("status")
        .required("zones")
        .valueStream()
        .filter(status -> status.required("name").asText().equals(zone))
        .map(status -> status.required("state").asText())
        .findAny()
        .orElse("unknown");
  }
}
