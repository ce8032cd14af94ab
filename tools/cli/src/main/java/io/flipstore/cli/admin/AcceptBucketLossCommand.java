package io.flipstore.cli.admin;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.TableParameter;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-bucket-loss",
    description = "Let the leader use a bucket that has permanently lost its newest objects.")
final class AcceptBucketLossCommand implements Callable<Integer> {
  private record Report(String table, long version) {}

  @Mixin private TableParameter table;

  @Parameters(
      index = "1",
      paramLabel = "VERSION",
      description = "The version whose publish record 'flipstore status' reports as lost.")
  private long version;

  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (BlobStore store = BlobStore.open(config.loadStoreSettings())) {
      new BuildRepository(store).acceptRecordLoss(table.getName(), version);
    }
    output.printResult(
        new Report(table.getName(), version),
        () ->
            "Accepted the loss of version %d of %s, and of everything published before it"
                .formatted(version, table.getName()));
    return ExitCode.OK;
  }
}
