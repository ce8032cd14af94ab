package io.flipstore.simulation;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** Runs one seed: random operations under random faults, and then a check of recovery. */
public final class FaultSimulation implements LongFunction<Optional<String>> {
  private static final Duration DEADLINE = Duration.ofSeconds(60);
  private static final long FAULT_PERIOD_MILLIS = 150_000;

  /** Seeds from this one on restore from a bucket that has only the records of release 0.3.0. */
  static final long FIRST_RELEASED_BUCKET_SEED = 100_000_000;

  /** Seeds from this one on use a dataset of three tables, and lower ones only lone tables. */
  static final long FIRST_DATASET_SEED = 10_000_000;

  /** Seeds from this one up to the dataset seeds publish mostly builds with patches. */
  static final long FIRST_PATCH_SEED = 5_000_000;

  /** Seeds from this one up to the patch seeds also split the fleet. */
  static final long FIRST_SPLIT_SEED = 4_000_000;

  /**
   * Seeds from this one up to the split seeds add bad builds and delayed commands, and half of them
   * a dataset.
   */
  static final long FIRST_COMMAND_SEED = 3_000_000;

  /**
   * Seeds from this one up to the command seeds add and remove zones. Some of them also have a
   * dataset, fleet splits or the commands.
   */
  static final long FIRST_ZONE_SEED = 2_500_000;

  /**
   * Seeds from this one up to the zone seeds suppress keys. Some of them also have a dataset, fleet
   * splits, the commands or zone changes.
   */
  static final long FIRST_SUPPRESSION_SEED = 2_300_000;

  /** Returns the first violation of an {@link Invariant} under {@code seed}, if there is one. */
  @Override
  public Optional<String> apply(long seed) {
    SimulatedCluster cluster = createCluster(seed);
    try {
      boolean hasSuppressions = seed >= FIRST_SUPPRESSION_SEED && seed < FIRST_ZONE_SEED;
      boolean isMixed = seed >= FIRST_SUPPRESSION_SEED && seed < FIRST_COMMAND_SEED;
      boolean hasZoneChanges = isMixed && (!hasSuppressions || seed % 5 == 0);
      boolean hasCommands =
          (seed >= FIRST_COMMAND_SEED && seed < FIRST_SPLIT_SEED) || (isMixed && seed % 3 == 0);
      runScenario(
          cluster,
          (seed >= FIRST_DATASET_SEED && (seed < FIRST_RELEASED_BUCKET_SEED || seed % 4 < 2))
              || ((hasCommands || hasSuppressions) && seed % 4 < 2),
          seed >= FIRST_PATCH_SEED,
          (seed >= FIRST_SPLIT_SEED && seed < FIRST_PATCH_SEED) || (isMixed && seed % 3 == 1),
          hasCommands,
          hasZoneChanges,
          hasSuppressions);
      return Optional.empty();
    } catch (AssertionError violation) {
      return Optional.of(
          violation.getMessage() + " (seed " + seed + ", at " + cluster.getNowMillis() + " ms)");
    } catch (RuntimeException e) {
      throw new IllegalStateException(
          "Seed " + seed + " failed at " + cluster.getNowMillis() + " ms", e);
    }
  }

  static SimulatedCluster createCluster(long seed) {
    SwapSettings defaults = SwapSettings.DEFAULTS;
    SwapSettings settings =
        new SwapSettings(
            DEADLINE,
            1 + (int) (seed % 2),
            seed % 7 != 0,
            Duration.ofSeconds(5),
            defaults.heartbeatInterval(),
            defaults.serverTimeout(),
            Duration.ofSeconds(20),
            Duration.ofSeconds(4),
            defaults.settleTime(),
            defaults.drainTime());
    SimulatedCluster cluster = new SimulatedCluster(seed, settings, 500);
    cluster.blobStore.hasOnlyReleasedRecords = seed >= FIRST_RELEASED_BUCKET_SEED;
    return cluster;
  }

