package io.flipstore.benchmarks.runner;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.echo.DatagramEchoTarget;
import io.flipstore.load.echo.EchoTarget;
import io.flipstore.load.gateway.GatewayTarget;
import io.flipstore.load.generator.ClientTarget;
import io.flipstore.load.generator.LoadGenerator;
import io.flipstore.load.generator.LoadTarget;
import io.flipstore.load.generator.Workload;
import io.flipstore.load.history.HistoryEvent.ClientStart;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.load.history.HistoryWriter;
import io.flipstore.runtime.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;

/**
 * The main class of a load process. Its argument is an {@link Options} as JSON. It prints a line
 * once its clients are connected, reads the first measured second from standard input, and sends
 * until the end of that input.
 *
 * <p>The client jars of any release may precede the class path, so it uses only the client's oldest
 * public API.
 */
final class LoadProcess {
  /**
   * @param echoAddresses if not empty, the targets are echo servers
   * @param gatewayUrl if not empty, the target is a gateway
   */
  record Options(
      String zone,
      int clientCount,
      int connectThreadCount,
      Path clientConfigFile,
      List<String> echoAddresses,
      String echoTransport,
      String gatewayUrl,
      String bulkReaders,
      Dataset dataset,
      Workload workload,
      Path historyDirectory) {}

  static final String READY_LINE = "ready";

  /** The default timeout of a lookup. */
  private static final Duration DATAGRAM_ECHO_TIMEOUT = Duration.ofSeconds(1);

  private LoadProcess() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Options options = Json.MAPPER.readValue(arguments[0], Options.class);
    List<FlipstoreClient> clients = new ArrayList<>();
    List<LoadTarget> targets = connectTargets(options, clients);
    System.out.println(READY_LINE);
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    Instant start = Instant.ofEpochSecond(Long.parseLong(input.readLine()));
    TargetKind kind = options.echoAddresses().isEmpty() ? TargetKind.LOOKUP : TargetKind.ECHO;
    try (var _ =
        LoadGenerator.start(
            kind,
            targets,
            options.dataset(),
            options.workload(),
            Duration.between(Instant.now(), start),
            options.historyDirectory())) {
      Future<Integer> endOfInput = Tasks.startTask(input::read);
      if (!clients.isEmpty() && !options.bulkReaders().isEmpty()) {
        System.out.println(
            BulkReaders.readUntil(
                clients.getFirst(), options.bulkReaders(), start, endOfInput::isDone));
      }
      Tasks.awaitResult(endOfInput);
    }
    System.exit(0);
  }

  private static List<LoadTarget> connectTargets(Options options, List<FlipstoreClient> clients)
      throws IOException, InterruptedException {
    if (!options.echoAddresses().isEmpty()) {
      return options.echoTransport().equals("udp")
          ? DatagramEchoTarget.createClients(
              options.zone(), options.echoAddresses(), options.clientCount(), DATAGRAM_ECHO_TIMEOUT)
          : EchoTarget.connectClients(
              options.zone(), options.echoAddresses(), options.clientCount());
    }
    if (!options.gatewayUrl().isEmpty()) {
      return GatewayTarget.connectClients(URI.create(options.gatewayUrl()), options.clientCount());
    }
    List<ClientStart> starts = Collections.synchronizedList(new ArrayList<>());
    clients.addAll(
        Tasks.mapConcurrently(
            Collections.nCopies(options.clientCount(), options.zone()),
            options.connectThreadCount(),
            zone -> {
              long startNanos = System.nanoTime();
              FlipstoreClient client =
                  FlipstoreClient.builder()
                      .configFile(options.clientConfigFile())
                      .zone(zone)
                      .build();
              starts.add(new ClientStart((System.nanoTime() - startNanos) / 1_000_000));
              return client;
            }));
    HistoryWriter.writeFile(options.historyDirectory(), "starts", starts);
    return clients.stream()
        .<LoadTarget>map(client -> new ClientTarget(options.zone(), client))
        .toList();
  }
}
