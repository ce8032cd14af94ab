package io.flipstore.simulation;

import static io.flipstore.simulation.Invariant.LIVENESS;
import static io.flipstore.simulation.Invariant.P1_ONE_PUBLISHED_BUILD;
import static io.flipstore.simulation.Invariant.P2_MONOTONIC_VERSIONS;
import static io.flipstore.simulation.Invariant.P3_DEADLINE;
import static io.flipstore.simulation.Invariant.P4_ZONE_COVERAGE;
import static io.flipstore.simulation.Invariant.UNIQUE_IDENTITY;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.CodeBuilder;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that the simulation detects the loss of each safety rule. A rule is removed by replacing
 * one method's bytecode in a separate class loader, so the product has no switch for it.
 */
class SafetyRuleRemovalTest {
  enum Body {
    DO_NOTHING,
    RETURN_TRUE,
    RETURN_FALSE,
    RETURN_NULL,
    RETURN_ONE_DAY,
    RETURN_FIRST_ARGUMENT;

    void writeCode(CodeBuilder code) {
      switch (this) {
        case DO_NOTHING -> code.return_();
        case RETURN_NULL -> code.aconst_null().areturn();
        case RETURN_TRUE -> code.iconst_1().ireturn();
        case RETURN_FALSE -> code.iconst_0().ireturn();
        case RETURN_ONE_DAY -> code.loadConstant(86_400_000L).lreturn();
        case RETURN_FIRST_ARGUMENT -> code.lload(code.parameterSlot(0)).lreturn();
      }
    }
  }

  record Removal(
      String className, String methodName, Body body, Invariant invariant, long firstSeed) {
    Removal(String className, String methodName, Body body, Invariant invariant) {
      this(className, methodName, body, invariant, 0);
    }

    @Override
    public String toString() {
      return className + "." + methodName;
    }
  }

