package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.FOURTH;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Disk;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** Builds are never confused. No substituted, incomplete or older build is served. */
record IntegrityScenarios(Cluster cluster, Operator operator, Load load) {
  private static final String BUILD_ID = "00000000000000aa";
  private static final String BUILD_ID_OPTION = "--build-id=" + BUILD_ID;
  private static final String SEED_OPTION = "--hash-seed=1";

  @Scenario
  void reuseBuildId() {
    operator.completeSwap(OTHER, BUILD_ID_OPTION, SEED_OPTION);
    load.addTable(OTHER);
    load.allowErrors();
    operator.runCommand("drop", OTHER.table(), "--yes");
    load.expectErrors(OTHER.table(), "unknown.?table");
    Content emails = FIRST.withTable("emails");
    pushWithUsedBuildId(emails);
    load.addTable(emails);

    operator.runCommand("purge", OTHER.table(), "--yes", "--wait");
    Content replacement = OTHER.withGeneration(2);
    pushWithUsedBuildId(replacement);
    load.expectRecovery(replacement, emails);
  }

  /** The product may refuse the id. If it accepts the id, it must serve the new rows. */
  private void pushWithUsedBuildId(Content content) {
    Command push = operator.tryPush(content, BUILD_ID_OPTION, SEED_OPTION, "--wait");
    if (!push.isSuccessful()) {
      push.expectFailure();
      expectTrue(
          push.getAllOutput()
              .matches("(?s).*(was already used by another build|already has a build with id).*"),
          "a refusal because of the build id: " + push);
      expectTrue(!push.getJson().hasNonNull("version"), "a refusal before any publish: " + push);
      operator.completeSwap(content);
    }
  }

  /**
   * The substitute has the same build id, keys and sizes, valid block checksums and only inline
   * values.
   */
  @Scenario(deadlineSeconds = 30)
  void substitutePartitionInBucket() throws IOException {
    Content original = SECOND.withPresentPercent(100).withRowCount(9);
    operator.buildContent(original, BUILD_ID_OPTION, SEED_OPTION, "--partitions=1");
    Disk bucket = cluster.getDisk("blob-service");
    Path file = bucket.findFiles(BUILD_ID + "/00000.partition").getFirst();
    operator.buildContent(
        original.withGeneration(3),
        BUILD_ID_OPTION,
        SEED_OPTION,
        "--partitions=1",
        "--set=blob_store.prefix=substitute");
    Files.write(
        file, Files.readAllBytes(bucket.findFiles("/substitute/*/00000.partition").getFirst()));

    operator.tryPublish(original, "--wait", "--force").expectFailure();
    operator.startCommand("verify", TABLE, BUILD_ID).expectFailure();
    load.expectServed(FIRST);
  }

  /** No server can download one partition of version 2, and no coordinator can roll it back. */
  @Scenario(deadlineSeconds = 40)
  void passDeadlineWithIncompleteSuccessor() {
    String buildId = operator.buildContent(SECOND);
    cluster.partitionNodes("server", "blob-service");
    operator.tryPublish(SECOND).expectSuccess();
    cluster.getDisk("blob-service").damageFiles(buildId + "/00007.");
    cluster.healNetwork();
    sleepFor(cluster.getSwapDeadline().dividedBy(2));
    load.allowErrors();
    cluster.killNodes("coordinator");
    sleepFor(cluster.getSwapDeadline().dividedBy(2).plusSeconds(3));
    expectTrue(!load.hasReadVersion(2), "no answer from the incomplete version 2");
    cluster.startNodes("coordinator");
    load.expectRecovery(FIRST);
  }

  @Scenario
  void publishOlderBuild() {
    operator.buildContent(SECOND);
    operator.completeSwap(THIRD);
    operator.tryPublish(SECOND).expectFailure();
    load.expectServed(THIRD);
  }

  @Scenario
  void pushOlderDataAfterUndatedPush() {
    operator.completeSwap(SECOND, "--data-time=" + Instant.now());
    operator.completeSwap(THIRD);
    operator.tryPush(FOURTH, "--data-time=2001-01-01").expectFailure();
    load.expectServed(THIRD);
  }

  @Scenario
  void pushFutureDataTime() {
    Command push = operator.tryPush(SECOND, "--data-time=2999-01-01");
    expectTrue(!push.isSuccessful(), "a refusal: " + push);
    operator.completeSwap(THIRD, "--data-time=" + Instant.now());
    load.expectServed(THIRD);
  }
}
