package io.flipstore.client.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.client.LookupResult;
import io.flipstore.client.ValueTypeException;
import io.flipstore.protocol.fields.FieldSelection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the arguments and results of the calls that ask for fields. */
public final class Projections {
  private Projections() {}

  /** Throws {@link IllegalArgumentException} if {@code fields} is empty or exceeds a limit. */
  public static FieldSelection selectFields(List<String> fields) {
    return FieldSelection.of(fields.stream().map(field -> field.getBytes(UTF_8)).toList());
  }

  /** Projects whole values, which it leaves unchanged. */
  public static List<LookupResult> projectResults(
      List<LookupResult> results, FieldSelection selection) {
    return checkResults(
        results.stream()
            .map(result ->
                result.isPresent()
                    ? new LookupResult(
                        result.version(),
                        result.buildId(),
                        selection.projectValue(result.value().clone()))
                    : result)
            .toList());
  }

  /** Returns {@code projections}, unless one is that of a value other than an object. */
  static List<LookupResult> checkResults(List<LookupResult> projections) {
    for (int index = 0; index < projections.size(); index++) {
      byte[] value = projections.get(index).valueOrNull();
      if (value != null && value.length == 0) {
        throw new ValueTypeException(
            "The value of the key at index "
                + index
                + " is not a JSON object, so it has no fields");
      }
    }
    return projections;
  }

  /** Implements {@link LookupResult#getField}. */
  public static @Nullable String extractField(byte[] value, String name) {
    byte[] @Nullable [] texts = selectFields(List.of(name)).extractFields(value);
    if (texts == null) {
      throw new ValueTypeException("The value is not a JSON object, so it has no fields");
    }
    return texts[0] == null ? null : new String(texts[0], UTF_8);
  }
}
