package io.flipstore.load.generator;

import io.flipstore.load.data.GeneratedTable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the generations that agree with all answers of one version. Thread-safe.
 *
 * <p>A load process therefore needs no coordinator to check answers: it proves that they all come
 * from one generation, and the history checker proves that this is the published one.
 */
final class GenerationMatcher {
  private static final int[] ALL_GENERATIONS =
      IntStream.rangeClosed(1, GeneratedTable.MAX_GENERATION).toArray();

  private final GeneratedTable table;
  private volatile int[] candidates = ALL_GENERATIONS;

  GenerationMatcher(GeneratedTable table) {
    this.table = table;
  }

  /** Returns false, and keeps the candidates, if none of them gives this answer. */
  boolean acceptAnswer(long keyIndex, byte @Nullable [] value) {
    int[] current = candidates;
    if (current.length == 1 || keyIndex >= table.getKeySpaceSize()) {
      return table.matchesAnswer(keyIndex, current[0], value);
    }
    return narrowCandidates(keyIndex, value);
  }

  /** Returns the candidates, or an empty list if no answer has excluded any generation. */
  List<Integer> getGenerations() {
    int[] current = candidates;
    return current.length == ALL_GENERATIONS.length
        ? List.of()
        : Arrays.stream(current).boxed().toList();
  }

  private synchronized boolean narrowCandidates(long keyIndex, byte @Nullable [] value) {
    int[] matches = new int[candidates.length];
    int matchCount = 0;
    for (int generation : candidates) {
      if (table.matchesAnswer(keyIndex, generation, value)) {
        matches[matchCount++] = generation;
      }
    }
    if (matchCount > 0) {
      candidates = Arrays.copyOf(matches, matchCount);
    }
    return matchCount > 0;
  }
}
