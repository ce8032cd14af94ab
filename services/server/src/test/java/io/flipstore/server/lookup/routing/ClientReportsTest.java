package io.flipstore.server.lookup.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.WorstLatency;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.wire.LookupHistogram;
import io.flipstore.protocol.wire.LookupReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClientReportsTest {
  @Test
  void mergesOnlyKnownTablesThatTheTokenMayRead() {
    Routing routing =
        new Routing(
            "cluster",
            1,
            Map.of(),
            Map.of(),
            Map.of(
                "readable",
                new TableRouting("readable", Map.of(), List.of()),
                "forbidden",
                new TableRouting("forbidden", Map.of(), List.of())));
    ClientReports reports = new ClientReports(() -> routing, () -> 0);
    LookupHistogram call = new LookupHistogram();
    call.recordCall(1_000, 1, 0, 0);
    for (String zone : List.of("", "unknown")) {
      reports.addReport(
          new LookupReport(
              zone, Map.of("readable", call, "forbidden", call, "unknown", call), 60_000),
          table -> !table.equals("forbidden"));
    }

    LookupHistogram implausible = new LookupHistogram();
    implausible.recordCall(Long.MAX_VALUE, 1, 0, 0);
    reports.addReport(new LookupReport("", Map.of("readable", implausible)), _ -> true);

    assertThat(reports.drainReports())
        .singleElement()
        .satisfies(report -> {
          assertThat(report.zone()).isEqualTo(WorstLatency.OTHER_ZONE);
          assertThat(report.ageMillis()).isEqualTo(60_000);
          assertThat(report.tables()).containsOnlyKeys("readable");
          assertThat(report.tables().get("readable").getHitCount()).isEqualTo(2);
        });
    assertThat(reports.drainReports()).isEmpty();
  }
}
