package io.flipstore.server.recovery;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.witness.ServerWitness;
import io.flipstore.adminapi.witness.WitnessReader;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.wire.ProtocolException;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells every server to keep answering past its leases. It talks to no coordinator. */
public final class LeaseOverrideClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int THREAD_COUNT = 32;

  /**
   * The outcome at one server.
   *
   * @param error null if the server applied the override
   */
  public record ServerOutcome(String serverId, @Nullable String error) {}

  private final WitnessReader witnesses;
  private final RoutingLog newestRouting;
  private final Configuration configuration;
  private final ServiceClient client;

  public LeaseOverrideClient(Configuration configuration) {
    this.configuration = configuration;
    client = new ServiceClient(configuration);
    witnesses = new WitnessReader(client, configuration.getClusterId());
    newestRouting = witnesses.getLog();
  }

  /**
   * Finds the newest routing that any server holds, and sends it with the override. So a server
   * that missed a retirement does not return to the retired version.
   *
   * @param duration 0 cancels an override
   */
  public List<ServerOutcome> overrideLeases(Duration duration, String reason) throws IOException {
    return overrideLeases(duration, reason, List::of);
  }

  /** Also asks the HTTP addresses in {@code otherAddresses}, if no bootstrap server has routing. */
  public List<ServerOutcome> overrideLeases(
      Duration duration, String reason, Supplier<List<String>> otherAddresses) throws IOException {
    LeaseOverride.checkArguments(duration, reason);
    List<Optional<String>> bootstrapErrors =
        callServers(
            configuration.getBootstrap().stream().map(Addresses::getNextPortAddress).toList(),
            this::readWitness);
    if (newestRouting.getRouting().revision() == 0) {
      callServers(otherAddresses.get(), this::readWitness);
    }
    if (newestRouting.getRouting().revision() == 0) {
      throw new IOException(
          "No bootstrap server returned any routing: "
              + bootstrapErrors.stream().flatMap(Optional::stream).distinct().toList());
    }
    callServers(getServers().stream().map(ServerInfo::httpAddress).toList(), this::readWitness);

    List<ServerInfo> servers = getServers();
    long revision = newestRouting.getRouting().revision();
    int featureLevel = newestRouting.getRouting().fields().getValue(Routing.FEATURE_LEVEL);
    byte[] snapshot = newestRouting.getUpdatesSince(0).getFirst();
    List<Optional<String>> errors =
        callServers(
            servers.stream().map(ServerInfo::httpAddress).toList(),
            address -> {
              ServerWitness witness = witnesses.readServer(address, TIMEOUT);
              // A server of release 0.4.0 would accept the routing without a check of its level.
              if (witness.maxFeatureLevel() < featureLevel) {
                throw new IOException(
                    FeatureLevels.describeRefusal(
                        "The server", witness.maxFeatureLevel(), featureLevel));
              }
              boolean isCurrent = witness.revision() >= revision;
              var request = new LeaseOverride(duration, reason, isCurrent ? new byte[0] : snapshot);
              client.sendRequest("POST", address, RecoveryRoutes.OVERRIDE_PATH, request, TIMEOUT);
            });
    return IntStream.range(0, servers.size())
        .mapToObj(
            index -> new ServerOutcome(servers.get(index).id(), errors.get(index).orElse(null)))
        .toList();
  }

  private List<ServerInfo> getServers() {
    return List.copyOf(newestRouting.getRouting().servers().values());
  }

  private void readWitness(String address) throws IOException {
    witnesses.readServer(address, TIMEOUT);
  }

  @FunctionalInterface
  private interface ServerCall {
    void callServer(String address) throws IOException;
  }

  /** Returns the error, if any, of each address. */
  private static List<Optional<String>> callServers(List<String> addresses, ServerCall call) {
    return addresses.stream()
        .gather(Gatherers.mapConcurrent(THREAD_COUNT, address -> findError(address, call)))
        .toList();
  }

  private static Optional<String> findError(String address, ServerCall call) {
    try {
      call.callServer(address);
      return Optional.empty();
    } catch (IOException | HttpException | ProtocolException e) {
      return Optional.of(Errors.describe(e));
    }
  }
}
