package io.flipstore.server.lookup.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySamplerTest {
  @Test
  void uniformSampleCoversEveryPartOfASortedBatch() {
    KeySampler sampler = new KeySampler();
    sampler.takeUniformSample(256);
    IntStream.range(0, 10_000)
        .forEach(index -> sampler.offerKey(new byte[] {(byte) (index / 2_500)}, 0, 1));

    // The chance that 256 uniform keys miss a quarter is below 1e-31.
    assertThat(sampler.takeUniformSample(0).stream().map(key -> (int) key[0]))
        .hasSize(256)
        .contains(0, 1, 2, 3);
  }
}
