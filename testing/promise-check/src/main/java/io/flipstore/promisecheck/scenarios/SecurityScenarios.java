package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.promisecheck.cluster.Certificates;
import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.cluster.Role;
import io.flipstore.promisecheck.load.Load;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Failover works with TLS. Expired certificates and revoked tokens are reported. Unauthenticated
 * input is bounded.
 */
record SecurityScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(groupsPerZone = 2, coordinatorCount = 3, hasTls = true)
  void failNodesWithTls() {
    String leader = cluster.findLeader();
    operator.startSwap(SECOND);
    cluster.killNodes(leader, "server-c-0");
    load.expectServed(SECOND);
    cluster.eraseDisks(leader, "server-c-0");
    cluster.killNodes("blob-service");
    cluster.startNodes(leader, "server-c-0");
    waitUntil("peers restore the second copy", () -> operator.getReplicaCount("c") == 2);
  }

  @Scenario(hasTls = true)
  void expireZoneCertificates() throws Exception {
    Instant expiry = Instant.now().plusSeconds(40);
    Certificates.setExpiry(cluster.getConfiguration(), cluster.getNode("server-c-0"), expiry);
    Certificates.setExpiry(
        cluster.getConfiguration(),
        cluster.getNode("server-b-0"),
        expiry.plus(Duration.ofDays(14)));
    cluster.stopNodes("server-b", "server-c");
    cluster.launchNodes("server-b", "server-c");
    waitUntil("the certificate expires", () -> Instant.now().isAfter(expiry));
    waitUntil("server-c-0 is unready", () -> !cluster.isReady("server-c-0"));
    waitUntil("status counts no replica in zone c", () -> operator.getReplicaCount("c") == 0);
    expectTrue(operator.hasDoctorWarning("server-c-0"), "doctor to report server-c-0");
    expectTrue(
        operator.hasDoctorWarning("server-b-0", "(?i)certificate"),
        "doctor to announce the expiry on server-b-0");
    load.expectServed(FIRST);
  }

  @Scenario(hasTls = true)
  void revokeToken() throws IOException {
    String directoryOption = "--dir=" + cluster.getConfiguration().directory();
    String token =
        cluster
            .getInstallation()
            .runCommand(
                "token", "create", "reader", "--rights=read", "--tables=" + TABLE, directoryOption);
    Path tokenFile = Files.writeString(cluster.getDirectory().resolve("reader.token"), token);
    Function<String, Command> runAsReader =
        commandLine ->
            new Command(
                cluster
                    .getInstallation()
                    .createCommandLine(
                        Stream.concat(
                                Stream.of(commandLine.split(" ")),
                                Stream.of(
                                    "--set=token_file=" + tokenFile,
                                    "--config="
                                        + cluster
                                            .getConfiguration()
                                            .directory()
                                            .resolve("client/client.yaml")))
                            .toList()));
    waitUntil("the token is accepted", () -> runAsReader.apply("get cookies key").isSuccessful());
    waitUntil("doctor accepts the token", () -> runAsReader.apply("doctor").isSuccessful());
    cluster.getInstallation().runCommand("token", "revoke", "reader", directoryOption);
    waitUntil("the token is refused", () -> !runAsReader.apply("get cookies key").isSuccessful());
    runAsReader.apply("doctor").expectFailure();
    load.expectServed(FIRST);
  }

  /** Together the unfinished commands exceed the gateway's heap. */
  @Scenario(hasTls = true)
  void sendUnfinishedAuthCommands() {
    Node gateway = cluster.getNode("gateway-c");
    gateway.addSetting("gateway.shared=true");
    gateway.addSetting("gateway.require_version_token=false");
    load.allowErrors("gateway");
    cluster.restartNodes("gateway");
    load.expectRecovery(FIRST);

    byte[] unfinishedCommand =
        ("*2\r\n$4\r\nAUTH\r\n$2000000\r\n" + "x".repeat(1_999_000)).getBytes(UTF_8);
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < 120; index++) {
      try {
        sockets.add(cluster.getConfiguration().createHttp().openSocket(gateway, Role.REDIS_PORT));
        sockets.getLast().getOutputStream().write(unfinishedCommand);
      } catch (IOException _) {
        // The gateway may close the connection as soon as it has read the length.
      }
    }
    cluster.expectNoCrash();
    load.expectServed(FIRST);
    expectTrue(sockets.size() == 120, "120 connections, got " + sockets.size());
  }

  @Scenario
  void checkFilePermissions() throws IOException {
    for (Node node : cluster.getNodes("server", "blob-service")) {
      Path file = node.getDisk().findFiles(".partition").getFirst();
      boolean isReadable =
          Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ);
      for (Path parent = file.getParent();
          parent != null && parent.startsWith(node.getDisk().directory());
          parent = parent.getParent()) {
        isReadable &=
            Files.getPosixFilePermissions(parent).contains(PosixFilePermission.OTHERS_EXECUTE);
      }
      expectTrue(!isReadable, "other users to have no access to " + file);
    }
  }
}
