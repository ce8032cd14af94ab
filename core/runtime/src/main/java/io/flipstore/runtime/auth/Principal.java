package io.flipstore.runtime.auth;

import io.flipstore.protocol.Limits;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * One entry of the tokens file: a token's holder and rights.
 *
 * @param name identifies the holder in the audit log
 * @param sha256 hash of the token, in hexadecimal
 * @param tables the tables that {@code rights} apply to, or {@link #ALL_TABLES}
 */
public record Principal(String name, String sha256, List<Right> rights, List<String> tables) {
  public static final String ALL_TABLES = "*";

  private static final Pattern SHA256 = Pattern.compile("[0-9a-f]{64}");

  public Principal {
    Limits.checkName("token name", Objects.requireNonNull(name, "name is required"));
    if (!SHA256.matcher(Objects.requireNonNull(sha256, "sha256 is required")).matches()) {
      throw new IllegalArgumentException("sha256 must be 64 lower-case hexadecimal digits");
    }
    rights = List.copyOf(Objects.requireNonNull(rights, "rights is required"));
    tables = List.copyOf(Objects.requireNonNull(tables, "tables is required"));
    tables.stream().filter(table -> !table.equals(ALL_TABLES)).forEach(Limits::checkTableName);
  }

  /** Returns the tables on which the token has {@code right}, which may be {@link #ALL_TABLES}. */
  public List<String> listTables(Right right) {
    boolean isGranted =
        rights.contains(right) || (right != Right.NODE && rights.contains(Right.ADMIN));
    return isGranted ? tables : List.of();
  }

  public boolean hasRight(Right right, String table) {
    List<String> granted = listTables(right);
    return granted.contains(ALL_TABLES) || granted.contains(table);
  }

  /**
   * Returns whether the token has {@code right} for the whole cluster, not only for some tables.
   */
  public boolean hasRight(Right right) {
    return hasRight(right, ALL_TABLES);
  }

  /** Returns the secret with which a proxy sends lookups on this token's behalf. */
  public long getCallerId() {
    return HexFormat.fromHexDigitsToLong(sha256, 0, 2 * Long.BYTES);
  }

  @Override
  public String toString() {
    return name;
  }
}
