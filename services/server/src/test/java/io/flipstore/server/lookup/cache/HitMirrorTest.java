package io.flipstore.server.lookup.cache;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.catalog.VersionTraffic;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Checks the read deficit, which delays a flip while it exceeds the allowance. */
class HitMirrorTest {
  private static final int SAMPLED_KEY_COUNT = 2000;

  private final VersionTraffic source = new VersionTraffic();
  private final HitMirror mirror = new HitMirror(source, 0);
  private final ServedVersion version =
      new ServedVersion("table", 2, new BuildId(2), 2, 1, Map.of(), Long.MAX_VALUE, 0, false);
  private final CatalogEntry successor =
      new Catalog(List.of(version), null).getServedVersions("table").getFirst();

  @Test
  void extrapolatesTheMissesOfASampleToAllHits() {
    assertThat(measureDeficit(/* hitCount= */ 200_000, /* missCount= */ 100, /* readCount= */ 100))
        .isEqualTo(9900);
  }

  @Test
  void countsMissesThatWarmingDidNotRead() {
    assertThat(measureDeficit(SAMPLED_KEY_COUNT, /* missCount= */ 2000, /* readCount= */ 500))
        .isEqualTo(1500);
  }

  @Test
  void hasNoDeficitWhenWarmingReadsEveryMiss() {
    assertThat(measureDeficit(SAMPLED_KEY_COUNT, /* missCount= */ 2000, /* readCount= */ 2000))
        .isZero();
  }

  /** Returns the deficit after one sample that covers one second. */
  private double measureDeficit(int hitCount, int missCount, int readCount) {
    source.cacheHits.recordEvents(hitCount);
    mirror.takeSample(successor, SECONDS.toNanos(1));
    KeyLoader.Batch sample =
        new KeyLoader.Batch(successor, Collections.nCopies(SAMPLED_KEY_COUNT, new byte[1]));
    sample.missCount.set(missCount);
    sample.readCount.set(readCount);
    mirror.recordResult(sample);
    return mirror.measureReadDeficit(successor);
  }
}
