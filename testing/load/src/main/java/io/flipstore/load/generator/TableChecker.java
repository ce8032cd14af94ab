package io.flipstore.load.generator;

import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Violation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The state with which one load process checks the answers of one table. Thread-safe. */
final class TableChecker {
  private static final int MAX_EXAMPLES_PER_INTERVAL = 3;

  private final GeneratedTable table;
  private final List<LoadClient> clients;
  private final List<VersionOrderChecker> orderCheckers;
  private final Map<Long, ObservedVersion> versions = new ConcurrentHashMap<>();
  private final BlockingQueue<Violation> examples =
      new ArrayBlockingQueue<>(MAX_EXAMPLES_PER_INTERVAL);

  TableChecker(GeneratedTable table, List<LoadClient> clients) {
    this.table = table;
    this.clients = clients;
    orderCheckers = Stream.generate(VersionOrderChecker::new).limit(clients.size()).toList();
  }

  GeneratedTable getTable() {
    return table;
  }

  VersionOrderChecker getOrderChecker(int clientIndex) {
    return orderCheckers.get(clientIndex);
  }

  ObservedVersion getVersion(long version) {
    ObservedVersion observed = versions.get(version);
    return observed != null
        ? observed
        : versions.computeIfAbsent(
            version, _ -> new ObservedVersion(table, version, clients.size()));
  }

  void reportViolation(int clientIndex, long version, String problem) {
    examples.offer(
        new Violation(
            "%s (table %s, version %d, client %s, at %s)"
                .formatted(
                    problem,
                    table.getName(),
                    version,
                    clients.get(clientIndex).name(),
                    Instant.now())));
  }

  /** Adds the events that are due to {@code events}. Only one thread at a time may call this. */
  void drainEvents(List<HistoryEvent> events, boolean isFinal) {
    examples.drainTo(events);
    for (ObservedVersion version : versions.values()) {
      version.pollObservation(clients, isFinal).ifPresent(events::add);
    }
  }
}
