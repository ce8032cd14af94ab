package io.flipstore.input.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One column's value in the current row. Defines the stored form of every type, for all input
 * formats and Spark. Arrays are referenced, not copied. Not thread-safe.
 */
public final class Field {
  enum Type {
    NULL,
    TEXT,
    BINARY,
    FLOATING_POINT,
    JSON
  }

  public static final int MAX_NESTING_DEPTH = 1_000;
  public static final String NESTING_PROBLEM =
      "a value is nested too deeply; the limit is " + MAX_NESTING_DEPTH + " levels";
  private static final byte[] NULL_LITERAL = "null".getBytes(UTF_8);
  private static final byte[] BOOLEAN_LITERALS =
      Arrays.copyOf("truefalse".getBytes(UTF_8), 2 * ByteBuilder.SHORT_COPY_BYTES);
  private static final int TRUE_LENGTH = "true".length();
  private static final int FALSE_LENGTH = "false".length();

  private final ByteBuilder scratch = new ByteBuilder();
  private @Nullable Field child;
  private int depth;
  Type type = Type.NULL;
  byte[] array = NULL_LITERAL;
  int offset;
  int length;

  /** Whether {@link #setLong} set the value, whose form then needs no inspection. */
  boolean isLong;

  public void setNull() {
    setSlice(Type.NULL, NULL_LITERAL, 0, 0);
  }

  public void setText(byte[] source, int sourceOffset, int sourceLength) {
    setSlice(Type.TEXT, source, sourceOffset, sourceLength);
  }

  public void setBinary(byte[] source, int sourceOffset, int sourceLength) {
    setSlice(Type.BINARY, source, sourceOffset, sourceLength);
  }

  /** Sets a JSON integer, boolean, array or object. */
  public void setJson(byte[] source, int sourceOffset, int sourceLength) {
    setSlice(Type.JSON, source, sourceOffset, sourceLength);
  }

  /** Sets a JSON number that has a fraction or an exponent. */
  public void setFloatingPoint(byte[] source, int sourceOffset, int sourceLength) {
    setSlice(Type.FLOATING_POINT, source, sourceOffset, sourceLength);
  }

  public void setBoolean(boolean value) {
    setJson(BOOLEAN_LITERALS, value ? 0 : TRUE_LENGTH, value ? TRUE_LENGTH : FALSE_LENGTH);
  }

  public void setLong(long value) {
    scratch.clear();
    scratch.appendDecimal(value);
    setJson(scratch.getArray(), 0, scratch.getLength());
    isLong = true;
  }

  /**
   * Sets null, text, a byte array, a number, a boolean, a UUID, a java.time value, or a list or map
   * of these. A map is written in iteration order.
   */
  public void setObject(@Nullable Object value) {
    if (value == null) {
      setNull();
    } else if (value instanceof Utf8Text text) {
      setText(text.array(), 0, text.array().length);
    } else if (value instanceof byte[] bytes) {
      setBinary(bytes, 0, bytes.length);
    } else if (value instanceof Number number) {
      setNumber(number);
    } else if (value instanceof Boolean flag) {
      setBoolean(flag);
    } else if (value instanceof List<?> list) {
      setList(list);
    } else if (value instanceof Map<?, ?> map) {
      setMap(map);
    } else {
      setString(Type.TEXT, formatText(value));
    }
  }

  /** Starts a JSON array. Set and append the child for each element, then end the array. */
  public void startArray() {
    scratch.clear();
    scratch.appendByte('[');
  }

  /** Starts a JSON object. Set and append the child for each member, then end the object. */
  public void startObject() {
    scratch.clear();
    scratch.appendByte('{');
  }

  /** Returns the reused field for the next element or member. */
  public Field getChild() {
    if (child == null) {
      if (depth == MAX_NESTING_DEPTH) {
        throw new IllegalArgumentException(NESTING_PROBLEM);
      }
      child = new Field();
      child.depth = depth + 1;
    }
    return child;
  }

  public void appendChildAsElement() {
    appendSeparator();
    getChild().appendJsonTo(scratch);
  }

