package io.flipstore.server.plan;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import io.flipstore.server.plan.DownloadOrder.PendingBuild;
import io.flipstore.server.storage.BuildKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class DownloadOrderTest {
  private static final long BYTES_PER_SECOND = 80_000_000;

  private static PendingBuild createBuild(long megabytes, long deadlineSeconds) {
    return new PendingBuild(
        new BuildKey("t", new BuildId(megabytes)),
        megabytes * 1_000_000,
        SECONDS.toMillis(deadlineSeconds));
  }

  private static List<PendingBuild> sortBuilds(PendingBuild... builds) {
    return DownloadOrder.sortBuilds(List.of(builds), BYTES_PER_SECOND);
  }

  @Test
  void buildsOfSimilarSizeGoByDeadline() {
    PendingBuild earlier = createBuild(20_000, 1000);
    PendingBuild later = createBuild(15_000, 1800);

    assertThat(sortBuilds(later, earlier)).containsExactly(earlier, later);
  }

  @Test
  void repairAndSmallTableGoBeforeLargeTableWithSlack() {
    PendingBuild large = createBuild(70_000, 1700);
    PendingBuild small = createBuild(50, 1800);
    PendingBuild repair = createBuild(2_000, Long.MAX_VALUE);

    assertThat(sortBuilds(large, repair, small)).containsExactly(small, repair, large);
  }

  @Test
  void missingCopyOfServedVersionGoesBeforeSwapOfSimilarSizeOnlyWithSlack() {
    PendingBuild served = createBuild(20_000, Long.MAX_VALUE);
    PendingBuild downloading = createBuild(21_000, 1800);
    PendingBuild urgent = createBuild(21_000, 500);

    assertThat(sortBuilds(downloading, served)).containsExactly(served, downloading);
    assertThat(sortBuilds(served, urgent)).containsExactly(urgent, served);
  }

  @Test
  void largeTableWithoutSlackYieldsOnlyToTinyWork() {
    PendingBuild large = createBuild(70_000, 900);
    PendingBuild tiny = createBuild(1, 1800);
    PendingBuild repair = createBuild(2_000, Long.MAX_VALUE);

    assertThat(sortBuilds(repair, large, tiny)).containsExactly(tiny, large, repair);
  }
}
