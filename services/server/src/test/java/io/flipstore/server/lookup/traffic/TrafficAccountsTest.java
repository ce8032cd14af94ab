package io.flipstore.server.lookup.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.TrafficReport;
import io.flipstore.runtime.auth.TokenSet;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TrafficAccountsTest {
  private final Random random = new Random(1);
  private final TrafficAccounts accounts = new TrafficAccounts(() -> TokenSet.EMPTY, 0);
  private final TrafficRecorder recorder = new TrafficRecorder(accounts);

  @Test
  void namesAHotKeyAmongUniformOnesAndThenForgetsIt() {
    for (int index = 0; index < 200_000; index++) {
      recordLookup("cookies", index % 2 == 0 ? 7 : random.nextLong(), 0);
    }
    TrafficReport report = drainReport();
    assertThat(report.keyCount()).isEqualTo(200_000);
    assertThat(report.tables()).isEqualTo(Map.of("cookies", 200_000L));
    assertThat(report.hotKeys()).hasSize(1);
    assertThat(report.hotKeys().getFirst().key()).asString().isEqualTo("7");
    assertThat(report.hotKeys().getFirst().count()).isBetween(70_000L, 130_000L);
    assertThat(accounts.drainReport(0)).isNull();

    for (int index = 0; index < 10_000; index++) {
      recordLookup("segments", random.nextLong(), 0);
    }
    report = drainReport();
    assertThat(report.tables()).isEqualTo(Map.of("segments", 10_000L));
    assertThat(report.hotKeys()).isEmpty();
  }

  @Test
  void countsTheCallsThatAClientAnsweredFromItsCache() {
    recordLookup("cookies", 7, 5000);
    for (int index = 0; index < 10_000; index++) {
      recordLookup("cookies", random.nextLong(), 0);
    }
    TrafficReport report = drainReport();
    assertThat(report.keyCount()).isEqualTo(10_001);
    assertThat(report.hotKeys()).extracting(TrafficReport.HotKey::count).containsExactly(5001L);
  }

  private void recordLookup(String table, long hash, long cachedCount) {
    byte[] key = Long.toString(hash).getBytes(StandardCharsets.UTF_8);
    recorder.recordLookup(accounts.callers.anonymous, table, hash, key, 0, key.length, cachedCount);
  }

  private TrafficReport drainReport() {
    recorder.flushCounts();
    return Objects.requireNonNull(accounts.drainReport(0));
  }
}
