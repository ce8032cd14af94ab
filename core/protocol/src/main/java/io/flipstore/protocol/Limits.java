package io.flipstore.protocol;

import java.util.regex.Pattern;

/** Size and name limits shared by builders, servers and clients. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 4 * 1024;
  public static final int MAX_VALUE_BYTES = 16 * 1024 * 1024;
  public static final int MAX_PARTITION_COUNT = 1 << 16;

  /**
   * The time from a TCP connection to its accepted HELLO, at both ends. It outlasts a server's
   * backlog of TLS handshakes, because an abandoned handshake is repeated and lengthens that
   * backlog.
   */
  public static final int HANDSHAKE_TIMEOUT_SECONDS = 120;

  // Table names appear in object keys, paths, URLs and before the colon of a Redis key.
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}");

  private Limits() {}

  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches();
  }

  /**
   * Returns {@code table}, or throws {@link IllegalArgumentException} if it is not a valid name.
   */
  public static String checkTableName(String table) {
    return checkName("table name", table);
  }

  /**
   * Returns {@code name}, or throws {@link IllegalArgumentException} unless it is safe in paths,
   * URLs and logs.
   *
   * @param description the kind of name, for the error message
   */
  public static String checkName(String description, String name) {
    if (!isValidName(name)) {
      throw new IllegalArgumentException(
          "Invalid %s '%s': expected 1 to 128 ASCII letters, digits, '_', '.' or '-', starting with a letter or digit"
              .formatted(description, name));
    }
    return name;
  }
}
