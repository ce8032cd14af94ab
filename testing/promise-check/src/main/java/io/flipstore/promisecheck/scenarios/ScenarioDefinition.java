package io.flipstore.promisecheck.scenarios;

import static java.util.Objects.requireNonNull;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.ClusterShape;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A scenario method with one of its group counts. */
public record ScenarioDefinition(Method method, int groupsPerZone) {
  private static final List<Class<?>> SCENARIO_CLASSES =
      List.of(
          SwapScenarios.class,
          PatchScenarios.class,
          DatasetScenarios.class,
          StagingScenarios.class,
          ServerScenarios.class,
          DiskScenarios.class,
          NetworkScenarios.class,
          DatagramScenarios.class,
          CoordinatorScenarios.class,
          IntegrityScenarios.class,
          RollbackScenarios.class,
          CanaryScenarios.class,
          HotKeyScenarios.class,
          PurgeScenarios.class,
          SuppressionScenarios.class,
          ZoneScenarios.class,
          OutageScenarios.class,
          QuorumScenarios.class,
          SecurityScenarios.class,
          UpgradeScenarios.class,
          UpgradeOrderScenarios.class);

  /** Returns the long scenarios, those that wait for a deadline, then the others. */
  public static List<ScenarioDefinition> listScenarios() {
    return SCENARIO_CLASSES.stream()
        .flatMap(ScenarioDefinition::streamDefinitions)
        .sorted(
            Comparator.comparing(
                    (ScenarioDefinition definition) -> !definition.getOptions().isLong())
                .thenComparingInt(definition -> definition.getOptions().deadlineSeconds())
                .thenComparingInt(definition -> -definition.getOptions().coordinatorCount())
                .thenComparing(ScenarioDefinition::getName))
        .toList();
  }

  /** Returns the scenarios whose names start with {@code prefix}, unlisted ones included. */
  public static List<ScenarioDefinition> findScenarios(String prefix) {
    return Stream.concat(
            listScenarios().stream(),
            Stream.of(PlantedViolations.class, OldState.class, FileSystemScenarios.class)
                .flatMap(ScenarioDefinition::streamDefinitions))
        .filter(definition -> definition.getName().startsWith(prefix))
        .toList();
  }

  /** Returns a name such as {@code isolate-zone-2g} for {@code isolateZone} with two groups. */
  public String getName() {
    return method.getName().replaceAll("([A-Z])", "-$1").toLowerCase(Locale.ROOT)
        + "-"
        + groupsPerZone
        + "g";
  }

  public Scenario getOptions() {
    return requireNonNull(method.getAnnotation(Scenario.class));
  }

  public ClusterShape getShape() {
    Scenario options = getOptions();
    return new ClusterShape(
        groupsPerZone,
        options.serversPerGroup(),
        options.coordinatorCount(),
        List.of(options.gatewayZones()),
        Duration.ofSeconds(options.deadlineSeconds()),
        options.hasTls(),
        List.of(options.settings()));
  }

  public void runSteps(Cluster cluster, Operator operator, Load load)
      throws ReflectiveOperationException {
    method.invoke(
        method
            .getDeclaringClass()
            .getDeclaredConstructor(Cluster.class, Operator.class, Load.class)
            .newInstance(cluster, operator, load));
  }

  private static Stream<ScenarioDefinition> streamDefinitions(Class<?> scenarioClass) {
    return Stream.of(scenarioClass.getDeclaredMethods())
        .flatMap(method ->
            Stream.of(method.getAnnotationsByType(Scenario.class))
                .flatMapToInt(options -> IntStream.of(options.groupsPerZone()))
                .mapToObj(groupCount -> new ScenarioDefinition(method, groupCount)));
  }
}
