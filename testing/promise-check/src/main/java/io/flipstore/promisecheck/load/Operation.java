package io.flipstore.promisecheck.load;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;

import io.flipstore.promisecheck.history.Answer;
import io.flipstore.promisecheck.history.IdentityGraph;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One way to look up keys through a public interface. */
record Operation(String name, Kind kind, Call call) {
  enum Kind {
    SINGLE_KEY,
    /** Several keys that must come from one version. */
    BATCH,
    /** Several requests on one connection, whose versions must not decrease. */
    PIPELINE
  }

  /** What a caller sends. {@code minVersion} is 0 without a version token. */
  record Request(String table, List<String> keys, long minVersion) {
    /**
     * Returns the table of the key at {@code index}. The keys of a dataset alternate between its
     * tables.
     */
    String getTable(int index) {
      return table.equals(IdentityGraph.DATASET)
          ? IdentityGraph.TABLES.get(index % IdentityGraph.TABLES.size())
          : table;
    }

    /** Pairs each key with the result at its index. */
    <T> List<Answer> createAnswers(
        List<T> results, ToLongFunction<T> getVersion, Function<T, @Nullable String> getValue) {
      expectTrue(results.size() == keys.size(), keys.size() + " results, got " + results.size());
      return IntStream.range(0, keys.size())
          .mapToObj(index ->
              new Answer(
                  getTable(index),
                  keys.get(index),
                  getVersion.applyAsLong(results.get(index)),
                  getValue.apply(results.get(index))))
          .toList();
    }
  }

  interface Call {
    /**
     * Returns the answers. Any unchecked exception fails the scenario.
     *
     * @throws IOException for a documented error or a failed connection. The first word of the
     *     message is the type of the error.
     */
    List<Answer> sendRequest(Request request) throws IOException;
  }
}
