package io.flipstore.builder;

import io.flipstore.protocol.BuildId;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the build {@code buildId} changes in the build {@code againstBuildId}.
 *
 * @param isEstimate whether the counts are extrapolated from {@code comparedKeyCount} keys
 */
public record BuildDiff(
    String table,
    BuildId buildId,
    BuildId againstBuildId,
    boolean isEstimate,
    long comparedKeyCount,
    long addedCount,
    long removedCount,
    long changedCount,
    long unchangedCount,
    List<ColumnChange> columns,
    List<Example> examples) {
  /** How a key differs. */
  public enum Change {
    ADDED,
    REMOVED,
    CHANGED
  }

  /** {@code changedRatio} is relative to the keys that both builds have. */
  public record ColumnChange(String name, long changedCount, double changedRatio) {}

  /** One differing key. A value is null if its build lacks the key. */
  public record Example(
      Change change,
      Excerpt key,
      @Nullable Excerpt oldValue,
      @Nullable Excerpt newValue,
      List<String> changedColumns) {}

  /**
   * The start of a key or value.
   *
   * @param isBase64 whether {@code text} is Base64, because the bytes are not valid UTF-8
   */
  public record Excerpt(String text, boolean isBase64, boolean isTruncated) {
    /** In code points of text, or in bytes of binary data. */
    private static final int MAX_LENGTH = 200;

    static Excerpt ofBytes(byte[] bytes) {
      String text = Utf8.decodeText(bytes);
      if (text == null) {
        byte[] prefix = Arrays.copyOf(bytes, Math.min(bytes.length, MAX_LENGTH));
        return new Excerpt(
            Base64.getEncoder().encodeToString(prefix), true, prefix.length < bytes.length);
      }
      boolean isTruncated = text.codePointCount(0, text.length()) > MAX_LENGTH;
      return new Excerpt(
          isTruncated ? text.substring(0, text.offsetByCodePoints(0, MAX_LENGTH)) : text,
          false,
          isTruncated);
    }
  }
}
