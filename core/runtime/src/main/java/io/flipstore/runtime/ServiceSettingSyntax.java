package io.flipstore.runtime;

import io.flipstore.protocol.settings.SettingSyntax;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What services accept beyond the client's syntax: sizes, also in integer settings; booleans and
 * enums in any case; an enum's ordinal; and the text "" or "null" for 0 or false.
 */
final class ServiceSettingSyntax extends SettingSyntax {
  @Override
  protected boolean isScalarType(Class<?> type) {
    return type == ByteSize.class || super.isScalarType(type);
  }

  @Override
  protected Object parseScalar(String text, Class<?> type) {
    String value = text.equals("null") ? "" : text.strip();
    if (type == ByteSize.class) {
      return ByteSize.parse(text);
    }
    if (type == Integer.class || type == Long.class) {
      String digits = value.matches("\\d.*B") ? "" + ByteSize.parse(value).bytes() : value;
      return super.parseScalar(value.isEmpty() ? "0" : digits, type);
    }
    if (type == Boolean.class && value.isEmpty()) {
      return false;
    }
    if (type.isEnum()
        && value.matches("\\d")
        && Integer.parseInt(value) < type.getEnumConstants().length) {
      return type.getEnumConstants()[Integer.parseInt(value)];
    }
    boolean isConstant = type == Boolean.class || type.isEnum();
    return super.parseScalar(isConstant ? value.toLowerCase(Locale.ROOT) : text, type);
  }

  @Override
  protected RuntimeException createError(String message, @Nullable Throwable cause) {
    return new ConfigurationException(message, cause);
  }
}
