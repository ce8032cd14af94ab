package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.util.stream.IntStream;

/** The canary check must evaluate the build, and not the traffic or one server. */
record CanaryScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(groupsPerZone = 2, coordinatorCount = 3)
  void killLeaderDuringCanary() {
    // At this lower rate, the leader dies before it has counted enough lookups to decide.
    load.getCallers().setBatchKeyCount(1);
    load.expectServed(FIRST);
    String leader = cluster.findLeader();
    long version = operator.startSwap(SECOND.withPresentPercent(5));
    Command wait = operator.watchVersion(version);
    waitUntil(
        "the first flip or the outcome", () -> load.hasReadVersion(version) || !wait.isRunning());
    cluster.killNodes(leader);
    wait.expectFailure();
    load.expectServed(FIRST);
  }

  @Scenario(groupsPerZone = 2, settings = "lookup.cache_size=0")
  void damageServerDuringCanary() {
    long version = startCanary();
    cluster.partitionNodes("server-a-0", "blob-service");
    cluster.getDisk("server-a-0").damageFiles(operator.getBuildId(SECOND) + "*.partition");
    load.getCallers().sendBulkBatches("a", 1, 0);
    operator.watchVersion(version).expectSuccess();
    load.expectServed(SECOND);
  }

  @Scenario
  void requestAbsentKeysDuringCanary() {
    long version = startCanary();
    load.getCallers().sendBulkBatches("a", 8, SECOND.rowCount());
    operator.watchVersion(version).expectSuccess();
    load.expectServed(SECOND);
  }

  /** The table's only reader polls one key that the new build lacks. */
  @Scenario
  void pollRemovedKeyDuringCanary() {
    Content next = OTHER.withGeneration(2);
    String removedKey =
        IntStream.range(0, Content.QUERIED_KEY_COUNT)
            .mapToObj(Content::getKey)
            .filter(key -> OTHER.getValue(key) != null && next.getValue(key) == null)
            .findFirst()
            .orElseThrow();
    operator.completeSwap(OTHER);
    operator.runCommand("policy", OTHER.table(), "--soak-time=5s");
    load.getCallers().startPollingCaller("a", OTHER.table(), removedKey);
    operator.completeSwap(next);
  }

  private long startCanary() {
    operator.runCommand("policy", TABLE, "--soak-time=8s");
    long version = operator.startSwap(SECOND);
    load.waitForFirstFlip(version);
    return version;
  }
}
