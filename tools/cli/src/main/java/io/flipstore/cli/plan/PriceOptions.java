package io.flipstore.cli.plan;

import io.flipstore.cli.UsageException;
import io.flipstore.reconciler.sizing.Prices;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The prices of {@code plan}. They have no defaults, because they depend on the provider. */
final class PriceOptions {
  private static final double MAX_PRICE = 1e12;

  @Option(
      names = "--server-price",
      paramLabel = "PRICE",
      description =
          "Price of one server per hour. Any price adds a monthly cost; the others are 0.")
  private @Nullable Double server;

  @Option(
      names = "--storage-price",
      paramLabel = "PRICE",
      description = "Price of one GB in the bucket per month.")
  private @Nullable Double storage;

  @Option(
      names = "--write-request-price",
      paramLabel = "PRICE",
      description = "Price of 1,000 PUT requests to the bucket.")
  private @Nullable Double writeRequests;

  @Option(
      names = "--read-request-price",
      paramLabel = "PRICE",
      description = "Price of 1,000 GET or HEAD requests to the bucket.")
  private @Nullable Double readRequests;

  @Option(
      names = "--cross-zone-price",
      paramLabel = "PRICE",
      description = "Price of one GB between zones, for the sender and the receiver together.")
  private @Nullable Double crossZone;

  /** Returns empty if no price was given. */
  Optional<Prices> findPrices() {
    if (Stream.of(server, storage, writeRequests, readRequests, crossZone)
        .allMatch(Objects::isNull)) {
      return Optional.empty();
    }
    return Optional.of(
        new Prices(
            checkPrice("--server-price", server),
            checkPrice("--storage-price", storage),
            checkPrice("--write-request-price", writeRequests),
            checkPrice("--read-request-price", readRequests),
            checkPrice("--cross-zone-price", crossZone)));
  }

  private static double checkPrice(String option, @Nullable Double price) {
    if (price != null && !(price >= 0 && price <= MAX_PRICE)) {
      throw new UsageException(
          option + " must be from 0 to " + (long) MAX_PRICE + ", but is " + price);
    }
    return Objects.requireNonNullElse(price, 0.0);
  }
}
