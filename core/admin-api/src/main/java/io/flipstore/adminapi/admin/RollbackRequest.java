package io.flipstore.adminapi.admin;

import org.jspecify.annotations.Nullable;

/**
 * Asks for an earlier build to be published under the next version number.
 *
 * @param table the name of a dataset or of one of its tables; the whole dataset is rolled back
 * @param targetVersion the version whose build to publish; null selects the previous good build
 * @param idempotencyKey requests with the same table and key make one version
 */
public record RollbackRequest(String table, @Nullable Long targetVersion, String idempotencyKey) {
  public RollbackRequest {
    IdempotencyKey.checkKey(table, idempotencyKey);
  }

  /** Creates a request for the previous good build, with a random idempotency key. */
  public static RollbackRequest create(String table) {
    return new RollbackRequest(table, null, IdempotencyKey.createRandom());
  }
}
