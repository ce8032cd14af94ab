package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.heartbeat.ServerResources;
import io.flipstore.adminapi.status.ChangeCounts;
import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.ProcessStatus;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.StagedBuildStatus;
import io.flipstore.adminapi.status.SwapBlocker;
import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.SwapPhase;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.TopReport;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.VersionTimings;
import io.flipstore.adminapi.status.WorstLatency;
import io.flipstore.adminapi.status.ZoneCoverage;
import io.flipstore.adminapi.status.ZoneProgress;
import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.adminapi.status.ZoneStatus;
import io.flipstore.coordinator.console.ConsoleRoutes;
import io.flipstore.coordinator.latency.LatencyStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.wire.LookupHistogram;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.HttpService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Drives the console in Chromium with the status of a cluster too large to start in a test. */
class ConsoleTest {
  private static final String MARKUP = "<img id=injected src=x>";
  private static final long NOW_MILLIS = 1_800_000_005_000L;
  private static final List<String> ZONES = List.of("a", "b", "c");

  private volatile boolean hasLeader = true;
  private volatile List<String> tableNames = List.of("cookies");
  private volatile int awaitedServerCount;
  private volatile boolean hasLeaderForgottenFailure;
  private volatile ZoneState zoneState = ZoneState.ACTIVE;
  private final LatencyStore latency = new LatencyStore(() -> NOW_MILLIS);

  @Test
  void showsSwapOnThousandServersAndKeepsTextAsText() throws IOException {
    try (HttpService service = startConsole(false);
        Browser browser = new Browser()) {
      String origin = "http://127.0.0.1:" + service.getAddress().getPort();
      browser.openPage(origin);
      browser.waitForText("#summary", "999 of 1000", "0.40 ms");
      browser.waitForText(
          "#tables", "cookies", "a: v2", "b: v1", "c: 7/8 partitions", "2h 0m", "v2 pending");
      browser.waitForText("#swaps", "flipped", "estimated finish in 1m 30s", MARKUP);
      browser.waitForText("#warnings", "Zone c has no replica");
      browser.waitForText("#events", MARKUP);
      browser.waitForText("#coordinators", "coordinator-0: leader");
      browser.waitForText("#top", "caller" + MARKUP, "70 keys/s refused", "3K", "75%");
      assertThat(browser.findElements(".server")).hasSize(1000);

      browser.findElements("#server-filter").getFirst().sendKeys("unavailable");
      List<WebElement> matches = browser.findElements(".server:not([hidden])");
      assertThat(matches).hasSize(1);
      matches.getFirst().click();
      browser.waitForText("#server-details", "server-7", MARKUP);
      assertThat(browser.findElements("#injected")).isEmpty();
      assertThat(
              (List<?>)
                  browser.runScript(
                      "return performance.getEntriesByType('resource').map(entry => entry.name)"))
          .isNotEmpty()
          .allMatch(url -> url.toString().startsWith(origin + "/"));

      hasLeader = false;
      browser.waitForText("#connection-error", "No leader", "last updated");
      browser.waitForText("#tables", "cookies");
    }
  }

  @Test
  void pastIncidentMarksItsTableAndCanBeReadFromThePlots() throws IOException {
    LookupHistogram failures = new LookupHistogram();
    for (int index = 0; index < 123; index++) {
      failures.recordCall(1_000_000_000, 0, 0, 1);
    }
    for (String zone : List.of("b", "c")) {
      latency.addReport(new LookupReport(zone, Map.of("cookies", failures), 600_000), NOW_MILLIS);
    }
    try (HttpService service = startConsole(false);
        Browser browser = new Browser()) {
      browser.openPage("http://127.0.0.1:" + service.getAddress().getPort());

      browser.waitForText(
          "#tables", "24 h: 246 failed", "24 h: p99 998", "staging, missing in zone c");
      browser.waitForText("#plot-readout", "zone b no lookups reported");
      // Zone a has no line, and the others keep their colours.
      assertThat(browser.findElements(".line.zone-1[data-zone=b]").getFirst().getDomAttribute("d"))
          .isNotEqualTo(
              browser.findElements(".line.zone-2[data-zone=c]").getFirst().getDomAttribute("d"));
      browser.findElements("#plots svg").getFirst().click();
      browser.findElements("#plots").getFirst().sendKeys(Keys.ARROW_LEFT.toString().repeat(35));
      browser.waitForText("#plot-readout", "zone c p99 998 ms", "123 of 123 lookups failed");
      assertThat(browser.getText("#plot-readout strong")).containsPattern(":\\d\\d:00.*:\\d\\d:10");
      assertThat(
              browser.runScript(
                  "return [...document.querySelectorAll('#tables, #versions')].every(box => box.scrollWidth <= box.clientWidth)"))
          .isEqualTo(true);
    }
  }

