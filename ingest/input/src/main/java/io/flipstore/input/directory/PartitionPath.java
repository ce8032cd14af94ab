package io.flipstore.input.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the Hive-style {@code name=value} directories of a file's path. */
public final class PartitionPath {
  public static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  /** DuckDB up to 1.4 writes this for null. Other writers mean the text. */
  public static final String DUCKDB_NULL_TEXT = "NULL";

  private static final Pattern DIRECTORY = Pattern.compile("(?<![^/])([^/=]+)=([^/]*)/");
  private static final Pattern PERCENT_ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})+");
  private static final Pattern SPARK_FILE = Pattern.compile("/part-\\d{5}[^/]*$");

  private PartitionPath() {}

  /** Returns the decoded text of each column. */
  public static Map<String, String> parsePath(String path) {
    return parsePath(path, UTF_8);
  }

  /** Decodes the bytes of percent escapes with {@code charset}. */
  public static Map<String, String> parsePath(String path, Charset charset) {
    Map<String, String> texts = new LinkedHashMap<>();
    DIRECTORY
        .matcher(path)
        .results()
        .forEach(match ->
            texts.put(
                decodeEscapes(match.group(1), charset), decodeEscapes(match.group(2), charset)));
    return texts;
  }

  /** Returns whether {@code text}, from a directory of {@code path}, may be null or text. */
  public static boolean isAmbiguousNull(String path, String text) {
    return text.equals(DUCKDB_NULL_TEXT) && !SPARK_FILE.matcher(path).find();
  }

  /**
   * Unlike in a URL, a plus sign and a percent sign without two digits are literal. So are escapes
   * that are invalid in {@code charset}, because a replacement character would merge values.
   */
  private static String decodeEscapes(String text, Charset charset) {
    return PERCENT_ESCAPES
        .matcher(text)
        .replaceAll(match -> {
          byte[] bytes = HexFormat.of().withPrefix("%").parseHex(match.group());
          try {
            return Matcher.quoteReplacement(
                charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
          } catch (CharacterCodingException e) {
            return match.group();
          }
        });
  }
}