  /** Appends the child as a member; {@code name} is UTF-8 text without quotes. */
  public void appendChildAsMember(byte[] name) {
    appendSeparator();
    JsonStrings.appendQuoted(scratch, name, 0, name.length);
    scratch.appendByte(':');
    getChild().appendJsonTo(scratch);
  }

  public void endArray() {
    scratch.appendByte(']');
    setJson(scratch.getArray(), 0, scratch.getLength());
  }

  public void endObject() {
    scratch.appendByte('}');
    setJson(scratch.getArray(), 0, scratch.getLength());
  }

  /** Returns the JSON member name for a map key of any type that {@link #setObject} accepts. */
  public static String formatMapKey(@Nullable Object key) {
    Field field = new Field();
    field.setObject(key);
    return field.formatAsMapKey();
  }

  /** Returns the JSON member name for a map key with this field's value. */
  public String formatAsMapKey() {
    return type == Type.BINARY
        ? Base64.getEncoder().encodeToString(Arrays.copyOfRange(array, offset, offset + length))
        : new String(array, offset, length, UTF_8);
  }

  void appendJsonTo(ByteBuilder output) {
    if (type == Type.TEXT || (type == Type.FLOATING_POINT && !isFinite())) {
      JsonStrings.appendQuoted(output, array, offset, length);
    } else if (type == Type.BINARY) {
      ByteBuffer base64 = Base64.getEncoder().encode(ByteBuffer.wrap(array, offset, length));
      JsonStrings.appendQuoted(output, base64.array(), base64.arrayOffset(), base64.remaining());
    } else if (type == Type.NULL) {
      output.appendBytes(NULL_LITERAL);
    } else {
      output.appendBytes(array, offset, length);
    }
  }

  private boolean isFinite() {
    return Character.isDigit(array[offset + length - 1]);
  }

  // Double.toString changed in JDK 19. Jackson's formatter gives the same digits on every JDK.
  private void setNumber(Number number) {
    if (number instanceof Double) {
      setString(Type.FLOATING_POINT, NumberOutput.toString(number.doubleValue(), true));
    } else if (number instanceof Float) {
      setString(Type.FLOATING_POINT, NumberOutput.toString(number.floatValue(), true));
    } else if (number instanceof BigDecimal decimal) {
      setString(Type.JSON, decimal.toPlainString());
    } else if (number instanceof BigInteger) {
      setString(Type.JSON, number.toString());
    } else {
      setLong(number.longValue());
    }
  }

  private void setList(List<?> list) {
    startArray();
    for (Object element : list) {
      getChild().setObject(element);
      appendChildAsElement();
    }
    endArray();
  }

  private void setMap(Map<?, ?> map) {
    startObject();
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      getChild().setObject(entry.getValue());
      appendChildAsMember(entry.getKey().toString().getBytes(UTF_8));
    }
    endObject();
  }

  private void appendSeparator() {
    if (scratch.getLength() > 1) {
      scratch.appendByte(',');
    }
  }

  private static String formatText(Object value) {
    if (value instanceof LocalDateTime dateTime) {
      return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(dateTime);
    }
    if (value instanceof LocalTime time) {
      return DateTimeFormatter.ISO_LOCAL_TIME.format(time);
    }
    if (value instanceof String
        || value instanceof UUID
        || value instanceof LocalDate
        || value instanceof Instant) {
      return value.toString();
    }
    throw new IllegalArgumentException(
        "Unsupported value type " + value.getClass().getSimpleName());
  }

  private void setString(Type newType, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    setSlice(newType, bytes, 0, bytes.length);
  }

  @SuppressWarnings("ReferenceEquality")
  private void setSlice(Type newType, byte[] source, int sourceOffset, int sourceLength) {
    // The references rarely change between rows, and a comparison is cheaper than a write barrier.
    if (type != newType || array != source) {
      type = newType;
      array = source;
    }
    isLong = false;
    offset = sourceOffset;
    length = sourceLength;
  }
}