  static void runScenario(
      SimulatedCluster cluster,
      boolean hasDataset,
      boolean hasPatches,
      boolean hasFleetSplits,
      boolean hasCommands,
      boolean hasZoneChanges,
      boolean hasSuppressions) {
    InvariantChecker checker = new InvariantChecker(cluster);
    List<String> zones =
        List.of("a", "b", "c").subList(0, Math.min(3, cluster.random.nextInt(1, 6)));
    List<String> tables =
        hasDataset
            ? DatasetOperator.TABLES
            : List.of("first", "second").subList(0, cluster.random.nextInt(1, 3));
    cluster.addServers(zones, cluster.random.nextInt(1, 5));
    boolean hasFaults = cluster.random.nextInt(8) != 0;
    List<SimulatedClient> clients =
        (hasZoneChanges ? ZoneOperator.ZONES : zones)
            .stream()
                .flatMap(zone -> {
                  Map<String, SimulatedClient.VersionOrder> orders = new HashMap<>();
                  return tables.stream()
                      .map(table -> new SimulatedClient(cluster, checker, zone, table, orders));
                })
                .toList();
    for (SimulatedClient client : clients) {
      client.expectsLocalAnswers = !hasFaults;
      cluster.scheduler.scheduleRepeatedly(
          () -> cluster.random.nextLong(hasFaults ? 2_000 : 500), client::sendLookup);
    }
    RandomOperator operator =
        new RandomOperator(
            cluster, hasDataset ? List.of(tables.getLast()) : tables, FAULT_PERIOD_MILLIS);
    if (hasDataset) {
      new DatasetOperator(cluster, operator).addOperations(hasFaults);
    } else if (hasPatches) {
      new PatchOperator(cluster, operator, tables).addOperations();
    }
    ZoneOperator zoneOperator = new ZoneOperator(cluster, checker, FAULT_PERIOD_MILLIS);
    if (hasZoneChanges) {
      operator.addOperations(zoneOperator.createOperations(hasFaults));
    }
    Set<BuildId> badBuilds = Set.of();
    if (hasCommands) {
      SimulatedTraffic traffic =
          new SimulatedTraffic(
              cluster,
              tables.getFirst(),
              cluster.random.nextBoolean() ? zones : List.of(cluster.chooseRandomly(zones)));
      badBuilds = traffic.badBuilds;
      operator.addOperations(
          new CommandOperator(cluster, tables.getFirst())
              .createOperations(traffic, hasFaults ? tables.getLast() : null, FAULT_PERIOD_MILLIS));
    }
    RollbackInvariantChecker rollbacks =
        new RollbackInvariantChecker(cluster, tables.getFirst(), badBuilds);
    if (hasCommands) {
      cluster.scheduler.scheduleRepeatedly(() -> 500, rollbacks::checkCanaryResults);
    }
    tables.stream().limit(2).forEach(table -> cluster.startSwap(table, operator.createBuild()));
    operator.startOperations();
    SuppressionOperator suppressions =
        new SuppressionOperator(cluster, tables, FAULT_PERIOD_MILLIS);
    if (hasSuppressions) {
      suppressions.startOperations();
    }
    if (hasFaults) {
      FaultInjector faults = new FaultInjector(cluster, checker, FAULT_PERIOD_MILLIS);
      faults.startFaults();
      if (hasFleetSplits) {
        faults.startFleetSplits();
      }
    }
    cluster.scheduler.runFor(FAULT_PERIOD_MILLIS + 15_000 - cluster.getNowMillis());

    if (hasZoneChanges) {
      zoneOperator.removeLostActiveZones();
    }
    // Operators and faults together may have removed every server of a zone.
    cluster
        .getReconciler()
        .getStatus()
        .servers()
        .forEach(server -> cluster.getReconciler().undrainServer(server.id()));
    zones.stream()
        .filter(zone ->
            cluster.servers.stream()
                .noneMatch(server -> server.zone.equals(zone) && server.acceptingLeader != null))
        .forEach(cluster::addServer);
    cluster.blobStore.matchingBuilds.clear(); // From here on, each table is published alone.
    supersedeCorruptRestores(cluster, operator);
    for (String table : tables) {
      waitForRecovery(
          cluster,
          status ->
              status.versions().stream()
                  .noneMatch(version -> version.outcome() == SwapOutcome.PENDING));
      if (hasZoneChanges) {
        zoneOperator.waitForEnlargedDisks();
      }
      VersionStatus version =
          cluster.waitForOutcome(table, cluster.startSwap(table, operator.createBuild()));
      while (version.outcome() == SwapOutcome.SUPERSEDED
          && version.retryVersion() != null
          && hasSuppressions) {
        // A suppression that the faults had delayed has numbered it again.
        version = cluster.waitForOutcome(table, version.retryVersion());
      }
      if (version.outcome() != SwapOutcome.LIVE) {
        throw Invariant.LIVENESS.createViolation("a publish after the faults ended as " + version);
      }
    }
    if (hasZoneChanges) {
      zoneOperator.waitUntilAllZonesAreActive();
    }
    waitForRecovery(
        cluster,
        status ->
            status.coverage().size() == status.activeVersions().size()
                && status.coverage().stream().allMatch(coverage -> coverage.minReplicaCount() > 0));
    suppressions.waitUntilConfirmed();
    checkLookupsSucceed(cluster, clients);
  }

