package io.flipstore.input.row;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.stream.IntStream;

/** Quotes UTF-8 text for JSON without decoding it. */
final class JsonStrings {
  private static final byte[][] ESCAPE_SEQUENCES =
      IntStream.rangeClosed(0, '\\')
          .mapToObj(character ->
              JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(character)))
          .toArray(byte[][]::new);

  private JsonStrings() {}

  static void appendQuoted(ByteBuilder output, byte[] text, int offset, int length) {
    output.appendByte('"');
    int end = offset + length;
    int start = offset;
    while (start < end) {
      int escapeIndex = ByteSearch.findJsonEscape(text, start, end);
      output.appendBytes(text, start, escapeIndex - start);
      if (escapeIndex < end) {
        output.appendBytes(ESCAPE_SEQUENCES[text[escapeIndex]]);
      }
      start = escapeIndex + 1;
    }
    output.appendByte('"');
  }
}
