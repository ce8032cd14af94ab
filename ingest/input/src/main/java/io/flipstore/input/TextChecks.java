package io.flipstore.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Stream;

/** The checks of a text file that hold in every dialect, for a file that another parser reads. */
public final class TextChecks {
  /** The limit of a row, in bytes or in characters. */
  public static final int MAX_ROW_LENGTH = TextSplitter.MAX_RECORD_BYTES;

  private static final int MAX_CHARACTER_BYTES = 4;

  private TextChecks() {}

  /** Fails if the file is truncated, filled with zero bytes or invalid in {@code encoding}. */
  public static void checkText(StreamedFile file, Charset encoding) throws IOException {
    try (FileContent content = new FileContent(file)) {
      InputStream stream = openText(content, encoding);
      byte[] text = new byte[FileSource.SPLIT_BYTES];
      long line = 1;
      int length = stream.readNBytes(text, 0, text.length);
      while (length == text.length) {
        // The last character, or line break, may continue in the next range.
        int end = length - 1;
        while (end > length - MAX_CHARACTER_BYTES && isContinuation(text, end)) {
          end--;
        }
        checkRange(file, new TextSplit(text, 0, end, line));
        line += Lines.countLineBreaks(text, 0, end);
        System.arraycopy(text, end, text, 0, length - end);
        length = length - end + stream.readNBytes(text, length - end, end);
      }
      TextSplit last = new TextSplit(text, 0, length, line);
      checkRange(file, last);
      ZeroFill.checkLastSplit(file.name(), last);
    } catch (IOException | RuntimeException e) {
      throw DecoderFactory.describeFailure(file, e);
    }
  }

  /**
   * Fails if a JSON value follows another on its line or, if {@code isOneDocument}, anywhere. The
   * check ends at a syntax error, which the other parser reports or is told to accept.
   */
  public static JsonColumnSummary checkJsonValues(
      StreamedFile file, Charset encoding, boolean isOneDocument) throws IOException {
    JsonFactoryBuilder factory = new JsonFactoryBuilder();
    Stream.of(JsonReadFeature.values()).forEach(factory::enable);
    factory.streamReadConstraints(
        StreamReadConstraints.builder().maxStringLength(MAX_ROW_LENGTH).build());
    JsonColumnSummary summary = new JsonColumnSummary(file.name());
    try (FileContent content = new FileContent(file);
        JsonParser parser = factory.build().createParser(openText(content, encoding))) {
      int previousLine = 0;
      while (parser.nextToken() != null) {
        int line = parser.currentTokenLocation().getLineNr();
        if (line == previousLine || (isOneDocument && previousLine != 0)) {
          throw new InputException(
              file.name()
                  + ":"
                  + line
                  + ": expected exactly one JSON value "
                  + (isOneDocument
                      ? "in the file; for JSON Lines, omit the option multiLine"
                      : "on the line"));
        }
        summary.addRows(parser);
        previousLine = parser.currentLocation().getLineNr();
      }
    } catch (JsonProcessingException e) {
      return summary;
    }
    return summary;
  }

  /** Opens the decompressed text of a file that has passed {@link #checkText}. */
  public static Reader openReader(StreamedFile file, Charset encoding) throws IOException {
    FileContent content = new FileContent(file);
    try {
      return new InputStreamReader(openText(content, encoding), UTF_8);
    } catch (IOException | RuntimeException e) {
      content.close();
      throw e;
    }
  }

  private static InputStream openText(FileContent content, Charset encoding) throws IOException {
    return TextStream.open(
        content, new InputSettings(null, List.of(), null, encoding, 0, CsvSettings.DEFAULTS))
        .stream();
  }

  private static boolean isContinuation(byte[] text, int index) {
    return (text[index] & 0xc0) == 0x80 || (text[index] == '\n' && text[index - 1] == '\r');
  }

  private static void checkRange(StreamedFile file, TextSplit range) throws InputException {
    ZeroFill.checkRange(file.name(), range.text(), range.start(), range.end());
    range.checkUtf8(file.name());
  }
}