  /**
   * A restored table without a live version waits for its files, so the operator replaces a corrupt
   * build.
   */
  private static void supersedeCorruptRestores(SimulatedCluster cluster, RandomOperator operator) {
    for (TableRecord table : cluster.committedState.tables()) {
      if (isRestoringCorruptBuild(cluster, table.name())) {
        NavigableMap<String, BuildId> builds = new TreeMap<>();
        cluster
            .committedState
            .getDatasetTables(table.name())
            .forEach(member -> builds.put(member, operator.createBuild().buildId()));
        PublishResult result =
            cluster.publishBuilds(
                new DatasetPublishRequest(
                    requireNonNullElse(table.dataset(), table.name()),
                    builds,
                    false,
                    cluster.createIdempotencyKey(),
                    null));
        if (result.state() != PublishResult.State.PUBLISHED
            || cluster.waitForOutcome(table.name(), result.version()).outcome()
                != SwapOutcome.LIVE) {
          throw Invariant.LIVENESS.createViolation(
              "a publish did not replace a corrupt restored build: " + result);
        }
      }
    }
  }

  private static boolean isRestoringCorruptBuild(SimulatedCluster cluster, String name) {
    return cluster.committedState.tables().stream()
        .filter(table -> table.name().equals(name) && table.activeVersions().isEmpty())
        .flatMap(table -> table.versions().stream())
        .filter(version -> version.outcome() == SwapOutcome.PENDING)
        .map(VersionRecord::publication)
        .anyMatch(publication ->
            publication.kind() == VersionKind.RESTORE
                && cluster.blobStore.corruptBuilds.contains(publication.build().buildId()));
  }

  private static void waitForRecovery(
      SimulatedCluster cluster, Predicate<TableStatus> isRecovered) {
    if (!cluster.scheduler.runUntil(
        () -> cluster.getReconciler().getStatus().tables().stream().allMatch(isRecovered),
        2 * DEADLINE.toMillis(),
        2_000)) {
      throw Invariant.LIVENESS.createViolation(
          "no recovery: "
              + cluster.getReconciler().getStatus().tables().stream()
                  .filter(isRecovered.negate())
                  .toList());
    }
  }

  private static void checkLookupsSucceed(SimulatedCluster cluster, List<SimulatedClient> clients) {
    cluster.scheduler.runFor(2_000);
    clients.forEach(client -> client.expectsLocalAnswers = true);
    clients.forEach(SimulatedClient::updateRouting);
    cluster.scheduler.runFor(6_000);
    if (clients.stream().anyMatch(client -> client.deliveredCount == 0)) {
      throw Invariant.LIVENESS.createViolation("a client never received an answer");
    }
  }
}
