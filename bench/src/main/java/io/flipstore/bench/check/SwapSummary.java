package io.flipstore.bench.check;

import io.flipstore.bench.history.HistoryEvent.ClientSpan;
import io.flipstore.bench.history.HistoryEvent.Publish;
import io.flipstore.bench.history.HistoryEvent.VersionObservation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One swap that overlapped the load.
 *
 * @param flipDelayP99Millis the time from a zone's activation until 99% of its clients had sent a
 *     lookup that the new version answered; null if no client used it
 */
public record SwapSummary(Publish publish, @Nullable Long flipDelayP99Millis) {

  static SwapSummary summarizeSwap(Publish publish, List<VersionObservation> observations) {
    Map<String, Long> delaysByClient = new HashMap<>();
    for (VersionObservation observation : observations) {
      if (observation.table().equals(publish.table())
          && observation.version() == publish.version()) {
        for (ClientSpan span : observation.clients()) {
          Long activatedMillis = publish.activatedMillisByZone().get(span.zone());
          if (activatedMillis != null) {
            delaysByClient.put(span.client(), Math.max(0, span.firstMillis() - activatedMillis));
          }
        }
      }
    }
    List<Long> delays = delaysByClient.values().stream().sorted().toList();
    return new SwapSummary(
        publish, delays.isEmpty() ? null : delays.get(Math.ceilDiv(delays.size() * 99, 100) - 1));
  }
}
