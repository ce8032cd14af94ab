package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.cli.TableNameConverter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** Freezes or unfreezes one table or all of them. */
abstract class FreezeStateCommand extends AdminCommand {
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
    tables.forEach(table -> client.setFrozen(table, isFrozen));
    output.printResult(
        new Report(tables, isFrozen),
        () ->
            (isFrozen ? "Froze " : "Unfroze ")
                + (tables.isEmpty() ? "no tables" : String.join(", ", tables)));
  }
}
