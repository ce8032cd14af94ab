package io.flipstore.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.client.AccessDeniedException;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.localcluster.NodeRole;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster with TLS and authentication on every port. */
class SecurityTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String KEY = "private-key-1";
  private static final String VALUE = "private-value-1";

  /** Replaces DNS for the nodes. The path is relative to the cluster's directory. */
  private static final String HOSTS_FILE = "hosts";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options ->
          options
              .tlsEnabled(true)
              .coordinatorCount(3)
              .gatewaysEnabled(true)
              .addJavaOptions("-Djdk.net.hosts.file=" + HOSTS_FILE));

  private static LocalCluster nodes;

  @BeforeAll
  static void pushTables() throws Exception {
    nodes = CLUSTER.getLocalCluster();
    CLUSTER.pushTable("cookies", Map.of(KEY, VALUE));
    CLUSTER.pushTable("emails", Map.of(KEY, VALUE));
  }

  @AfterAll
  static void assertLogsHoldNoSecrets() {
    String secretKey = nodes.loadConfiguration().getValue("blob_store.secret_key", String.class);
    for (LocalNode node : nodes.getNodes()) {
      assertThat(nodes.getLogFile(node.id()))
          .content(UTF_8)
          .doesNotContain(KEY, VALUE, secretKey, "fst_");
    }
  }

  @Test
  void swapsTableUnderLoad() throws Exception {
    CLUSTER.pushTable("swapped", Map.of(KEY, "v1"));
    List<Long> versions = new ArrayList<>();
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      versions.add(lookUpVersion(client));
      RunningCommand push =
          CLUSTER.startCommand("push", "swapped", CLUSTER.writeCsv(Map.of(KEY, "v2")), "--wait");
      while (push.getProcess().isAlive()) {
        versions.add(lookUpVersion(client));
      }
      push.waitForResult().assertSuccess();
      versions.add(lookUpVersion(client));
    }
    assertThat(versions).isSorted().startsWith(1L).endsWith(2L);
  }

  @Test
  void everyPortSpeaksTls() throws Exception {
    List<String> protocols = new ArrayList<>();
    for (LocalNode node : nodes.getNodes()) {
      protocols.addAll(
          probePorts(
              "node.yaml",
              node.port(),
              node.getEndPort(),
              socket -> socket.getSession().getProtocol()));
    }
    // Of the three quorum ports, only the ZooKeeper leader's is open.
    assertThat(protocols).hasSize(18).containsOnly("TLSv1.3");
  }

  @Test
  void zooKeeperRequiresClientCertificate() throws Exception {
    List<Throwable> errors = new ArrayList<>();
    for (LocalNode node : nodes.getNodes(NodeRole.COORDINATOR)) {
      errors.addAll(
          probePorts(
              "client.yaml",
              node.port() + 1,
              node.getEndPort(),
              socket -> catchThrowable(() -> socket.getInputStream().read())));
    }
    assertThat(errors).hasSize(7).hasOnlyElementsOfTypes(SSLException.class, SocketException.class);
  }

  /** Every certificate names 127.0.0.1, so the peer connects from another loopback address. */
  @Test
  void zooKeeperAcceptsPeerWhoseReverseDnsNameIsNotInItsCertificate() throws Exception {
    String peerAddress = "127.0.0.2";
    Files.writeString(nodes.getDirectory().resolve(HOSTS_FILE), peerAddress + " other-name.test\n");

    for (LocalNode node : nodes.getNodes(NodeRole.COORDINATOR)) {
      int electionPort = node.port() + 3;
      try (SSLSocket socket =
          openTlsSocket("node.yaml", electionPort, InetAddress.ofLiteral(peerAddress))) {
        socket.startHandshake();
        socket.shutdownOutput();
        // With TLS 1.3, a rejected client certificate fails the first read.
        assertThat(socket.getInputStream().read()).as(node.id()).isEqualTo(-1);
      }
    }
  }

  @Test
  void everyPortRefusesAnonymousCaller() throws Exception {
    assertThat(fetchStatusAnonymously(findLeader().getAddress(), "/v1/status")).isEqualTo(401);
    assertThat(fetchStatusAnonymously(nodes.getNode("blob-service").getAddress(), "/flipstore"))
        .isEqualTo(403);
    assertThat(
            fetchStatusAnonymously(
                nodes.getNode("server-a-0").getHttpAddress(),
                "/v1/files/cookies/0000000000000000/0"))
        .isEqualTo(401);
    LocalNode gateway = nodes.getNode("gateway-a");
    assertThat(fetchStatusAnonymously(gateway.getAddress(), "/v1/tables/cookies/keys/" + KEY))
        .isEqualTo(401);
    for (LocalNode node : nodes.getNodes()) {
      assertThat(fetchStatusAnonymously(node.getHttpAddress(), "/metrics"))
          .as(node.id())
          .isEqualTo(401);
      assertThat(fetchStatusAnonymously(node.getHttpAddress(), "/health/live"))
          .as(node.id())
          .isEqualTo(200);
    }
    try (SSLSocket socket = openTlsSocket("client.yaml", gateway.port() + 1)) {
      socket.getOutputStream().write(("GET cookies:" + KEY + "\r\n").getBytes(UTF_8));
      assertThat(
              new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine())
          .startsWith("-NOAUTH");
    }
    assertThat(
            CLUSTER
                .runCommand("get", "cookies", KEY, "--set", "token_file=")
                .assertExitCode(1)
                .stderr())
        .contains("token");
  }

  @Test
  void readTokenIsLimitedToItsTableAndRevokedWithoutRestart() throws Exception {
    Path tokenFile = createToken("pixel", "read", "cookies");
    try (FlipstoreClient client = CLUSTER.prepareClient("a").tokenFile(tokenFile).build()) {
      assertThat(client.get("cookies", KEY).value()).asString(UTF_8).isEqualTo(VALUE);
      assertThatThrownBy(() -> client.get("emails", KEY)).isInstanceOf(AccessDeniedException.class);
      assertThat(
              CLUSTER
                  .runCommand("rollback", "cookies", "--set", "token_file=" + tokenFile)
                  .assertExitCode(1)
                  .stderr())
          .contains("does not have the publish right");

      CLUSTER.runCommand("token", "revoke", "pixel", "--dir", nodes.getDirectory()).assertSuccess();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatThrownBy(() -> client.get("cookies", KEY))
                  .isInstanceOf(AccessDeniedException.class));
    }
  }

  @Test
  void runningClientRotatesItsTokenWithoutFailedLookup() throws Exception {
    Path tokenFile = createToken("old", "read", "cookies");
    Path oldTokenFile = Files.copy(tokenFile, tokenFile.resolveSibling("old-copy.token"));
    try (FlipstoreClient client = CLUSTER.prepareClient("a").tokenFile(tokenFile).build()) {
      assertThat(client.get("cookies", KEY).isPresent()).isTrue();
      Files.move(createToken("new", "read", "cookies"), tokenFile, StandardCopyOption.ATOMIC_MOVE);

      CLUSTER.runCommand("token", "revoke", "old", "--dir", nodes.getDirectory()).assertSuccess();
      waitForTokenStatus(oldTokenFile, 401);

      assertThat(client.get("cookies", KEY).isPresent()).isTrue();
    }
  }

  @Test
  void failsNoLookupWhenATokenIsRevokedDirectlyAfterItsRotation() throws Exception {
    Path tokenFile = createToken("rotated-0", "read", "cookies");
    Path acceptedTokensFile = nodes.getDirectory().resolve("tokens.yaml");
    try (FlipstoreClient client = CLUSTER.prepareClient("a").tokenFile(tokenFile).build()) {
      for (int index = 1; index <= 3; index++) {
        Path nextTokenFile = createToken("rotated-" + index, "read", "cookies");
        Files.move(nextTokenFile, tokenFile, StandardCopyOption.ATOMIC_MOVE);
        TokenSet.load(acceptedTokensFile)
            .withoutToken("rotated-" + (index - 1))
            .write(acceptedTokensFile);

        for (int count = 0; count < 150; count++) {
          assertThat(client.get("cookies", KEY).isPresent()).isTrue();
          Thread.sleep(10);
        }
      }
    }
  }

  @Test
  void publishTokenIsLimitedToItsTableAndAudited() throws Exception {
    String tokenSetting = "token_file=" + createToken("nightly-job", "publish", "devices");
    Path input = CLUSTER.writeCsv(Map.of(KEY, VALUE));

    CLUSTER.runCommand("push", "devices", input, "--wait", "--set", tokenSetting).assertSuccess();

    assertThat(
            CLUSTER
                .runCommand("push", "emails", input, "--set", tokenSetting)
                .assertExitCode(1)
                .stderr())
        .contains("does not have the publish right");
    assertThat(
            CLUSTER
                .runCommand("drain", "server-a-0", "--set", tokenSetting)
                .assertExitCode(1)
                .stderr())
        .contains("does not have the admin right");
    assertThat(nodes.getNodes(NodeRole.COORDINATOR))
        .anySatisfy(node ->
            assertThat(nodes.getDataDirectory(node.id()).resolve("audit.log"))
                .content(UTF_8)
                .containsPattern("nightly-job.*devices"));
  }

  @Test
  void datasetCommandsNeedTheRightOnEachTableThatTheyChange() throws Exception {
    String tokenOption = "--set=token_file=" + createToken("graph-job", "publish", "people");
    CLUSTER.runInProcess("dataset create graph people households").assertSuccess();
    BuildId buildId = new BuildId(7);

    for (String command :
        List.of(
            "dataset create other people",
            "dataset publish graph people=" + buildId + " households=" + buildId,
            "dataset rollback graph",
            "rollback people",
            "stage households " + buildId)) {
      assertThat(CLUSTER.runInProcess(command, tokenOption).assertExitCode(1).stderr())
          .as(command)
          .contains("does not have the");
    }
    assertThat(
            CLUSTER.runInProcess("dataset publish graph people=" + buildId, tokenOption).stderr())
        .contains("no finished build");
  }

  @Test
  void emptyServerCopiesPartitionsFromPeer() throws Exception {
    nodes.killNode("blob-service");
    nodes.killNode("server-a-0");
    try {
      PathUtils.deleteDirectory(nodes.getDataDirectory("server-a-0"));
      nodes.restartNode("server-a-0");
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  CoordinatorClient.create(nodes.loadConfiguration()).getServerStatus("server-a-0"),
              server -> server.assignedBytes() > 0 && server.pendingBytes() == 0);
      nodes.killNode("server-a-1");

      try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .untilAsserted(() ->
                assertThat(client.get("cookies", KEY).value()).asString(UTF_8).isEqualTo(VALUE));
      }
    } finally {
      nodes.startAllNodes();
    }
  }

  private static long lookUpVersion(FlipstoreClient client) {
    LookupResult result = client.get("swapped", KEY);
    assertThat(result.value()).asString(UTF_8).isEqualTo("v" + result.version());
    return result.version();
  }

  /** Creates a token, waits until every node accepts it, and returns its file. */
  private static Path createToken(String name, String right, String table) throws Exception {
    String token =
        CLUSTER
            .runCommand(
                "token",
                "create",
                name,
                "--rights",
                right,
                "--tables",
                table,
                "--dir",
                nodes.getDirectory())
            .assertSuccess()
            .stdout();
    Path file = Files.writeString(nodes.getDirectory().resolve(name + ".token"), token);
    waitForTokenStatus(file, 200);
    return file;
  }

  private static void waitForTokenStatus(Path tokenFile, int expectedStatus) {
    for (LocalNode node : nodes.getNodes()) {
      await()
          .atMost(TIMEOUT)
          .until(() ->
              fetchStatus(node.getHttpAddress(), "/metrics", tokenFile.toString())
                  == expectedStatus);
    }
  }

  private static int fetchStatusAnonymously(String address, String path) throws IOException {
    return fetchStatus(address, path, "");
  }

  private static int fetchStatus(String address, String path, String tokenFile) throws IOException {
    Configuration configuration =
        nodes.loadConfiguration().withOverrides(List.of("token_file=" + tokenFile));
    try {
      new ServiceClient(configuration).sendRequest("GET", address, path, null, TIMEOUT);
      return 200;
    } catch (HttpException e) {
      return e.getStatus();
    }
  }

  /** Applies {@code probe} to a connection to each open port in the range. */
  private static <T> List<T> probePorts(
      String configFileName, int firstPort, int endPort, Function<SSLSocket, T> probe)
      throws IOException {
    List<T> results = new ArrayList<>();
    for (int port = firstPort; port < endPort; port++) {
      try (SSLSocket socket = openTlsSocket(configFileName, port)) {
        results.add(probe.apply(socket));
      } catch (ConnectException e) {
        // Callers assert the number of open ports.
      }
    }
    return results;
  }

  private static SSLSocket openTlsSocket(String configFileName, int port) throws IOException {
    return openTlsSocket(configFileName, port, InetAddress.getLoopbackAddress());
  }

  private static SSLSocket openTlsSocket(String configFileName, int port, InetAddress sourceAddress)
      throws IOException {
    Configuration configuration = Configuration.load(nodes.getDirectory().resolve(configFileName));
    SSLSocket socket =
        (SSLSocket)
            configuration
                .findTls()
                .orElseThrow()
                .createSslContext()
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), port, sourceAddress, 0);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  private static LocalNode findLeader() {
    CoordinatorClient client = CoordinatorClient.create(nodes.loadConfiguration());
    return nodes.getNode(
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    client.getCoordinators().stream()
                        .filter(member -> member.role() == CoordinatorRole.LEADER)
                        .findAny(),
                Optional::isPresent)
            .orElseThrow()
            .id());
  }
}
