package io.flipstore.protocol;

import java.util.regex.Pattern;

/** Size and name limits shared by builders, servers and clients. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 4 * 1024;
  public static final int MAX_VALUE_BYTES = 16 * 1024 * 1024;
  public static final int MAX_PARTITION_COUNT = 1 << 16;

  // Table names appear in object keys, paths, URLs and before the colon of a Redis key.
  private static final Pattern TABLE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}");

  private Limits() {}

  /**
   * Returns {@code table}, or throws {@link IllegalArgumentException} if it is not a valid name.
   */
  public static String checkTableName(String table) {
    if (!TABLE_NAME.matcher(table).matches()) {
      throw new IllegalArgumentException(
          "Invalid table name '"
              + table
              + "': expected 1 to 128 ASCII letters, digits, '_', '.' or '-', starting with a letter or digit");
    }
    return table;
  }
}
