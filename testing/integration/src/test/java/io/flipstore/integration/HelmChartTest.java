package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.PortReservation;
import io.flipstore.runtime.TlsSettings;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the chart's rendered commands and probes as local processes, each pod on its own address.
 */
class HelmChartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String DOMAIN = ".fs.data.svc.cluster.local";
  private static final List<String> COORDINATORS =
      List.of("fs-coordinator-0", "fs-coordinator-1", "fs-coordinator-2");
  private static final String SERVER = "fs-server-a-0";
  private static final String SIDECAR = "fs-application-a-0";

  private final Map<String, LocalPod> pods = new LinkedHashMap<>();
  private final Map<String, RunningCommand> processes = new LinkedHashMap<>();
  @TempDir Path directory;
  @AutoClose private PortReservation ports;
  private List<JsonNode> resources;

  @AfterEach
  void stopProcesses() throws Exception {
    for (RunningCommand process : processes.values()) {
      process.close();
      System.err.println(process.waitForResult());
    }
  }

  @Test
  void servesThroughRenewalAndRescheduling() throws Exception {
    renderChart("{}");
    initializeCluster();
    for (int index = 0; index < COORDINATORS.size(); index++) {
      startPod(
          COORDINATORS.get(index),
          index == 2 ? selectIpv6Or("127.0.1.3") : "127.0.1." + (index + 1));
    }
    startPod(SERVER, "127.0.2.1");
    startPod(SIDECAR, "127.0.0.1");
    waitForProbes();
    pushAndRead("first");
    JsonNode status = runAsAdmin("status", "--json").parseJson();
    assertThat(status.findValuesAsText("software_version"))
        .hasSize(4)
        .allMatch(version -> version.matches("\\d+\\.\\d+.*"));

    Certificate original = fetchServerCertificate();
    Commands.runFlipstore("add-host", "*" + DOMAIN, "--dir", directory).assertSuccess();
    await().atMost(TIMEOUT).until(() -> !fetchServerCertificate().equals(original));

    processes.get(SERVER).close();
    processes.get(SERVER).waitForResult();
    startPod(SERVER, selectIpv6Or("127.0.2.2"));
    waitForProbes();
    pushAndRead("second");
  }

  @Test
  void rendersSchedulingImagesAndServiceMonitor() throws Exception {
    String podValues =
        "nodeSelector: {pool: ssd}, tolerations: [{key: ssd, operator: Exists}], podAnnotations: {sidecar.istio.io/inject: 'false'}";
    renderChart(
        "{coordinator: {%1$s}, server: {%1$s, image: next}, application: {%1$s}, serviceMonitor: {enabled: true}}"
            .formatted(podValues));

    for (String name : List.of("fs-coordinator", "fs-server-a", "fs-application-a")) {
      JsonNode pod = getResource("StatefulSet|Deployment", name).at("/spec/template");
      assertThat(pod.at("/metadata/annotations").path("sidecar.istio.io/inject").textValue())
          .isEqualTo("false");
      assertThat(pod.at("/spec/tolerations/0/key").asText()).isEqualTo("ssd");
      assertThat(pod.at("/spec/nodeSelector/pool").asText()).isEqualTo("ssd");
      assertThat(pod.at("/spec/nodeSelector").path("topology.kubernetes.io/zone").asText())
          .isEqualTo(name.endsWith("-a") ? "a" : "");
      assertThat(pod.findValuesAsText("image"))
          .containsExactly(name.equals("fs-server-a") ? "next" : "flipstore");
    }
    assertThat(getResource("StatefulSet", "fs-server-a").at("/spec/template/spec/containers/0/env"))
        .anyMatch(variable ->
            variable.path("name").asText().equals("FLIPSTORE_MEMORY_REQUEST")
                && variable
                    .at("/valueFrom/resourceFieldRef/resource")
                    .asText()
                    .equals("requests.memory"));
    JsonNode monitor = getResource("ServiceMonitor", "fs").required("spec");
    assertThat(monitor.at("/endpoints/0/tlsConfig/serverName").asText())
        .isEqualTo("metrics" + DOMAIN);
    for (String role : List.of("fs-coordinator", "fs-server")) {
      JsonNode service = getResource("Service", role + "-metrics");
      JsonNode pod = getResource("StatefulSet", role + ".*").at("/spec/template");
      assertThat(service.at("/metadata/labels")).isEqualTo(monitor.at("/selector/matchLabels"));
      assertThat(service.at("/metadata/labels").path(monitor.path("jobLabel").asText()).asText())
          .isEqualTo("flipstore");
      assertThat(pod.at("/metadata/labels").properties())
          .containsAll(service.at("/spec/selector").properties());
      assertThat(pod.at("/spec/containers/0/ports"))
          .anyMatch(port ->
              port.get("name").equals(monitor.at("/endpoints/0/port"))
                  && port.get("containerPort").equals(service.at("/spec/ports/0/port")));
    }
  }

  private JsonNode getResource(String kindRegex, String nameRegex) {
    return resources.stream()
        .filter(resource ->
            resource.path("kind").asText().matches(kindRegex)
                && resource.at("/metadata/name").asText().matches(nameRegex))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the IPv6 loopback address, or {@code ipv4Address} on a machine without IPv6. */
  private static String selectIpv6Or(String ipv4Address) throws SocketException {
    return NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) == null
        ? ipv4Address
        : "::1";
  }

  private void renderChart(String valuesYaml) throws Exception {
    TestPaths.requireProgram("curl");
    String yaml =
        Commands.runProgram(
                TestPaths.requireProgram("helm"),
                "template",
                "fs",
                TestPaths.PROJECT_DIRECTORY.resolve("deploy/kubernetes/flipstore"),
                "--namespace=data",
                "--values",
                Files.writeString(directory.resolve("values.yaml"), valuesYaml),
                "--set=image=flipstore,zones={a},application.containers[0].name=pixel")
            .assertSuccess()
            .stdout();
    resources = new YAMLMapper().readerFor(JsonNode.class).<JsonNode>readValues(yaml).readAll();
  }

  private void initializeCluster() throws Exception {
    ports = PortReservation.reservePorts(100);
    String blobAddress = "127.0.0.1:" + (ports.getFirstPort() + 60);
    Commands.runFlipstore(
            "init",
            "--dir",
            directory,
            "--groups-per-zone=1",
            "--blob-service",
            blobAddress,
            "--coordinators",
            COORDINATORS.stream()
                .map(name -> name + DOMAIN + ":" + getPort(name))
                .collect(Collectors.joining(",")),
            "--servers",
            SERVER + DOMAIN + ":" + getPort(SERVER))
        .assertSuccess();
    Commands.runFlipstore("add-host", "*" + DOMAIN, "--dir", directory).assertSuccess();
    Commands.runFlipstore("add-client", "pixel", "--tables=t", "--dir", directory).assertSuccess();
    processes.put(
        "blob",
        new RunningCommand(
            Commands.prepareFlipstore(
                "blob-service",
                "--config",
                directory.resolve("nodes/127.0.0.1/node.yaml"),
                "--data-dir",
                directory.resolve("blobs"),
                "--listen",
                blobAddress)));
  }

  /** The pods share one loopback interface, so each needs ports of its own. */
  private int getPort(String pod) {
    return ports.getFirstPort()
        + switch (pod) {
          case SERVER -> 40;
          case SIDECAR -> 50;
          default -> 10 * COORDINATORS.indexOf(pod);
        };
  }

  private void startPod(String name, String ip) throws Exception {
    JsonNode spec =
        getResource("StatefulSet|Deployment", name.replaceFirst("-\\d$", ""))
            .at("/spec/template/spec");
    boolean isSidecar = name.equals(SIDECAR);
    String port = Integer.toString(getPort(name));
    Path secret = directory.resolve(isSidecar ? "clients/pixel" : "nodes/_wildcard" + DOMAIN);
    LocalPod pod =
        new LocalPod(
            name,
            name + DOMAIN,
            ip,
            spec.at(isSidecar ? "/initContainers/0" : "/containers/0"),
            Map.of(
                "$(POD_NAME)",
                name,
                "$(POD_IP)",
                ip,
                "/etc/flipstore",
                secret.toString(),
                "/var/lib/flipstore",
                directory.resolve(name).toString(),
                "7402",
                port,
                "7410",
                port,
                "7380",
                port,
                "7411",
                Integer.toString(getPort(name) + 1)));
    pods.put(name, pod);
    Path hostsFile = directory.resolve("hosts");
    AtomicFiles.writeString(
        hostsFile,
        "127.0.0.1 localhost\n"
            + pods.values().stream()
                .map(entry -> entry.ip() + " " + entry.host() + "\n")
                .collect(Collectors.joining()));
    processes.put(name, pod.startProcess(hostsFile));
  }

  private void waitForProbes() {
    for (LocalPod pod : pods.values()) {
      for (String probe : List.of("startupProbe", "livenessProbe", "readinessProbe")) {
        if (pod.container().has(probe)) {
          await(probe + " of " + pod.name())
              .atMost(TIMEOUT)
              .until(() -> pod.runProbe(probe, directory.resolve("ca.pem")));
        }
      }
    }
  }

  private void pushAndRead(String value) throws Exception {
    runAsAdmin(
        "push",
        "t",
        Files.writeString(directory.resolve("t.csv"), "key,value\nk," + value),
        "--wait");
    String url = "http://127.0.0.1:" + getPort(SIDECAR) + "/v1/tables/t/keys/k";
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(Commands.runProgram("curl", "--silent", url).stdout()).isEqualTo(value));
  }

  private CommandResult runAsAdmin(Object... arguments) throws Exception {
    ProcessBuilder builder = Commands.prepareFlipstore(arguments);
    builder.environment().put("FLIPSTORE_CONFIG", directory.resolve("admin.yaml").toString());
    builder
        .environment()
        .put("FLIPSTORE_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + directory.resolve("hosts"));
    return new RunningCommand(builder).waitForResult().assertSuccess();
  }

  private Certificate fetchServerCertificate() throws Exception {
    TlsSettings tls = new TlsSettings(directory.resolve("ca.pem"), null, null);
    try (var socket =
        (SSLSocket)
            tls.createSslContext()
                .getSocketFactory()
                .createSocket(pods.get(SERVER).ip(), getPort(SERVER))) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }
}
