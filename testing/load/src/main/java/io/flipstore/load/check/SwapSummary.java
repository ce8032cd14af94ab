package io.flipstore.load.check;

import io.flipstore.load.history.HistoryEvent.ClientSpan;
import io.flipstore.load.history.HistoryEvent.Publish;
import io.flipstore.load.history.HistoryEvent.VersionObservation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
    // A client that started after the flip says nothing about its propagation.
    Set<String> earlierClients =
        observations.stream()
            .filter(observation ->
                observation.table().equals(publish.table())
                    && observation.version() < publish.version())
            .flatMap(observation -> observation.clients().stream())
            .map(ClientSpan::client)
            .collect(Collectors.toSet());
    for (VersionObservation observation : observations) {
      if (observation.table().equals(publish.table())
          && observation.version() == publish.version()) {
        for (ClientSpan span : observation.clients()) {
          Long activatedMillis = publish.activatedMillisByZone().get(span.zone());
          if (activatedMillis != null && earlierClients.contains(span.client())) {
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
