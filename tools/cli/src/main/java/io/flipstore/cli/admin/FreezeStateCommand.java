package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.cli.TableNameConverter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** Freezes or unfreezes one table or all of them. */
abstract class FreezeStateCommand extends AdminCommand {
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  private record Report(List<String> tables, boolean isFrozen) {}

  @Parameters(
      arity = "0..1",
      paramLabel = "NAME",
      converter = TableNameConverter.class,
      description = "Table or dataset name. Default: every existing table.")
  private @Nullable String name;

  private final boolean isFrozen;

  FreezeStateCommand(boolean isFrozen) {
    this.isFrozen = isFrozen;
  }

  @Override
  final void runCommand(CoordinatorClient client) {
    List<String> tables =
        name != null
            ? TableOrDatasetCommand.resolveTables(client, name)
            : client.getStatus().tables().stream().map(TableStatus::name).toList();
    // A freeze that the bucket cannot record takes effect and fails, and must not delay the others.
    List<AdminException> failures =
        tables.stream()
            .gather(
                Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, table -> setFrozen(client, table)))
            .flatMap(Optional::stream)
            .toList();
    if (!failures.isEmpty()) {
      failures.stream()
          .skip(1)
          .forEach(error -> output.printProgress("error: " + error.getMessage()));
      throw failures.getFirst();
    }
    output.printResult(
        new Report(tables, isFrozen),
        () ->
            (isFrozen ? "Froze " : "Unfroze ")
                + (tables.isEmpty() ? "no tables" : String.join(", ", tables)));
  }

  private Optional<AdminException> setFrozen(CoordinatorClient client, String table) {
    try {
      client.setFrozen(table, isFrozen);
      return Optional.empty();
    } catch (AdminException e) {
      return Optional.of(e);
    }
  }
}
