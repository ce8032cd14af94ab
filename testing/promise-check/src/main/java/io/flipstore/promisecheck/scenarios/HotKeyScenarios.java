package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Http;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import io.flipstore.promisecheck.load.TokenClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Most lookups are for a few keys, so the clients' caches answer them. Cached answers outlast no
 * flip, deadline, drop or revocation, and reach no other token.
 */
record HotKeyScenarios(Cluster cluster, Operator operator, Load load) {
  private static final String HIT_METRIC = "flipstore_gateway_cache_hits_total";

  @Scenario(hasHotKeys = true)
  void swapUnderHotKeys() {
    load.getCallers().startLoadBalancedCaller();
    operator.completeSwap(SECOND);
    load.expectServed(SECOND);
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST);
    operator.createDataset();
    operator.refreshDataset(1, "--wait");
    load.startChains(1);
    operator.refreshDataset(2, "--wait");
    load.expectChains(2);
    expectCacheHits();
  }

  /** The leases end 400 ms before the deadline, so an answer must not last its whole second. */
  @Scenario(hasHotKeys = true, deadlineSeconds = 20)
  void passDeadlineUnderHotKeys() {
    load.allowErrors("gateway-c");
    cluster.isolateNodes("zone-c");
    operator.startSwap(SECOND);
    sleepFor(cluster.getSwapDeadline());
    load.expectServed(SECOND, "java");
    load.expectErrors(TABLE, ".", "gateway-c");
    cluster.healNetwork();
    load.expectRecovery(SECOND);
    expectCacheHits();
  }

  /** The gateway is cut off with a full cache, and so cannot learn of the drop. */
  @Scenario(hasHotKeys = true)
  void dropTableUnderHotKeys() {
    expectCacheHits();
    load.allowErrors();
    Command drop = operator.startCommand("drop", TABLE, "--yes");
    cluster.isolateNodes("gateway-c");
    drop.expectSuccess();
    load.expectOnlyErrors(TABLE);
  }

  @Scenario(hasHotKeys = true, hasTls = true)
  void revokeTokenUnderHotKeys() throws IOException {
    Path tokenFile =
        Files.writeString(
            cluster.getDirectory().resolve("reader.token"), createToken("reader", TABLE));
    String key = Content.getKey(0);
    waitUntil("the token is accepted", () -> isTokenAccepted(tokenFile));
    try (TokenClient client =
        TokenClient.tryConnect(cluster.getConfiguration(), tokenFile).orElseThrow()) {
      waitUntil("the cache answers", () -> client.tryLookUp(key) && client.getCacheHitCount() > 0);
      runTokenCommand("revoke", "reader");
      waitUntil(
          "the hot key is refused", () -> !client.tryLookUp(key) && !isTokenAccepted(tokenFile));
      // Some server may reload the tokens later than those that were asked.
      sleepFor(Duration.ofSeconds(1));
      expectTrue(!client.tryLookUp(key), "no answer for the revoked token");
    }
  }

  @Scenario(hasHotKeys = true, hasTls = true)
  void shareGatewayUnderHotKeys() {
    Http reader = new Http(true, createToken("reader", TABLE));
    Http unauthorized = new Http(true, createToken("unauthorized", OTHER.table()));
    Node gateway = cluster.getNode("gateway-c");
    gateway.addSetting("gateway.shared=true");
    gateway.addSetting("gateway.require_version_token=false");
    load.allowErrors("gateway");
    cluster.restartNodes("gateway");
    load.expectRecovery(FIRST);
    String key =
        IntStream.range(0, 100)
            .mapToObj(Content::getKey)
            .filter(candidate -> FIRST.getValue(candidate) != null)
            .findFirst()
            .orElseThrow();
    String path =
        "/v1/tables/%s/keys/%s".formatted(TABLE, URLEncoder.encode(key, UTF_8).replace("+", "%20"));
    for (int count = 0; count < 10; count++) {
      expectTrue(
          reader.fetchBody(gateway, path).equals(Optional.ofNullable(FIRST.getValue(key))),
          "the value for a token with the right");
      expectTrue(
          unauthorized.fetchBody(gateway, path).isEmpty(),
          "no value for a token without the right");
    }
    expectCacheHits();
    runTokenCommand("revoke", "reader");
    waitUntil("the revoked token is refused", () -> reader.fetchBody(gateway, path).isEmpty());
  }

  private void expectCacheHits() {
    waitUntil("the gateway's cache answers", () -> cluster.sumMetric(HIT_METRIC, "gateway-c") > 0);
  }

  private String createToken(String name, String table) {
    return runTokenCommand("create", name, "--rights=read", "--tables=" + table).strip();
  }

  private String runTokenCommand(String... arguments) {
    List<String> commandLine = new ArrayList<>(List.of("token"));
    commandLine.addAll(List.of(arguments));
    commandLine.add("--dir=" + cluster.getConfiguration().directory());
    return cluster.getInstallation().runCommand(commandLine.toArray(String[]::new));
  }

  private boolean isTokenAccepted(Path tokenFile) {
    Optional<TokenClient> client = TokenClient.tryConnect(cluster.getConfiguration(), tokenFile);
    client.ifPresent(TokenClient::close);
    return client.isPresent();
  }
}
