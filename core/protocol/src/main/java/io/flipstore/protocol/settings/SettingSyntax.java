package io.flipstore.protocol.settings;

import io.flipstore.protocol.Durations;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The text forms of scalar settings, and the exception that reports an invalid setting. Clients use
 * this class as it is. Services extend it with sizes, and throw an exception of their own.
 */
public class SettingSyntax {
  /** Returns whether a value of {@code type} is written as text, not as a mapping. */
  protected boolean isScalarType(Class<?> type) {
    return !type.isRecord();
  }

  /**
   * Returns {@code text} as an instance of {@code type}, which is not a primitive type.
   *
   * @throws IllegalArgumentException if {@code text} is not a valid value
   */
  protected Object parseScalar(String text, Class<?> type) {
    if (type == String.class) {
      return text;
    }
    if (type == Duration.class) {
      return Durations.parseNonNegative(text);
    }
    if (type == Integer.class) {
      return parseNumber(text, Integer::valueOf, "a 32-bit integer");
    }
    if (type == Long.class) {
      return parseNumber(text, Long::valueOf, "a 64-bit integer");
    }
    if (type == Double.class) {
      return parseNumber(text, Double::valueOf, "a number");
    }
    if (type == Boolean.class) {
      return parseConstant(text, List.of(true, false));
    }
    if (type.isEnum()) {
      return parseConstant(text, Arrays.asList(type.getEnumConstants()));
    }
    throw new UnsupportedOperationException("No setting can have type " + type.getName());
  }

  protected RuntimeException createError(String message, @Nullable Throwable cause) {
    return new IllegalArgumentException(message, cause);
  }

  private static Number parseNumber(String text, Function<String, Number> parser, String expected) {
    try {
      return parser.apply(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("'" + text + "' is not " + expected, e);
    }
  }

  private static Object parseConstant(String text, List<?> constants) {
    List<String> names =
        constants.stream().map(constant -> constant.toString().toLowerCase(Locale.ROOT)).toList();
    if (!names.contains(text)) {
      throw new IllegalArgumentException("'" + text + "' is not one of " + names);
    }
    return constants.get(names.indexOf(text));
  }
}
