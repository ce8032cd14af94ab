package io.flipstore.input.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads members of a field that is an object. Every format encodes such a field as JSON. */
public final class JsonMembers {
  // The field's reader has applied the limits of its format.
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private JsonMembers() {}

  /** Returns the JSON text of each member of {@code object}, a value of several columns. */
  public static Map<String, ByteBuffer> splitObject(byte[] object) throws IOException {
    Map<String, ByteBuffer> members = new HashMap<>();
    try (JsonParser parser = FACTORY.createParser(object)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        int end = (int) parser.currentLocation().getByteOffset();
        members.put(name, ByteBuffer.wrap(object, start, end - start));
      }
    }
    return members;
  }

  static boolean isObject(Field field) {
    return field.type == Field.Type.JSON && field.array[field.offset] == '{';
  }

  /**
   * Sets {@code target} to the member of {@code object} at {@code path}, whose names are joined by
   * dots and may contain dots.
   *
   * @return the number of members that match
   * @throws CharacterCodingException if the member is a string with an unpaired surrogate
   */
  static int copyMember(Field object, String path, Field target) throws IOException {
    if (!isObject(object)) {
      return 0;
    }
    try (JsonParser parser = FACTORY.createParser(object.array, object.offset, object.length)) {
      parser.nextToken();
      return searchObject(parser, object, path, 0, target);
    }
  }

  /** Returns the path of the first member that is not an object, or null if there is none. */
  static @Nullable String findFirstPath(Field object) throws IOException {
    String path = null;
    try (JsonParser parser = FACTORY.createParser(object.array, object.offset, object.length)) {
      while (parser.nextToken() == JsonToken.START_OBJECT && parser.nextFieldName() != null) {
        path = path == null ? parser.currentName() : path + "." + parser.currentName();
      }
    }
    return path;
  }

  private static int searchObject(
      JsonParser parser, Field object, String path, int pathOffset, Field target)
      throws IOException {
    int matchCount = 0;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      boolean isPrefix = path.startsWith(name, pathOffset);
      int end = pathOffset + name.length();
      if (isPrefix && end == path.length()) {
        copyValue(parser, object, target);
        matchCount++;
      } else if (isPrefix && path.charAt(end) == '.' && token == JsonToken.START_OBJECT) {
        matchCount += searchObject(parser, object, path, end + 1, target);
      } else {
        parser.skipChildren();
      }
    }
    return matchCount;
  }

  private static void copyValue(JsonParser parser, Field object, Field target) throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isStructStart()) {
      int start = (int) parser.currentLocation().getByteOffset() - 1;
      parser.skipChildren();
      int end = (int) parser.currentLocation().getByteOffset();
      target.setJson(object.array, object.offset + start, end - start);
      return;
    }
    ByteBuffer text = UTF_8.newEncoder().encode(CharBuffer.wrap(parser.getText()));
    switch (token) {
      case VALUE_NULL -> target.setNull();
      case VALUE_STRING -> target.setText(text.array(), text.arrayOffset(), text.limit());
      case VALUE_NUMBER_FLOAT ->
          target.setFloatingPoint(text.array(), text.arrayOffset(), text.limit());
      default -> target.setJson(text.array(), text.arrayOffset(), text.limit());
    }
  }
}