  @Test
  void zoneHasSameColorInEveryTable() throws IOException {
    tableNames = List.of("cookies", "segments");
    LookupHistogram calls = new LookupHistogram();
    calls.recordCall(1_000_000, 1, 0, 0);
    latency.addReport(new LookupReport("a", Map.of("cookies", calls), 600_000), NOW_MILLIS);
    latency.addReport(
        new LookupReport("b", Map.of("cookies", calls, "segments", calls), 600_000), NOW_MILLIS);
    try (HttpService service = startConsole(false);
        Browser browser = new Browser()) {
      browser.openPage("http://127.0.0.1:" + service.getAddress().getPort());
      browser.waitForText("#plot-readout", "zone a", "zone b");
      Map<?, ?> cookiesColors = readLineColorsByZone(browser);
      assertThat(cookiesColors.values()).hasSize(2).doesNotHaveDuplicates();

      browser.runScript("document.querySelector('[data-table=segments]').click()");

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(readLineColorsByZone(browser))
                  .isEqualTo(Map.of("b", cookiesColors.get("b"))));
    }
  }

  @Test
  void newLeaderShowsNoOutage() throws IOException {
    awaitedServerCount = 333;
    try (HttpService service = startConsole(false);
        Browser browser = new Browser()) {
      browser.openPage("http://127.0.0.1:" + service.getAddress().getPort());

      browser.waitForText("#summary", "reconnecting");
      assertThat(browser.getText("main"))
          .contains("333/333 yet to report")
          .doesNotContain("0 of 1000", "unreachable");
    }
  }

  @Test
  void newLeaderShowsNoBytesToDownload() throws IOException {
    awaitedServerCount = 333;
    try (HttpService service = startConsole(false);
        Browser browser = new Browser()) {
      browser.openPage("http://127.0.0.1:" + service.getAddress().getPort());

      browser.waitForText("#swaps", "The progress of server-7 is unknown");
      browser.runScript("document.querySelector('[data-id=server-0]').click()");
      browser.waitForText("#server-details", "To download");
      assertThat(browser.getText("#server-details")).doesNotContainPattern("To download\\s+0 B");
    }
  }

  @Test
  void pageWithoutLeaderHasPlotsAndElectionKeepsServersDown() throws IOException {
    LookupHistogram calls = new LookupHistogram();
    calls.recordCall(1_000_000, 1, 0, 0);
    latency.addReport(new LookupReport("a", Map.of("cookies", calls), 600_000), NOW_MILLIS);
    hasLeader = false;
    try (HttpService service = startConsole(false);
        Browser browser = new Browser()) {
      browser.openPage("http://127.0.0.1:" + service.getAddress().getPort());
      browser.waitForText("#details", "Table cookies", "Client p99", "zone a");
      browser.waitForText("#connection-error", "No leader");

      hasLeader = true;
      browser.waitForText("#warnings", "down in zone b: server-7", "Zone c has no replica");
      hasLeaderForgottenFailure = true;
      zoneState = ZoneState.FILLING;
      browser.waitForText("#servers", "Zone c filling", "it lacks table cookies", "Zone a active");
      browser.waitForText("#warnings", "not reported to the new leader: server-0.");
      assertThat(browser.getText("#warnings"))
          .contains("down in zone b: server-7")
          .doesNotContain("Zone c has no replica");
      assertThat(browser.getText("#tables")).contains("c: filling");
    }
  }

  @Test
  void failureWarningOutlastsTheCoordinator() throws IOException {
    LookupHistogram failure = new LookupHistogram();
    failure.recordCall(1_000_000_000, 0, 0, 1);
    latency.addReport(new LookupReport("b", Map.of("cookies", failure), 60_000), NOW_MILLIS);
    try (Browser browser = new Browser()) {
      try (HttpService service = startConsole(false)) {
        browser.openPage("http://127.0.0.1:" + service.getAddress().getPort());
        browser.waitForText("#warnings", "Failed lookups");
      }

      // After 4 s, the page has been rendered with the result of a failed latency request.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() ->
              browser.getText("#connection-error").matches("(?s).*updated .*([4-9]|\\d\\d)s.*"));

      assertThat(browser.getText(".stale #warnings")).contains("Failed lookups");
      assertThat(browser.getText("#tables")).contains("24 h: 1 failed");
      assertThat(
              browser.runScript(
                  "return document.querySelector('#versions').checkVisibility() && getComputedStyle(document.querySelector('#details')).opacity"))
          .isEqualTo("0.55");
      assertThat(
              browser.runScript(
                  "scrollTo(0, 1e6); return scrollY > 100 && document.querySelector('#connection-error').getBoundingClientRect().top >= 0"))
          .isEqualTo(true);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void asksForTokenWithTlsOrForeignHostName(boolean isTokenAlwaysRequired) throws IOException {
    try (HttpService service = startConsole(isTokenAlwaysRequired);
        Browser browser = new Browser()) {
      String host = isTokenAlwaysRequired ? "127.0.0.1" : Browser.PAGE_HOST;
      browser.openPage("http://" + host + ":" + service.getAddress().getPort());
      browser.waitForText("#connection-error", "token is required");
      browser.findElements("#token").getFirst().sendKeys("secret\n");
      browser.waitForText("#tables", "cookies");
    }
  }

  private static Map<?, ?> readLineColorsByZone(Browser browser) {
    return (Map<?, ?>)
        browser.runScript(
            "return Object.fromEntries([...document.querySelectorAll('#plots .line')].map(line => [line.dataset.zone, getComputedStyle(line).stroke]))");
  }

  private HttpService startConsole(boolean isTokenAlwaysRequired) throws IOException {
    TokenSet tokens =
        TokenSet.EMPTY.withToken("reader", "secret", List.of(Right.READ), List.of("*"));
    HttpService service =
        new HttpService(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            new TokenStore(tokens));
    CoordinatorStatus leader =
        new CoordinatorStatus(
            "coordinator-0", "", CoordinatorRole.LEADER, null, ProcessStatus.UNKNOWN);
    new ConsoleRoutes(
            this::createStatus,
            () -> List.of(leader),
            this::createTable,
            by ->
                new TopReport(
                    by,
                    60,
                    4000,
                    4000,
                    List.of(new TopReport.Row(by + MARKUP, null, null, 1500, 3000, 70))),
            latency,
            isTokenAlwaysRequired)
        .addTo(service);
    service.start();
    return service;
  }

  private ClusterStatus createStatus() {
    if (!hasLeader) {
      throw new HttpException(503, "unavailable", "No leader");
    }
    return new ClusterStatus(
        "test",
        1,
        false,
        ZONES.stream()
            .map(zone ->
                new ZoneStatus(
                    zone,
                    awaitedServerCount == 0,
                    zone.equals("a") ? 334 : 333,
                    333 - awaitedServerCount,
                    awaitedServerCount,
                    0,
                    0,
                    zone.equals("c") ? zoneState : ZoneState.ACTIVE,
                    zone.equals("c") && zoneState != ZoneState.ACTIVE
                        ? "it lacks table cookies"
                        : null))
            .toList(),
        tableNames.stream().map(this::createTable).toList(),
        IntStream.range(0, 1000).mapToObj(this::createServer).toList(),
        List.of(),
        List.of(new ClusterEvent(1, 0, true, false, MARKUP)),
        null,
        0);
  }

  private TableStatus createTable(String name) {
    WorstLatency slow = new WorstLatency(1_200_000, 1_250_000, "eu-central-1a", 12_345);
    VersionStatus pending =
        new VersionStatus(
            name,
            2,
            new BuildId(2),
            null,
            Map.of(),
            VersionKind.PUBLISH,
            VersionState.ACTIVE,
            SwapOutcome.PENDING,
            SwapPhase.DOWNLOAD,
            MARKUP + " tables/cookies/builds/0000000000000002/partition".repeat(3),
            null,
            100,
            5000,
            0,
            new ChangeCounts(new BuildId(1), 1_234_567, 2_345_678, 34_567_890),
            8,
            false,
            new VersionTimings(0, 0, 0L, 0L, Map.of(), null, 600_000L, 90_000L),
            null,
            ZONES.stream()
                .map(zone -> new ZoneProgress(zone, zone.equals("a"), 1, 2, 8, false))
                .toList(),
            List.of(new SwapBlocker("server-7", "b", 1, true, MARKUP, awaitedServerCount > 0)),
            null,
            new SwapLatency(slow, slow),
            null,
            false,
            0);
    return new TableStatus(
        name,
        null,
        false,
        false,
        TablePolicy.DEFAULTS,
        Map.of("a", 2L, "b", 1L),
        7_200_000L,
        List.of(new ZoneCoverage("c", 1, 8, 7, 0)),
        List.of(pending),
        new StagedBuildStatus(
            name, new BuildId(3), 100, 5000, 0, null, true, List.of("c"), List.of(), List.of()),
        null,
        List.of(),
        null,
        null);
  }

  private ServerStatus createServer(int index) {
    boolean isUnavailable = index == 7 && !hasLeaderForgottenFailure;
    return new ServerStatus(
        "server-" + index,
        ZONES.get(index % 3),
        index % 2,
        "",
        "",
        isUnavailable ? ServerHealth.UNAVAILABLE : ServerHealth.SERVING,
        (index == 0 || (index == 7 && hasLeaderForgottenFailure)) ? null : 100L,
        1000,
        index % 5,
        false,
        60_000L,
        isUnavailable ? null : new ServerResources(0, 0, 0, 0, 0, 0, 400, List.of(), null),
        isUnavailable ? List.of(MARKUP) : List.of(),
        List.of(),
        ProcessStatus.UNKNOWN);
  }
}
