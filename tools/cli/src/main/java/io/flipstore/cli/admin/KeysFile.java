package io.flipstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.adminapi.admin.SuppressionRequest;
import io.flipstore.format.suppression.SuppressionManifest;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one key from each line. A misread key would stay visible unnoticed, so a line that may not
 * be the key itself is an error.
 */
final class KeysFile {
  /** How a line becomes a key. */
  enum Syntax {
    TEXT,
    VERBATIM,
    BASE64
  }

  /**
   * @param isPresent whether the first line is to be skipped
   * @param keyColumn the name that a header would most likely have, if it is known
   */
  record Header(boolean isPresent, @Nullable String keyColumn) {}

  private record Check(Predicate<String> condition, String problem) {
    Check(String regex, String problem) {
      this(Pattern.compile(regex).asPredicate(), problem);
    }
  }

  private static final List<Check> CHECKS =
      List.of(
          new Check(
              "[\t,;|]",
              "has a tab, comma, semicolon or vertical bar, as a row of several columns does"),
          new Check("^[\\s\\p{Z}]|[\\s\\p{Z}]$", "starts or ends with a space"),
          new Check(
              "[\\p{Cc}\\p{Cf}\\p{Z}\ufffd&&[^ ]]", "has an invisible or a replacement character"),
          new Check("^[\"'\\p{Pi}\\[{=]", "starts with a quote, a bracket or an equals sign"),
          new Check(
              "^-?[0-9]+(\\.[0-9]+[eE]\\+?[0-9]+|[eE]\\+[0-9]+|\\.0+)$",
              "is a number as a spreadsheet rewrites it"),
          new Check(
              line -> !Normalizer.isNormalized(line, Normalizer.Form.NFC),
              "has decomposed accents"));

  /** Lines that no check can match, which spares most lines the checks. */
  private static final Pattern PLAIN_KEY = Pattern.compile("[\\w:/@-]+");

  private static final String BYTE_ORDER_MARK = "\ufeff";
  private static final int MAX_LINE_BYTES = 2 * Limits.MAX_KEY_BYTES;

  private final List<byte[]> keys = new ArrayList<>();
  private final String fileName;
  private final Syntax syntax;
  private final Header header;
  private long lineNumber = 1;
  private boolean isFirstLine = true;

  private KeysFile(String fileName, Syntax syntax, Header header) {
    this.header = header;
    this.fileName = fileName;
    this.syntax = syntax;
  }

  /** Accepts LF, CRLF and CR, and skips empty lines and byte-order marks. No error quotes a key. */
  static List<byte[]> readKeys(InputStream input, String fileName, Syntax syntax, Header header)
      throws IOException {
    KeysFile file = new KeysFile(fileName, syntax, header);
    file.readLines(input);
    if (file.keys.isEmpty()) {
      throw new IOException(fileName + " has no keys");
    }
    return file.keys;
  }

  private void readLines(InputStream input) throws IOException {
    ByteBuffer line = ByteBuffer.allocate(MAX_LINE_BYTES);
    byte[] chunk = new byte[1 << 16];
    byte previous = 0;
    for (int length = input.read(chunk); length >= 0; length = input.read(chunk)) {
      for (int index = 0; index < length; previous = chunk[index++]) {
        if (chunk[index] == '\r' || (chunk[index] == '\n' && previous != '\r')) {
          addLine(line);
        } else if (chunk[index] != '\n') {
          if (!line.hasRemaining()) {
            throw createError("has over " + MAX_LINE_BYTES + " bytes");
          }
          line.put(chunk[index]);
        }
      }
    }
    addLine(line);
  }

  private void addLine(ByteBuffer line) throws IOException {
    String text = decodeLine(line.flip());
    if (!text.isEmpty() && !skipHeader(text)) {
      if (keys.size() == SuppressionManifest.MAX_KEY_COUNT) {
        throw createError("exceeds the limit of " + keys.size() + " suppressed keys in a table");
      }
      try {
        keys.add(
            SuppressionRequest.checkKey(
                syntax == Syntax.BASE64
                    ? SuppressionRequest.decodeBase64(text.strip())
                    : encodeKey(text)));
      } catch (IllegalArgumentException e) {
        throw new IOException(fileName + ", line " + lineNumber + ": " + e.getMessage(), e);
      }
    }
    line.clear();
    lineNumber++;
  }

  /** Returns whether {@code text} is the declared header, and refuses an undeclared one. */
  private boolean skipHeader(String text) throws IOException {
    if (!isFirstLine) {
      return false;
    }
    isFirstLine = false;
    if (!header.isPresent()
        && syntax != Syntax.VERBATIM
        && text.replace("\"", "").equalsIgnoreCase(header.keyColumn())) {
      throw createError(
          "is the name of the table's key column. Pass --header to skip it, or --verbatim if it is a key");
    }
    return header.isPresent();
  }

  private String decodeLine(ByteBuffer line) throws IOException {
    String problem =
        "is not UTF-8 text. Save the file as UTF-8, or give binary keys in Base64 with --base64";
    try {
      String text = UTF_8.newDecoder().decode(line).toString();
      if (text.indexOf(0) >= 0) {
        throw createError(problem); // UTF-16 without a byte-order mark is valid UTF-8.
      }
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw createError(problem);
    }
  }

  private byte[] encodeKey(String text) throws IOException {
    if (syntax == Syntax.TEXT && !PLAIN_KEY.matcher(text).matches()) {
      for (Check check : CHECKS) {
        if (check.condition().test(text)) {
          throw createError(
              check.problem()
                  + ". Each line must be one key and nothing else. If it is, pass --verbatim");
        }
      }
    }
    return text.getBytes(UTF_8);
  }

  private IOException createError(String problem) {
    return new IOException(fileName + ", line " + lineNumber + " " + problem);
  }
}
