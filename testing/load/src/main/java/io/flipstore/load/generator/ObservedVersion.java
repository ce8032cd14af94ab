package io.flipstore.load.generator;

import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.history.HistoryEvent.ClientSpan;
import io.flipstore.load.history.HistoryEvent.VersionObservation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** What the clients of one load process have seen of one version of one table. */
final class ObservedVersion {
  private static final int MAX_UNWRITTEN_POLL_COUNT = 30;

  private final String table;
  private final long version;
  private final GenerationMatcher matcher;
  private final AtomicLongArray firstMillisByClient;
  private final AtomicLongArray lastMillisByClient;

  // Owned by the thread that polls.
  private @Nullable VersionObservation lastPolled;
  private @Nullable VersionObservation lastWritten;
  private int unwrittenPollCount;

  ObservedVersion(GeneratedTable table, long version, int clientCount) {
    this.table = table.getName();
    this.version = version;
    matcher = new GenerationMatcher(table);
    firstMillisByClient = new AtomicLongArray(clientCount);
    lastMillisByClient = new AtomicLongArray(clientCount);
  }

  /** Records an answer and returns whether it agrees with the earlier ones. Thread-safe. */
  boolean acceptAnswer(int clientIndex, long sendMillis, long keyIndex, byte @Nullable [] value) {
    if (sendMillis > lastMillisByClient.get(clientIndex)) {
      firstMillisByClient.compareAndSet(clientIndex, 0, sendMillis);
      lastMillisByClient.accumulateAndGet(clientIndex, sendMillis, Math::max);
    }
    return matcher.acceptAnswer(keyIndex, value);
  }

  /**
   * Returns the observation if it is due for the history: when the generations change, when clients
   * stop using the version, and periodically while they use it.
   */
  Optional<VersionObservation> pollObservation(List<LoadClient> clients, boolean isFinal) {
    List<ClientSpan> spans = new ArrayList<>();
    for (LoadClient client : clients) {
      long lastMillis = lastMillisByClient.get(client.index());
      if (lastMillis != 0) {
        spans.add(
            new ClientSpan(
                client.name(),
                client.target().getZone(),
                firstMillisByClient.get(client.index()),
                lastMillis));
      }
    }
    VersionObservation current =
        new VersionObservation(table, version, matcher.getGenerations(), spans);
    boolean isDue =
        isFinal
            || lastWritten == null
            || !current.generations().equals(lastWritten.generations())
            || current.equals(lastPolled)
            || ++unwrittenPollCount >= MAX_UNWRITTEN_POLL_COUNT;
    lastPolled = current;
    if (!isDue || current.equals(lastWritten)) {
      return Optional.empty();
    }
    lastWritten = current;
    unwrittenPollCount = 0;
    return Optional.of(current);
  }
}
