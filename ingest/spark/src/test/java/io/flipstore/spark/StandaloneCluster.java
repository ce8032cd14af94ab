package io.flipstore.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.runtime.PortReservation;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A blob service, a Spark master and two workers, each a process on loopback. The system properties
 * {@code flipstore.test.spark.jars} and {@code flipstore.test.spark.java.home} select another Spark
 * release and JDK.
 */
final class StandaloneCluster implements AutoCloseable {
  static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("flipstore.project.directory")).normalize();
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String JAVA_HOME = System.getProperty("java.home");
  private static final String SPARK_JAVA_HOME =
      System.getProperty("flipstore.test.spark.java.home", JAVA_HOME);

  private final Path directory;
  private final List<Process> processes = new ArrayList<>();
  private PortReservation ports;
  private String masterUrl;

  StandaloneCluster(Path directory) {
    this.directory = directory;
  }

  /** Starts all processes and returns the settings of the blob store. */
  BlobStoreSettings startProcesses() throws IOException {
    linkSparkJars();
    ports = PortReservation.reservePorts(3);
    int port = ports.getFirstPort();
    String endpoint = "http://127.0.0.1:" + port;
    Files.writeString(
        getConfigurationFile(),
        "blob_store: {bucket: bucket, region: us-east-1, endpoints: ['%s'], access_key: access, secret_key: secret}"
            .formatted(endpoint));
    startProcess(
        "blob-service",
        List.of(
            JAVA_HOME + "/bin/java",
            "-Xmx256m",
            "-cp",
            PROJECT_DIRECTORY + "/services/blob-service/target/lib/*",
            "io.flipstore.blobservice.BlobServiceMain",
            "--config=" + getConfigurationFile(),
            "--data-dir=blobs",
            "--listen=127.0.0.1:" + port));
    int masterPort = port + 2;
    masterUrl = "spark://127.0.0.1:" + masterPort;
    startSparkProcess(
        "master",
        "master.Master",
        List.of("--host", "127.0.0.1", "--port", "" + masterPort, "--webui-port", "0"));
    waitUntilListening(masterPort);
    // Spark starts a speculative attempt only on a host with another name.
    for (String host : List.of("127.0.0.1", "localhost")) {
      String name = "worker-" + host;
      startSparkProcess(
          name,
          "worker.Worker",
          List.of(
              "--host",
              host,
              "--cores",
              "2",
              "--memory",
              "1g",
              "--webui-port",
              "0",
              "--work-dir",
              directory.resolve(name).toString(),
              masterUrl));
    }
    waitUntilListening(port);
    return new BlobStoreSettings(
        "bucket", "", "us-east-1", List.of(endpoint), "access", "secret", null);
  }

  Path getConfigurationFile() {
    return directory.resolve("client.yaml");
  }

  /** Runs spark-submit, asserts its success and returns its output. */
  String submitJob(String name, String... arguments) throws Exception {
    List<String> options = new ArrayList<>(List.of("--master", masterUrl));
    options.addAll(List.of(arguments));
    Process driver = startSparkProcess(name, "SparkSubmit", options);
    boolean hasSucceeded =
        driver.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS) && driver.exitValue() == 0;
    String output = Files.readString(directory.resolve(name + ".log"));
    assertThat(hasSucceeded)
        .withFailMessage(() -> output.replaceAll("(?m)^.* INFO .*\n", ""))
        .isTrue();
    return output;
  }

  @Override
  public void close() {
    List<ProcessHandle> handles =
        processes.stream()
            .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
            .toList();
    handles.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    if (ports != null) {
      ports.close();
    }
  }

  private Process startSparkProcess(String name, String mainClass, List<String> arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                SPARK_JAVA_HOME + "/bin/java",
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Dspark.ui.enabled=false",
                "-Dspark.master.rest.enabled=false",
                "-Dspark.driver.host=127.0.0.1",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                directory + "/jars/*"));
    for (String packageName :
        List.of(
            "java.lang.invoke",
            "java.nio",
            "java.util",
            "sun.nio.ch",
            "sun.util.calendar",
            "jdk.internal.ref")) {
      command.add("--add-opens=java.base/" + packageName + "=ALL-UNNAMED");
    }
    command.add("org.apache.spark.deploy." + mainClass);
    command.addAll(arguments);
    return startProcess(name, command);
  }

  private Process startProcess(String name, List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME",
                SPARK_JAVA_HOME,
                "SPARK_HOME",
                directory.toString(),
                "SPARK_SCALA_VERSION",
                "2.13",
                "SPARK_LOCAL_IP",
                "127.0.0.1"));
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  /** Builds a Spark installation that has none of the classes that the shaded jar must bring. */
  private void linkSparkJars() throws IOException {
    Path jarDirectory = directory.resolve("jars");
    String otherRelease = System.getProperty("flipstore.test.spark.jars");
    if (otherRelease != null) {
      Files.createSymbolicLink(jarDirectory, Path.of(otherRelease));
      return;
    }
    Files.createDirectory(jarDirectory);
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (entry.endsWith(".jar")
          && !entry.matches(
              ".*/(flipstore-[^/]*|(awssdk|hardwood|hash4j|picocli|client5|core5)/.*)")) {
        Files.createSymbolicLink(
            jarDirectory.resolve(Path.of(entry).getFileName()), Path.of(entry));
      }
    }
  }

  private static void waitUntilListening(int port) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
  }
}
