package io.flipstore.reconciler.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.Digests;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** Compares lists of column names, and shortens long ones so that they can still be compared. */
public final class ColumnNames {
  /** Shorter lists stay whole, so that a refusal can name the columns. */
  private static final int MAX_UNABBREVIATED_CHARS = 2048;

  private static final int DIGEST_BYTES = 16;

  private ColumnNames() {}

  /**
   * Ignores order, and the case of a single name. Several names are the members of a JSON value, so
   * their case matters. Either list may be a result of {@link #abbreviateNames}.
   */
  public static boolean areEquivalent(List<String> first, List<String> second) {
    return normalizeNames(abbreviateNames(first)).equals(normalizeNames(abbreviateNames(second)));
  }

  /** Returns a short list itself, and a long one as one element with its size and digest. */
  public static List<String> abbreviateNames(List<String> names) {
    if (!isLong(names)) {
      return names;
    }
    MessageDigest digest = Digests.createSha256();
    for (String name : normalizeNames(names)) {
      digest.update((name.length() + ":" + name).getBytes(UTF_8));
    }
    return List.of(
        "<"
            + names.size()
            + " names with digest "
            + HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES)
            + ">");
  }

  public static boolean isLong(List<String> names) {
    long charCount = 0;
    for (String name : names) {
      charCount += name.toLowerCase(Locale.ROOT).length() + 1;
      if (charCount > MAX_UNABBREVIATED_CHARS) {
        return true;
      }
    }
    return false;
  }

  private static List<String> normalizeNames(List<String> names) {
    return names.size() == 1
        ? List.of(names.getFirst().toLowerCase(Locale.ROOT))
        : names.stream().sorted().toList();
  }
}
