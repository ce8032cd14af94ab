package io.flipstore.cli;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Refuses a key whose invalid bytes the JVM has replaced, because different keys would match. */
public final class IdempotencyKeyConverter implements ITypeConverter<String> {
  @Override
  public String convert(String value) {
    if (value.indexOf('\ufffd') >= 0) {
      throw new TypeConversionException(
          "--idempotency-key is not valid UTF-8; use ASCII or UTF-8 text");
    }
    return value;
  }
}
