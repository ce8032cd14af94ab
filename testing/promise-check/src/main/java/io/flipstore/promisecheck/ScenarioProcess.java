package io.flipstore.promisecheck;

import static io.flipstore.promisecheck.history.Content.FIRST;
import static java.util.Objects.requireNonNull;

import io.flipstore.promisecheck.check.Checker;
import io.flipstore.promisecheck.check.Violation;
import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Installation;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.cluster.Role;
import io.flipstore.promisecheck.history.Event.Read;
import io.flipstore.promisecheck.history.History;
import io.flipstore.promisecheck.load.Callers;
import io.flipstore.promisecheck.load.Load;
import io.flipstore.promisecheck.scenarios.ScenarioDefinition;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs one scenario in the working directory, as the first process of its namespaces. The arguments
 * are the scenario's name, the installation that it starts on, and the installation under test.
 */
public final class ScenarioProcess {
  /** Holds the counts on the first line, and then one line for each failure. */
  static final String RESULT_FILE = "result.txt";

  private static final int MAX_FAILURE_LENGTH = 900;

  private final ScenarioDefinition scenario;
  private final History history = new History();
  private final List<String> failures = new ArrayList<>();

  private interface Step {
    void run() throws ReflectiveOperationException;
  }

  private ScenarioProcess(ScenarioDefinition scenario) {
    this.scenario = scenario;
  }

  public static void main(String[] arguments) throws IOException {
    ScenarioProcess process =
        new ScenarioProcess(ScenarioDefinition.findScenarios(arguments[0]).getFirst());
    process.recordFailure(() ->
        process.runScenario(
            new Installation(Path.of(arguments[1])), new Installation(Path.of(arguments[2]))));
    process.checkHistory();
    process.writeResult();
    System.exit(process.failures.isEmpty() ? 0 : 1);
  }

  private void runScenario(Installation initialInstallation, Installation testedInstallation) {
    Cluster cluster =
        new Cluster(
            scenario.getShape(),
            Path.of("").toAbsolutePath(),
            initialInstallation,
            testedInstallation);
    if (scenario.getOptions().confinesGateways()) {
      cluster.confineGateways();
    }
    boolean hasHotKeys = scenario.getOptions().hasHotKeys();
    if (!hasHotKeys) {
      cluster.getNodes(Cluster.ALL_NODES).stream()
          .filter(node -> node.getRole() == Role.GATEWAY)
          .forEach(Node::disableClientCache);
    }
    Operator operator = new Operator(cluster, history);
    Callers callers = new Callers(cluster, history, hasHotKeys);
    Load load = new Load(callers, history);
    recordFailure(() -> {
      if (!scenario.getOptions().startsStopped()) {
        cluster.startNodes(Cluster.ALL_NODES);
        operator.completeSwap(FIRST);
        callers.startGatewayCallers();
        if (!scenario.getOptions().isUpgrade()) {
          callers.startJavaCallers();
        }
        load.expectServed(FIRST);
      }
      scenario.runSteps(cluster, operator, load);
    });
    recordFailure(callers::stopCallers);
    recordFailure(cluster::expectNoCrash);
  }

  private void recordFailure(Step step) {
    try {
      step.run();
    } catch (ReflectiveOperationException | RuntimeException | AssertionError e) {
      Throwable failure = e instanceof InvocationTargetException ? requireNonNull(e.getCause()) : e;
      failure.printStackTrace(System.out);
      String location =
          Stream.of(failure.getStackTrace())
              .filter(frame -> frame.getMethodName().equals(scenario.method().getName()))
              .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
              .findFirst()
              .orElse("Outside the steps");
      failures.add(
          location + ": " + (failure instanceof AssertionError ? failure.getMessage() : failure));
    }
  }

  private void checkHistory() {
    Checker.findViolations(history, scenario.getShape().swapDeadline()).stream()
        .collect(Collectors.groupingBy(Violation::rule, TreeMap::new, Collectors.toList()))
        .forEach((rule, violations) ->
            failures.add(
                "%s, %d times. First: %s"
                    .formatted(rule, violations.size(), violations.getFirst().description())));
  }

  private void writeResult() throws IOException {
    List<Read> reads = history.getEvents(Read.class);
    List<String> lines = new ArrayList<>();
    lines.add(
        "%d answers, %d errors"
            .formatted(
                reads.stream().mapToLong(read -> read.answers().size()).sum(),
                reads.stream().filter(read -> read.error() != null).count()));
    failures.forEach(failure ->
        lines.add(
            "    "
                + failure
                    .substring(0, Math.min(failure.length(), MAX_FAILURE_LENGTH))
                    .replace('\n', ' ')));
    Files.write(Path.of(RESULT_FILE), lines);
    if (!failures.isEmpty()) {
      history.writeEvents(Path.of("history.jsonl.gz"));
    }
  }
}
