package io.flipstore.load.check;

import io.flipstore.load.history.HistoryEvent.Coverage;
import java.util.List;

/**
 * The leader's view of P4, sampled during swaps. A gap is not a violation by itself, because faults
 * can take down every replica of a partition in a zone.
 */
public record CoverageSummary(int sampleCount, List<Coverage> samplesWithGaps) {
  static CoverageSummary summarizeSamples(List<Coverage> samples) {
    return new CoverageSummary(
        samples.size(), samples.stream().filter(sample -> !sample.gaps().isEmpty()).toList());
  }
}
