package io.flipstore.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.InputException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/** Whole records of a text file, in UTF-8. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record TextSplit(byte[] text, int start, int end, long firstLine) {
  private static final int DECODE_BUFFER_CHARACTERS = 4096;
  private static final byte CTRL_Z = 0x1a;

  /** Removes the Ctrl-Z that DOS tools append, if it is the whole last line of this last split. */
  TextSplit removeEndOfFileMarker() {
    boolean hasMarker =
        end > start
            && text[end - 1] == CTRL_Z
            && (end - 1 == start || text[end - 2] == '\n' || text[end - 2] == '\r');
    return hasMarker ? new TextSplit(text, start, end - 1, firstLine) : this;
  }

  void checkUtf8(String fileName) throws InputException {
    CharsetDecoder decoder = UTF_8.newDecoder();
    ByteBuffer input = ByteBuffer.wrap(text, start, end - start);
    CharBuffer output = CharBuffer.allocate(DECODE_BUFFER_CHARACTERS);
    while (input.hasRemaining()) {
      if (decoder.decode(input, output.clear(), true).isError()) {
        long line = firstLine + Lines.countLineBreaks(text, start, input.position());
        throw new InputException(
            fileName
                + ":"
                + line
                + ": the text is not valid UTF-8. Name its encoding with --encoding, such as windows-1252 or UTF-16");
      }
    }
  }
}
