package io.flipstore.cli.admin;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.TableNameConverter;
import io.flipstore.cli.UsageException;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.EndpointMarkers;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-bucket-loss",
    description = "Let the leader use a bucket that has permanently lost its newest objects.")
final class AcceptBucketLossCommand implements Callable<Integer> {
  private record Report(String table, long version) {}

  private record EndpointReport(List<Integer> endpoints) {}

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "TABLE",
      converter = TableNameConverter.class,
      description = "Table name. Omit it if 'flipstore status' reports an endpoint as lost.")
  private @Nullable String table;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "VERSION",
      description = "The version whose publish record 'flipstore status' reports as lost.")
  private @Nullable Long version;

  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    if (table != null && version == null) {
      throw new UsageException("TABLE requires VERSION");
    }
    try (BlobStore store = BlobStore.open(config.loadStoreSettings())) {
      if (table != null && version != null) {
        acceptRecordLoss(store, table, version);
      } else {
        acceptEndpointLoss(store);
      }
    }
    return ExitCode.OK;
  }

  private void acceptRecordLoss(BlobStore store, String lostTable, long lostVersion)
      throws IOException {
    new BuildRepository(store).acceptRecordLoss(lostTable, lostVersion);
    output.printResult(
        new Report(lostTable, lostVersion),
        () ->
            "Accepted the loss of version %d of %s, and of everything published before it"
                .formatted(lostVersion, lostTable));
  }

  private void acceptEndpointLoss(BlobStore store) throws IOException {
    List<Integer> numbers =
        new EndpointMarkers(store).acceptLoss().stream().map(index -> index + 1).toList();
    output.printResult(
        new EndpointReport(numbers),
        () -> "Accepted the loss of the objects of endpoints " + numbers);
  }
}
