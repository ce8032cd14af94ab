package io.flipstore.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.flipstore.input.row.ByteBuilder;
import io.flipstore.input.row.ColumnType.Kind;
import io.flipstore.input.row.Field;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.EnumSet;
import java.util.Set;

/** Converts the JSON values of one column. Numbers keep their digits. Not thread-safe. */
final class JsonValueReader {
  private final ByteBuilder compactJson = new ByteBuilder();
  private final Set<Kind> kinds = EnumSet.noneOf(Kind.class);
  private byte[] tokenBytes = new byte[64];

  /** Returns the kinds of the values that were read. */
  Set<Kind> getKinds() {
    return kinds;
  }

  /**
   * Reads the value at the current token of {@code parser}, whose input starts at {@code
   * text[parserStart]}.
   */
  void readValue(JsonParser parser, byte[] text, int parserStart, Field field) throws IOException {
    JsonToken token = parser.currentToken();
    kinds.add(
        switch (token) {
          case VALUE_STRING -> Kind.STRING;
          case VALUE_NUMBER_INT -> Kind.INTEGER;
          case VALUE_NUMBER_FLOAT -> Kind.FLOATING_POINT;
          case VALUE_TRUE, VALUE_FALSE -> Kind.BOOLEAN;
          case START_ARRAY -> Kind.LIST;
          case START_OBJECT -> Kind.STRUCT;
          default -> Kind.UNKNOWN;
        });
    if (token == JsonToken.VALUE_NULL) {
      field.setNull();
    } else if (token.isStructStart()) {
      int start = parserStart + (int) parser.currentLocation().getByteOffset() - 1;
      parser.skipChildren();
      removeWhitespace(text, start, parserStart + (int) parser.currentLocation().getByteOffset());
      field.setJson(compactJson.getArray(), 0, compactJson.getLength());
    } else {
      int length =
          encodeToken(parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
      switch (token) {
        case VALUE_STRING -> field.setText(tokenBytes, 0, length);
        case VALUE_NUMBER_FLOAT -> field.setFloatingPoint(tokenBytes, 0, length);
        default -> field.setJson(tokenBytes, 0, length);
      }
    }
  }

  private int encodeToken(char[] characters, int offset, int length)
      throws CharacterCodingException {
    reserveBytes(length);
    int allBits = 0;
    for (int index = 0; index < length; index++) {
      allBits |= characters[offset + index];
      tokenBytes[index] = (byte) characters[offset + index];
    }
    if (allBits <= Byte.MAX_VALUE) {
      return length;
    }
    ByteBuffer encoded = UTF_8.newEncoder().encode(CharBuffer.wrap(characters, offset, length));
    reserveBytes(encoded.limit());
    encoded.get(tokenBytes, 0, encoded.limit());
    return encoded.limit();
  }

  private void reserveBytes(int count) {
    if (count > tokenBytes.length) {
      tokenBytes = new byte[Math.max(count, tokenBytes.length * 2)];
    }
  }

  private void removeWhitespace(byte[] json, int start, int end) {
    compactJson.clear();
    boolean isInString = false;
    boolean isEscaped = false;
    for (int index = start; index < end; index++) {
      byte value = json[index];
      if (isInString || (value != ' ' && value != '\t')) {
        compactJson.appendByte(value);
      }
      isInString ^= value == '"' && !isEscaped;
      isEscaped = value == '\\' && !isEscaped;
    }
  }
}
