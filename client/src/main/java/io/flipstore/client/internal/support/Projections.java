package io.flipstore.client.internal.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.fields.FieldSelection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the arguments and results of the calls that ask for fields. */
public final class Projections {
  private Projections() {}

  /** Throws {@link IllegalArgumentException} if {@code fields} is empty or exceeds a limit. */
  public static FieldSelection selectFields(List<String> fields) {
    return FieldSelection.of(fields.stream().map(field -> field.getBytes(UTF_8)).toList());
  }

  /**
   * Returns {@code results}, unless the projection of one is that of a value other than an object.
   *
   * @param projectionGetter returns null for an absent key
   * @param exceptionFactory creates the exception to throw from its message
   */
  public static <T> List<T> checkResults(
      List<T> results,
      Function<T, byte @Nullable []> projectionGetter,
      Function<String, RuntimeException> exceptionFactory) {
    for (int index = 0; index < results.size(); index++) {
      byte[] projection = projectionGetter.apply(results.get(index));
      if (projection != null && projection.length == 0) {
        throw exceptionFactory.apply(
            "The value of the key at index "
                + index
                + " is not a JSON object, so it has no fields");
      }
    }
    return results;
  }
}
