package io.flipstore.cli.bench;

import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.UsageException;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.generator.KeyDistribution;
import io.flipstore.load.generator.KeySampler;
import io.flipstore.load.peers.EchoProtocol;
import io.flipstore.load.peers.LookupProtocol;
import io.flipstore.load.peers.PeerConnector;
import io.flipstore.load.peers.PeerProtocol;
import io.flipstore.load.peers.RedisProtocol;
import io.flipstore.load.peers.ServerCpuBenchmark;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "server-cpu",
    sortOptions = false,
    description =
        "Measure checked lookups per CPU-second of one Flipstore, Redis protocol or echo server on this machine.")
final class ServerCpuCommand implements Callable<Integer> {
  @Option(names = "--port", paramLabel = "PORT", description = "The server's port on 127.0.0.1.")
  private int port;

  @Option(names = "--pid", paramLabel = "PID", description = "The server's process id.")
  private long pid;

  @Option(
      names = "--build-id",
      paramLabel = "ID",
      description = "It is a Flipstore server that holds all of this build as version 1.")
  private @Nullable BuildId buildId;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The configuration with the token and the CA, for a server with TLS.")
  private @Nullable Path configFile;

  @Option(names = "--udp", description = "Send datagrams to the Flipstore server.")
  private boolean isUdp;

  @Option(
      names = "--redis",
      description = "It speaks the Redis protocol. With neither option, it is an echo server.")
  private boolean isRedis;

  @Option(
      names = "--print-redis-records",
      description = "Only write the table as input for 'valkey-cli --pipe'.")
  private boolean printsRecords;

  @Option(names = "--connections", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int connectionCount = 50;

  @Option(
      names = "--pipeline",
      paramLabel = "N",
      description = "Requests per batch. Default: ${DEFAULT-VALUE}.")
  private int pipelineDepth = 1;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Lookups per second, sent open loop. Default: 0, which saturates the server.")
  private int lookupsPerSecond;

  @Option(
      names = "--p99-limit",
      paramLabel = "DURATION",
      description = "Search for the highest open-loop rate whose p99 is within this limit.")
  private @Nullable Duration p99Limit;

  @Option(
      names = "--distribution",
      paramLabel = "NAME",
      description = "uniform (the default), zipf or hot.")
  private KeyDistribution distribution = KeyDistribution.UNIFORM;

  @Option(names = "--absent-fraction", paramLabel = "X", description = "Default: ${DEFAULT-VALUE}.")
  private double absentFraction = 0.3;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      defaultValue = "3s",
      description = "Default: ${DEFAULT-VALUE}.")
  private Duration warmUp;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description = "Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  @Mixin private DatasetOptions datasetOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    GeneratedTable table = datasetOptions.createDataset().getTables().getFirst();
    if (printsRecords) {
      new RedisProtocol(table).writeRecords(System.out);
      return 0;
    }
    if (port < 1 || pid < 1 || connectionCount < 1 || pipelineDepth < 1) {
      throw new UsageException("--port, --pid, --connections and --pipeline must be at least 1");
    }
    if (isUdp && buildId == null) {
      throw new UsageException("--udp needs --build-id");
    }
    if (lookupsPerSecond < 0) {
      throw new UsageException("--rate must not be negative");
    }
    if (p99Limit != null && lookupsPerSecond > 0) {
      throw new UsageException("--p99-limit and --rate exclude each other");
    }
    ProcessHandle server =
        ProcessHandle.of(pid).orElseThrow(() -> new UsageException("No process has --pid " + pid));
    Configuration configuration =
        configFile == null ? Configuration.createEmpty() : Configuration.load(configFile);
    PeerConnector connector =
        new PeerConnector(Addresses.resolveAddress("127.0.0.1:" + port), configuration, isUdp);
    ServerCpuBenchmark benchmark =
        new ServerCpuBenchmark(
            createProtocol(table, configuration),
            () -> createSampler(table),
            connectionCount,
            pipelineDepth,
            lookupsPerSecond,
            warmUp,
            duration);
    ServerCpuBenchmark.Result result =
        p99Limit == null
            ? benchmark.measureServer(connector, server)
            : benchmark.findHighestRate(connector, server, p99Limit);
    output.printResult(
        result,
        () ->
            "%d lookups/s, %d per CPU-second, p50 %d us, p99 %d us"
                .formatted(
                    result.lookupsPerSecond(),
                    result.lookupsPerCpuSecond(),
                    result.p50Micros(),
                    result.p99Micros()));
    return 0;
  }

  private PeerProtocol createProtocol(GeneratedTable table, Configuration configuration) {
    if (buildId != null) {
      return new LookupProtocol(
          table,
          buildId.getQualifiedId(table.getName()),
          isUdp ? null : configuration.readToken().orElse(""));
    }
    return isRedis ? new RedisProtocol(table) : new EchoProtocol(table);
  }

  private LongSupplier createSampler(GeneratedTable table) {
    KeySampler sampler =
        new KeySampler(List.of(table), distribution, absentFraction, new SplittableRandom());
    return () -> sampler.drawKeyIndex(0);
  }
}
