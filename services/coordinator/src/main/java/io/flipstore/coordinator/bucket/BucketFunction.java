package io.flipstore.coordinator.bucket;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;

/** A function that calls the blob store. */
@FunctionalInterface
interface BucketFunction<T, R> {
  R apply(T input) throws IOException;

  /** Returns the results in the order of {@code inputs}, or throws the first failure. */
  static <T, R> List<R> mapConcurrently(
      Collection<T> inputs, int maxConcurrency, BucketFunction<T, R> function) throws IOException {
    try {
      return inputs.stream()
          .gather(Gatherers.mapConcurrent(maxConcurrency, function::applyUnchecked))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private R applyUnchecked(T input) {
    try {
      return apply(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
