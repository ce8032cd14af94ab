package io.flipstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.status.ProcessStatus;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ResignationCheckTest {
  private static final CoordinatorStatus LEADER = createStatus(CoordinatorRole.LEADER, null);
  private static final CoordinatorStatus FOLLOWER = createStatus(CoordinatorRole.FOLLOWER, null);

  private List<CoordinatorStatus> coordinators = List.of(LEADER, FOLLOWER, FOLLOWER);
  private Instant expiry = Instant.MAX;
  private CompletableFuture<Boolean> probe = CompletableFuture.completedFuture(true);
  private final ResignationCheck check =
      new ResignationCheck(() -> coordinators, () -> Optional.of(expiry), () -> probe);

  @Test
  void resignsOnlyOnceOneWriteExceedsTheTimeout() {
    for (int count = 0; count < 3; count++) {
      probe.complete(true);
      probe = new CompletableFuture<>();
      assertThat(runChecks(ResignationCheck.DISK_TIMEOUT.toSeconds())).isNull();
    }

    assertThat(runChecks(1)).contains("data directory");
  }

  @Test
  void keepsLeadingIfTheOthersAreNoMajority() {
    probe = new CompletableFuture<>();
    expiry = Instant.EPOCH;

    coordinators = List.of(LEADER, FOLLOWER, createStatus(CoordinatorRole.UNREACHABLE, null));
    assertThat(runChecks(100)).isNull();
    coordinators = List.of(LEADER);
    assertThat(runChecks(100)).isNull();
  }

  @Test
  void resignsOnceItsCertificateHasExpired() {
    assertThat(runChecks(100)).isNull();
    expiry = Instant.now().minusSeconds(1);

    assertThat(runChecks(1)).contains("certificate expired");
  }

  @Test
  void waitsForCertificatesThatMayExpireTogether() {
    coordinators =
        List.of(LEADER, FOLLOWER, createStatus(CoordinatorRole.FOLLOWER, "expires soon"));
    expiry = Instant.now().minusSeconds(1);
    assertThat(runChecks(1)).isNull();

    expiry = expiry.minus(ResignationCheck.JOINT_EXPIRY_PERIOD);
    assertThat(runChecks(1)).contains("certificate expired");
  }

  @Test
  void resignsOnlyIfItAloneKeepsFailingToReadTheBucket() {
    for (int count = 0; count < 100; count++) {
      check.runBucketCheck(count % ResignationCheck.BUCKET_FAILURE_COUNT == 0, _ -> true);
    }
    assertThat(check.findReason()).isNull();
    coordinators = List.of(LEADER, FOLLOWER, createStatus(CoordinatorRole.UNREACHABLE, null));
    assertThat(runFailingBucketChecks(_ -> true)).isNull();
    CoordinatorStatus cutOff =
        new CoordinatorStatus(
            "other", "cut-off:1", CoordinatorRole.FOLLOWER, null, FOLLOWER.process());
    coordinators = List.of(LEADER, FOLLOWER, cutOff);
    assertThat(runFailingBucketChecks(FOLLOWER.address()::equals)).isNull();

    assertThat(runFailingBucketChecks(_ -> true)).contains("bucket");
  }

  private String runFailingBucketChecks(Predicate<String> isReadableAtAddress) {
    for (int count = 0; count < ResignationCheck.BUCKET_FAILURE_COUNT; count++) {
      check.runBucketCheck(false, isReadableAtAddress);
    }
    return check.findReason();
  }

  private String runChecks(long checkCount) {
    for (long count = 0; count < checkCount; count++) {
      check.runCheck();
    }
    return check.findReason();
  }

  private static CoordinatorStatus createStatus(CoordinatorRole role, String certificateProblem) {
    return new CoordinatorStatus(
        "id", "host:1", role, null, new ProcessStatus("1", false, certificateProblem, 0));
  }
}
