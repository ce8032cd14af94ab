package io.flipstore.adminapi.admin;

import io.flipstore.protocol.Limits;
import java.util.Objects;
import java.util.UUID;

/** Identifies one publish or rollback of a table, so that its retries make one version. */
public record IdempotencyKey(String table, String idempotencyKey) {
  public static final int MAX_LENGTH = 256;

  public IdempotencyKey {
    checkKey(table, idempotencyKey);
  }

  /** Returns a key for a caller that has none of its own. */
  public static String createRandom() {
    return UUID.randomUUID().toString();
  }

  static void checkKey(String table, String idempotencyKey) {
    Limits.checkTableName(Objects.requireNonNull(table, "table is required"));
    int length = Objects.requireNonNull(idempotencyKey, "idempotency_key is required").length();
    if (length < 1 || length > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "The idempotency key must have 1 to " + MAX_LENGTH + " characters, but has " + length);
    }
  }
}
