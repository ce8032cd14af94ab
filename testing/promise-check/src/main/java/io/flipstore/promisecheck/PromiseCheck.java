package io.flipstore.promisecheck;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Installation;
import io.flipstore.promisecheck.cluster.LoopDisk;
import io.flipstore.promisecheck.cluster.Network;
import io.flipstore.promisecheck.scenarios.ScenarioDefinition;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs scenarios side by side, each in a {@link ScenarioProcess}. */
@CommandLine.Command(
    name = "promise-check",
    sortOptions = false,
    description =
        "Run fault scenarios on real processes, and check every answer against the promises.")
public final class PromiseCheck implements Callable<Integer> {
  private static final Duration SCENARIO_TIMEOUT = Duration.ofMinutes(12);
  private static final int PROCESSES_PER_CORE = 4;

  /** About twice the resident memory of a process, which leaves room for other tests. */
  private static final long BYTES_PER_PROCESS = 300L << 20;

  @Parameters(
      paramLabel = "SCENARIO",
      description = "Prefixes of scenario names. Default: all scenarios.")
  private List<String> prefixes = new ArrayList<>();

  @Option(
      names = "--installation",
      paramLabel = "DIR",
      defaultValue = "${sys:flipstore.project.directory}/tools/distribution/target/flipstore",
      description = "Installation to check. Default: that of this checkout, after a build.")
  private Path installationDirectory;

  @Option(
      names = "--old-installation",
      paramLabel = "DIR",
      description = "Installation that upgrade scenarios start on. Without it they are skipped.")
  private @Nullable Path oldInstallationDirectory;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      defaultValue = "${sys:flipstore.project.directory}/testing/promise-check/target/runs",
      description =
          "Parent of the directory for this run's logs and disks. Default: ${DEFAULT-VALUE}.")
  private Path outputDirectory;

  @Option(
      names = "--max-processes",
      paramLabel = "COUNT",
      description =
          "Processes of all running scenarios. Default: ${DEFAULT-VALUE}, from the cores and memory.")
  private int maxProcessCount = computeMaxProcessCount();

  @Option(names = "--list", description = "Print the names of the scenarios.")
  private boolean isListRequested;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PromiseCheck()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ScenarioDefinition> scenarios =
        prefixes.isEmpty()
            ? ScenarioDefinition.listScenarios()
            : prefixes.stream()
                .flatMap(prefix -> ScenarioDefinition.findScenarios(prefix).stream())
                .distinct()
                .toList();
    if (isListRequested) {
      scenarios.forEach(scenario -> System.out.println(scenario.getName()));
      return 0;
    }
    Optional<String> usageError = findUsageError();
    if (usageError.isPresent()) {
      System.err.println("error: " + usageError.get());
      return 2;
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    return runScenarios(scenarios) ? 0 : 1;
  }

  private Optional<String> findUsageError() {
    if (maxProcessCount < 1) {
      return Optional.of("--max-processes must be at least 1, but is " + maxProcessCount);
    }
    return prefixes.stream()
        .filter(prefix -> ScenarioDefinition.findScenarios(prefix).isEmpty())
        .findFirst()
        .map(prefix -> "No scenario name starts with '" + prefix + "'; see --list")
        .or(() ->
            Stream.of(installationDirectory, oldInstallationDirectory)
                .filter(Objects::nonNull)
                .map(directory -> new Installation(directory).getLauncher())
                .filter(launcher -> !Files.isExecutable(launcher))
                .findFirst()
                .map(launcher -> launcher + " is not an executable file"))
        .or(() ->
            Network.findMissingSupport()
                .map(reason ->
                    "Scenarios need Linux namespaces, util-linux and iproute2: " + reason));
  }

  /** Returns whether at least one scenario ran and none failed. */
  private boolean runScenarios(List<ScenarioDefinition> scenarios)
      throws IOException, InterruptedException {
    Path runDirectory =
        Files.createTempDirectory(Files.createDirectories(outputDirectory), "run-")
            .toAbsolutePath();
    Semaphore processPermits = new Semaphore(maxProcessCount);
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (ScenarioDefinition scenario : scenarios) {
      // The scenario's own process and one command run beside the nodes.
      int processCount = Math.min(maxProcessCount, scenario.getShape().getNodeCount() + 2);
      if (scenario.getOptions().isUpgrade() && oldInstallationDirectory == null) {
        System.out.println("SKIP " + scenario.getName() + ": needs --old-installation");
      } else {
        processPermits.acquire(processCount);
        results.add(
            startScenario(scenario, runDirectory.resolve(scenario.getName()))
                .whenComplete((_, _) -> processPermits.release(processCount)));
      }
    }
    long passedCount = results.stream().filter(CompletableFuture::join).count();
    System.out.printf(
        "%d passed, %d failed, %d skipped in %d s. Logs: %s%n",
        passedCount,
        results.size() - passedCount,
        scenarios.size() - results.size(),
        getElapsedSeconds(startNanos),
        runDirectory);
    return passedCount > 0 && passedCount == results.size();
  }

  private CompletableFuture<Boolean> startScenario(ScenarioDefinition scenario, Path directory)
      throws IOException {
    Path initialDirectory =
        scenario.getOptions().isUpgrade()
            ? requireNonNull(oldInstallationDirectory)
            : installationDirectory;
    Path clientDirectory =
        scenario.getOptions().usesOldClient() ? initialDirectory : installationDirectory;
    String classPath =
        new Installation(clientDirectory.toAbsolutePath()).runCommand("classpath")
            + ":"
            + System.getProperty("java.class.path");
    List<String> commandLine = new ArrayList<>(Network.getIsolationPrefix());
    commandLine.addAll(
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "-Xms32m",
            "-Xmx512m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=2",
            "-XX:-UsePerfData",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            classPath,
            ScenarioProcess.class.getName(),
            scenario.getName(),
            initialDirectory.toAbsolutePath().toString(),
            installationDirectory.toAbsolutePath().toString()));
    long startNanos = System.nanoTime();
    List<Process> pipeline =
        ProcessBuilder.startPipeline(
            List.of(
                new ProcessBuilder(commandLine)
                    .directory(Files.createDirectory(directory).toFile())
                    .redirectErrorStream(true),
                LoopDisk.createThawProcess(directory, directory.resolve("scenario.log"))));
    Process process = pipeline.getFirst();
    return process
        .onExit()
        .completeOnTimeout(process, SCENARIO_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .thenApply(_ -> {
          boolean hasPassed = !process.isAlive() && process.exitValue() == 0;
          process.destroyForcibly();
          System.out.println(
              "%s %s (%d s): %s"
                  .formatted(
                      hasPassed ? "PASS" : "FAIL",
                      scenario.getName(),
                      getElapsedSeconds(startNanos),
                      readResult(directory)));
          if (hasPassed) {
            Command.runProgram("rm", "-rf", directory.resolve("disks").toString());
          }
          return hasPassed;
        });
  }

  private static String readResult(Path directory) {
    try {
      return Files.readString(directory.resolve(ScenarioProcess.RESULT_FILE)).strip();
    } catch (IOException e) {
      return "no result; see scenario.log";
    }
  }

  private static long getElapsedSeconds(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
  }

  private static int computeMaxProcessCount() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(
        memoryBytes / BYTES_PER_PROCESS,
        1,
        PROCESSES_PER_CORE * Runtime.getRuntime().availableProcessors());
  }
}