  static List<Removal> getRemovals() {
    return List.of(
        new Removal(
            "reconciler.restore.StateRestorer",
            "skipUnseenVersions",
            Body.RETURN_FIRST_ARGUMENT,
            P1_ONE_PUBLISHED_BUILD),
        new Removal(
            "client.embedding.VersionRule", "tryDeliver", Body.RETURN_TRUE, P2_MONOTONIC_VERSIONS),
        new Removal(
            "reconciler.rollout.Announcements",
            "isAcknowledged",
            Body.RETURN_TRUE,
            P2_MONOTONIC_VERSIONS,
            FaultSimulation.FIRST_SPLIT_SEED),
        new Removal("server.cluster.LeaseTable", "isValid", Body.RETURN_TRUE, P3_DEADLINE),
        new Removal(
            "reconciler.rollout.LeaseIssuer",
            "getDurationMillis",
            Body.RETURN_ONE_DAY,
            P3_DEADLINE),
        new Removal("reconciler.rollout.Expiry", "limitTo", Body.DO_NOTHING, P3_DEADLINE),
        new Removal("reconciler.rollout.Expiry", "markInherited", Body.DO_NOTHING, P3_DEADLINE),
        new Removal(
            "reconciler.rollout.Coverage", "isComplete", Body.RETURN_TRUE, P4_ZONE_COVERAGE),
        new Removal(
            "reconciler.rollout.DownloadPhase", "isBlocking", Body.RETURN_FALSE, P4_ZONE_COVERAGE),
        new Removal("reconciler.rollout.Rollout", "isExpiring", Body.RETURN_TRUE, P4_ZONE_COVERAGE),
        new Removal(
            "reconciler.rollout.Rollbacks",
            "rollBackAutomatically",
            Body.DO_NOTHING,
            P4_ZONE_COVERAGE),
        new Removal(
            "reconciler.placement.Repairer",
            "canKeepPartition",
            Body.RETURN_TRUE,
            P4_ZONE_COVERAGE),
        new Removal(
            "reconciler.placement.Repairer",
            "canRemoveReplicas",
            Body.RETURN_TRUE,
            P4_ZONE_COVERAGE),
        new Removal(
            "reconciler.rollout.Retirement", "hasDrained", Body.RETURN_TRUE, P4_ZONE_COVERAGE),
        new Removal(
            "reconciler.membership.ServerOperations",
            "isServedByOther",
            Body.RETURN_TRUE,
            P4_ZONE_COVERAGE),
        new Removal(
            "reconciler.membership.HeartbeatProcessor",
            "mayHoldIdentity",
            Body.RETURN_TRUE,
            UNIQUE_IDENTITY),
        new Removal("reconciler.placement.TurnScheduler", "hasWork", Body.RETURN_FALSE, LIVENESS),
        new Removal(
            "reconciler.rollout.LeaseIssuer",
            "isIncomplete",
            Body.RETURN_FALSE,
            P1_ONE_PUBLISHED_BUILD),
        new Removal(
            "reconciler.rollout.Table",
            "isJoining",
            Body.RETURN_FALSE,
            Invariant.DATASET_CONSISTENCY,
            FaultSimulation.FIRST_DATASET_SEED),
        new Removal(
            "reconciler.RequestTickets",
            "isExpired",
            Body.RETURN_FALSE,
            Invariant.NO_LATE_EFFECT,
            FaultSimulation.FIRST_COMMAND_SEED),
        new Removal(
            "reconciler.rollout.Version",
            "addAliasKey",
            Body.DO_NOTHING,
            Invariant.KEY_IDENTITY,
            FaultSimulation.FIRST_COMMAND_SEED),
        new Removal(
            "reconciler.rollout.DatasetVersion",
            "isCancelled",
            Body.RETURN_FALSE,
            Invariant.ROLLBACK_TARGET,
            FaultSimulation.FIRST_COMMAND_SEED),
        new Removal(
            "reconciler.rollout.Rollout",
            "checkCanary",
            Body.DO_NOTHING,
            Invariant.CANARY_EVALUATED,
            FaultSimulation.FIRST_COMMAND_SEED),
        new Removal(
            "reconciler.rollout.DownloadPhase",
            "isDeadlineUnknown",
            Body.RETURN_FALSE,
            Invariant.SAVED_VERSION_KEPT,
            FaultSimulation.FIRST_COMMAND_SEED),
        new Removal(
            "reconciler.rollout.DatasetVersion",
            "isVerified",
            Body.RETURN_TRUE,
            Invariant.DEFAULT_TARGET_WAS_LIVE),
        new Removal(
            "reconciler.membership.ZoneLifecycle",
            "findMissingData",
            Body.RETURN_NULL,
            Invariant.ZONE_LIFE_CYCLE,
            FaultSimulation.FIRST_ZONE_SEED),
        new Removal(
            "reconciler.membership.ZoneLifecycle",
            "findUnreleasedServer",
            Body.RETURN_NULL,
            Invariant.ZONE_LIFE_CYCLE,
            FaultSimulation.FIRST_ZONE_SEED),
        new Removal(
            "reconciler.membership.HeartbeatProcessor",
            "supportsFeatureLevel",
            Body.RETURN_TRUE,
            Invariant.FEATURE_LEVEL,
            FaultSimulation.FIRST_ZONE_SEED),
        new Removal(
            "reconciler.Withdrawal",
            "isPending",
            Body.RETURN_FALSE,
            Invariant.SUPPRESSED_KEY_ABSENT,
            FaultSimulation.FIRST_SUPPRESSION_SEED),

        // These rules live in code that does I/O, so they are removed from the simulation's models.
        new Removal(
            "simulation.SimulatedCommand",
            "redeemTicket",
            Body.RETURN_TRUE,
            Invariant.NO_LATE_EFFECT,
            FaultSimulation.FIRST_COMMAND_SEED),
        new Removal(
            "simulation.SimulatedServer",
            "holdsPartition",
            Body.RETURN_TRUE,
            P1_ONE_PUBLISHED_BUILD),
        new Removal(
            "simulation.SimulatedServer",
            "getLeaseStartNanos",
            Body.RETURN_FIRST_ARGUMENT,
            P3_DEADLINE),
        new Removal("simulation.SimulatedCluster", "acceptsWrite", Body.RETURN_TRUE, P3_DEADLINE));
  }

  @ParameterizedTest
  @MethodSource("getRemovals")
  void simulationFailsWithoutRule(Removal removal) throws ReflectiveOperationException {
    ClassLoader loader =
        new MutatingClassLoader(
            "io.flipstore." + removal.className(), removal.methodName(), removal.body()::writeCode);
    LongFunction<?> simulation =
        (LongFunction<?>)
            loader.loadClass(FaultSimulation.class.getName()).getConstructor().newInstance();

    Optional<String> violation =
        LongStream.range(removal.firstSeed(), removal.firstSeed() + 2_000)
            .mapToObj(seed -> (Optional<?>) simulation.apply(seed))
            .flatMap(Optional::stream)
            .map(Object::toString)
            .filter(message -> message.startsWith(removal.invariant().name()))
            .findFirst();

    assertThat(violation).isPresent();
    System.out.println(removal + " -> " + violation.orElseThrow());
  }
}
