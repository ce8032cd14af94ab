package io.flipstore.cli.admin;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.factory.ClientFactory;
import io.flipstore.gateway.ClientConfigurations;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.Errors;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

@Command(
    name = "suppress",
    description = "Make keys absent in the live and every later version of a table.")
final class SuppressCommand extends SuppressionCommand {
  private static final int MAX_SAMPLE_SIZE = 1_000;

  @Override
  boolean isRemoval() {
    return false;
  }

  /** No syntax check can notice a key that has lost its leading zeros, or has another case. */
  @Override
  void checkKeys(List<byte[]> keys) {
    int sampleSize = Math.min(keys.size(), MAX_SAMPLE_SIZE);
    List<byte[]> sample =
        IntStream.range(0, sampleSize)
            .mapToObj(index -> keys.get((int) ((long) index * keys.size() / sampleSize)))
            .toList();
    try (FlipstoreClient client = ClientFactory.connect(loadClientSettings())) {
      long absentCount =
          client.getAll(table.getName(), sample).stream()
              .filter(result -> !result.isPresent())
              .count();
      if (absentCount > 0) {
        output.printProgress(
            "Warning: %d of %d %s absent from the live version. Unless they were suppressed or deleted before, check their spelling, and that a file with a header line has --header"
                .formatted(
                    absentCount,
                    sampleSize,
                    sampleSize < keys.size() ? "sampled keys are" : "keys are"));
      }
    } catch (FlipstoreException | ConfigurationException | IllegalArgumentException e) {
      output.printProgress("Cannot check that the table has the keys: " + Errors.describe(e));
    }
  }

  private ClientSettings loadClientSettings() {
    Configuration configuration = config.loadConfiguration();
    String timeout = configuration.findValue("client.timeout", String.class).orElse("2s");
    return ClientConfigurations.createSettings(
        configuration.withOverrides(List.of("client.warm_up=false", "client.timeout=" + timeout)),
        null);
  }
}
