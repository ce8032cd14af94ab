package io.flipstore.load.check;

import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent.Build;
import io.flipstore.load.history.HistoryEvent.ClientSpan;
import io.flipstore.load.history.HistoryEvent.Publish;
import io.flipstore.load.history.HistoryEvent.VersionObservation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares the versions that load processes observed with the publish and build records. */
final class VersionChecker {
  private record VersionKey(String table, long version) {}

  private final Map<VersionKey, Publish> publishes = new HashMap<>();
  private final Map<String, Integer> generationsByBuildId = new HashMap<>();
  private final Set<String> violations = new LinkedHashSet<>();
  private int unverifiedVersionCount;

  VersionChecker(History history) {
    history
        .getEvents(Build.class)
        .forEach(build -> generationsByBuildId.put(build.buildId(), build.generation()));
    history.getEvents(Publish.class).forEach(this::addPublish);
    history.getEvents(VersionObservation.class).stream()
        .collect(
            Collectors.groupingBy(
                observation -> new VersionKey(observation.table(), observation.version()),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach((key, observations) -> {
          checkGeneration(key, observations);
          checkDeadlines(key, observations);
        });
  }

  List<String> getViolations() {
    return List.copyOf(violations);
  }

  /** Returns the number of observed versions whose generation the history does not state. */
  int getUnverifiedVersionCount() {
    return unverifiedVersionCount;
  }

  /** Returns the most complete record of each version, in publish order. */
  List<Publish> getPublishes() {
    return publishes.values().stream()
        .sorted(Comparator.comparingLong(Publish::publishedMillis))
        .toList();
  }

  private void addPublish(Publish publish) {
    VersionKey key = new VersionKey(publish.table(), publish.version());
    Publish other = publishes.get(key);
    if (other != null && !other.buildId().equals(publish.buildId())) {
      addViolation(
          key, "P1: one number names builds " + other.buildId() + " and " + publish.buildId());
    }
    if (other == null || other.finishedMillis() < publish.finishedMillis()) {
      publishes.put(key, publish);
    }
  }

  private void checkGeneration(VersionKey key, List<VersionObservation> observations) {
    Optional<List<Integer>> candidates =
        observations.stream()
            .map(VersionObservation::generations)
            .filter(generations -> !generations.isEmpty())
            .reduce((first, second) -> first.stream().filter(second::contains).toList());
    Publish publish = publishes.get(key);
    Integer expected = publish == null ? null : generationsByBuildId.get(publish.buildId());
    if (expected == null) {
      unverifiedVersionCount++;
    }
    if (publish == null
        && publishes.keySet().stream().anyMatch(other -> other.table().equals(key.table()))) {
      addViolation(key, "P1: answers came from a version that has no publish record");
    }
    if (candidates.isEmpty()) {
      return;
    }
    if (candidates.get().isEmpty()) {
      addViolation(key, "P1: load processes got answers from different generations");
    } else if (expected != null && !candidates.get().contains(expected)) {
      addViolation(
          key,
          "P1: answers match generation " + candidates.get().getFirst() + ", expected " + expected);
    }
  }

  private void checkDeadlines(VersionKey key, List<VersionObservation> observations) {
    long lastMillis =
        observations.stream()
            .flatMap(observation -> observation.clients().stream())
            .mapToLong(ClientSpan::lastMillis)
            .max()
            .orElse(0);
    publishes.values().stream()
        .filter(newer -> newer.table().equals(key.table()) && newer.version() > key.version())
        .min(Comparator.comparingLong(Publish::deadlineMillis))
        .filter(newer -> lastMillis > newer.deadlineMillis())
        .ifPresent(newer ->
            addViolation(
                key,
                "P3: answered a lookup sent %d ms after the deadline of version %d"
                    .formatted(lastMillis - newer.deadlineMillis(), newer.version())));
  }

  private void addViolation(VersionKey key, String problem) {
    violations.add("%s (table %s, version %d)".formatted(problem, key.table(), key.version()));
  }
}
