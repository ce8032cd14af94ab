package io.flipstore.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.file.Decompression;
import io.flipstore.input.file.FileContent;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.util.Arrays;
import org.apache.commons.io.input.ReaderInputStream;

/**
 * The text of a file in UTF-8, after its byte-order mark and the skipped lines.
 *
 * @param fileOffset the position of {@code stream} in the stored file, or -1 if the stream's bytes
 *     are not those of the stored file
 */
public record TextStream(InputStream stream, long fileOffset) {
  public static byte[] createByteOrderMark() {
    return "\ufeff".getBytes(UTF_8);
  }

  static TextStream open(FileContent content, InputSettings settings) throws IOException {
    String fileName = content.getFile().name();
    if (!content.isCompressed() && Decompression.hasCompressedName(fileName)) {
      throw new InputException(
          fileName
              + ": the content is not gzip or zstd, which are the supported compression formats");
    }
    InputStream stream = content.getStream();
    boolean isTranscoded = !settings.encoding().equals(UTF_8);
    if (isTranscoded) {
      Reader reader = new InputStreamReader(stream, settings.encoding().newDecoder());
      stream =
          Decompression.addBuffer(
              ReaderInputStream.builder().setReader(reader).setCharset(UTF_8).get());
    }
    long offset =
        skipPrefix(stream, createByteOrderMark()) + skipLines(stream, settings.skippedLineCount());
    return new TextStream(stream, isTranscoded || content.isCompressed() ? -1 : offset);
  }

  private static long skipLines(InputStream stream, int lineCount) throws IOException {
    long skippedBytes = 0;
    int remainingLines = lineCount;
    while (remainingLines > 0) {
      int value = stream.read();
      if (value < 0) {
        break;
      }
      skippedBytes += 1 + (value == '\r' ? skipPrefix(stream, new byte[] {'\n'}) : 0);
      if (value == '\r' || value == '\n') {
        remainingLines--;
      }
    }
    return skippedBytes;
  }

  private static int skipPrefix(InputStream stream, byte[] prefix) throws IOException {
    stream.mark(prefix.length);
    if (Arrays.equals(stream.readNBytes(prefix.length), prefix)) {
      return prefix.length;
    }
    stream.reset();
    return 0;
  }
}
