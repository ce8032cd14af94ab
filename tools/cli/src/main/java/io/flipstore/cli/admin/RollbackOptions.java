package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.IdempotencyKey;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.cli.OutputOptions;
import io.flipstore.protocol.routing.UnrecordedRollback;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code rollback} and {@code dataset rollback} share. */
final class RollbackOptions {
  @Mixin private SwapOptions swap;

  @Option(
      names = "--to",
      paramLabel = "VERSION",
      description =
          "The version to return to. Default: the last one with different data that no rollback has left.")
  private @Nullable Long targetVersion;

  /** Rolls back the table or dataset {@code name}. */
  void runRollback(
      CoordinatorClient client, OutputOptions output, String name, boolean isDatasetCommand) {
    RollbackRequest request = new RollbackRequest(name, targetVersion, selectKey(client, name));
    swap.runSwap(client, output, _ -> isDatasetCommand, waiter -> waiter.rollBack(request));
  }

  /**
   * Returns the key's digest if a restore has stored that instead of the key. Only a leader of a
   * release up to 0.3.0 finds a rollback this way, and a later one compares the digest itself.
   */
  private String selectKey(CoordinatorClient client, String name) {
    String key = swap.getKey(name).idempotencyKey();
    String digest = UnrecordedRollback.digestKey(key);
    try {
      return swap.hasGivenKey()
              && TableOrDatasetCommand.resolveTables(client, name).stream()
                  .anyMatch(
                      table -> client.findPublish(new IdempotencyKey(table, digest)).isPresent())
          ? digest
          : key;
    } catch (AdminException e) {
      if (e.getCode() == AdminException.Code.UNAVAILABLE) {
        throw e;
      }
      return key; // The rollback request gets the same refusal, which the leader then audits.
    }
  }
}
