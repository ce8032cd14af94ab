package io.flipstore.integration.support;

import io.flipstore.cli.Main;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreClientBuilder;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalClusterOptions;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.runtime.http.ServiceClient;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A cluster of real processes on free ports. By default it is small: one coordinator, one zone of
 * two servers and no gateway. Its logs are kept in {@code target/cluster-logs}.
 *
 * <p>Share one in a static {@code RegisterExtension} field, or call {@link #start} in a test.
 */
public final class TestCluster implements BeforeAllCallback, AfterAllCallback, AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final Consumer<LocalClusterOptions> customizer;
  private Path directory;
  private LocalCluster cluster;

  public TestCluster(Consumer<LocalClusterOptions> customizer) {
    this.customizer = customizer;
  }

  /** Starts a cluster that the caller closes. {@code name} prefixes its directory's name. */
  public static TestCluster start(String name, Consumer<LocalClusterOptions> customizer)
      throws IOException, InterruptedException {
    TestCluster testCluster = new TestCluster(customizer);
    testCluster.startNodes(name);
    return testCluster;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    startNodes(context.getRequiredTestClass().getSimpleName());
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    close();
  }

  /** Returns the nodes, to inspect, kill, pause and restart. */
  public LocalCluster getLocalCluster() {
    return cluster;
  }

  public RunningCommand startCommand(Object... arguments) throws IOException {
    ProcessBuilder builder = Commands.prepareFlipstore(arguments);
    builder.environment().put("FLIPSTORE_CONFIG", cluster.getConfigFile().toString());
    return new RunningCommand(builder);
  }

  /** Runs {@code flipstore ARGUMENTS} against this cluster. */
  public CommandResult runCommand(Object... arguments) throws IOException, InterruptedException {
    return startCommand(arguments).waitForResult();
  }

  /**
   * Runs the space-separated {@code command} and {@code extraArguments} in this JVM, which is
   * faster than a process.
   */
  public CommandResult runInProcess(String command, Object... extraArguments) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    Stream.of(extraArguments).map(String::valueOf).forEach(arguments::add);
    arguments.add("--config=" + cluster.getConfigFile());
    String[] array = arguments.toArray(String[]::new);
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    int exitCode =
        Main.createCommandLine(array)
            .setOut(new PrintWriter(stdout))
            .setErr(new PrintWriter(stderr))
            .execute(array);
    return new CommandResult(arguments, exitCode, stdout.toString(), stderr.toString());
  }

  /** Writes a new CSV file with the columns {@code key} and {@code value}. */
  public Path writeCsv(Map<String, String> rows) throws IOException {
    Path file = Files.createTempFile(directory, "input", ".csv");
    try (BufferedWriter writer = Files.newBufferedWriter(file)) {
      // With only two columns, the row "key","value" would be refused as a repeated header.
      String unusedFields = rows.containsKey("key") ? ",unused1,unused2" : "";
      writer.write("key,value" + unusedFields + "\n");
      for (Map.Entry<String, String> row : rows.entrySet()) {
        writer.write(
            quoteField(row.getKey())
                + ","
                + quoteField(row.getValue())
                + (unusedFields.isEmpty() ? "\n" : ",,\n"));
      }
    }
    return file;
  }

  /** Pushes {@code rows}, waits for the swap and returns the new version. */
  public long pushTable(String table, Map<String, String> rows)
      throws IOException, InterruptedException {
    return runCommand("push", table, writeCsv(rows), "--wait", "--json")
        .assertSuccess()
        .parseJson()
        .required("version")
        .asLong();
  }

  /**
   * Prepares a client whose timeout is long enough for a machine that is busy with other tests. It
   * has no cache, so that each lookup tests a server.
   */
  public FlipstoreClientBuilder prepareClient(String zone) {
    return FlipstoreClient.builder()
        .configFile(cluster.getConfigFile())
        .zone(zone)
        .timeout(REQUEST_TIMEOUT)
        .cacheSize(0);
  }

  public BlobStore openBlobStore() throws IOException {
    return BlobStore.open(
        cluster
            .loadConfiguration()
            .getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS));
  }

  /** Returns the body of a node's {@code /metrics}. */
  public String fetchMetrics(String nodeId) throws IOException {
    byte[] body =
        new ServiceClient(cluster.loadConfiguration())
            .sendRequest(
                "GET", cluster.getNode(nodeId).getHttpAddress(), "/metrics", null, REQUEST_TIMEOUT);
    return new String(body, StandardCharsets.UTF_8);
  }

  /** Returns the sum of a node's series of metric {@code name}. Fails if there is none. */
  public double fetchMetric(String nodeId, String name) throws IOException {
    return fetchMetrics(nodeId)
        .lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .map(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .reduce(Double::sum)
        .orElseThrow(() -> new AssertionError(nodeId + " has no metric " + name));
  }

  @Override
  public void close() throws IOException {
    if (cluster == null) {
      return;
    }
    cluster.close();
    cluster = null;
    Path logsDirectory =
        Files.createDirectories(TestPaths.OUTPUT_DIRECTORY.resolve("cluster-logs"));
    Files.move(directory.resolve("logs"), logsDirectory.resolve(directory.getFileName()));
    PathUtils.deleteDirectory(directory);
  }

  private static String quoteField(String text) {
    return '"' + text.replace("\"", "\"\"") + '"';
  }

  private void startNodes(String name) throws IOException, InterruptedException {
    Path parent = Files.createDirectories(TestPaths.OUTPUT_DIRECTORY.resolve("clusters"));
    directory = Files.createTempDirectory(parent, name + "-");
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .basePort(LocalClusterOptions.ANY_FREE_PORT)
            .coordinatorCount(1)
            .zoneCount(1)
            .serversPerZone(2)
            .groupsPerZone(2)
            .gatewaysEnabled(false);
    customizer.accept(options);
    cluster = LocalCluster.start(options);
  }
}
