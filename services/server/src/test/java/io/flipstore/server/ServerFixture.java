package io.flipstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.flipstore.format.Manifest;
import io.flipstore.format.ManifestCodec;
import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.PartitionSpec;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.PortReservation;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Real servers in this process, with a fake coordinator and an in-memory blob store. */
abstract class ServerFixture {
  static final int KEY_COUNT = 200;
  private static final int MAX_SERVER_COUNT = 4;
  private static final int PORTS_PER_SERVER = 2;

  @TempDir Path directory;

  final FakeCoordinator coordinator = new FakeCoordinator();
  final FaultyBlobStore blobStore = new FaultyBlobStore();
  private final List<TestServer> servers = new ArrayList<>();
  @AutoClose private PortReservation ports;

  @BeforeEach
  void reservePorts() throws IOException {
    ports = PortReservation.reservePorts(MAX_SERVER_COUNT * PORTS_PER_SERVER);
  }

  @BeforeEach
  void writeTokens() throws IOException {
    TokenSet tokens = TokenSet.EMPTY;
    for (Right right : Right.values()) {
      String token = TokenSet.generateToken();
      Files.writeString(directory.resolve(right + ".token"), token);
      tokens = tokens.withToken(right.name(), token, List.of(right), List.of(Principal.ALL_TABLES));
    }
    tokens.write(directory.resolve("tokens.yaml"));
  }

  @AfterEach
  void stopServers() throws IOException {
    for (TestServer server : servers) {
      server.stop();
    }
  }

  static void waitUntil(ThrowingRunnable assertion) {
    await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(10))
        .ignoreExceptionsInstanceOf(UncheckedIOException.class)
        .untilAsserted(assertion);
  }

  Configuration createConfiguration(Right right) {
    return Configuration.createEmpty()
        .withOverrides(
            List.of(
                "cluster_id=" + FakeCoordinator.CLUSTER_ID,
                "token_file=" + directory.resolve(right + ".token"),
                "tokens_file=" + directory.resolve("tokens.yaml"),
                "lookup.threads=1",
                "lookup.cache_size=0",
                "lookup.warm_up_lookups=0",
                "server.drain_timeout=0s"));
  }

  /** Starts the server with the next number, from 0. */
  TestServer startServer(String... settings) throws IOException {
    int number = servers.size();
    TestServer server =
        new TestServer(
            this,
            number,
            ports.getFirstPort() + number * PORTS_PER_SERVER,
            createConfiguration(Right.NODE).withOverrides(List.of(settings)));
    server.start();
    servers.add(server);
    return server;
  }

  Manifest uploadBuild(int partitionCount) throws IOException {
    return uploadBuild(partitionCount, 0);
  }

  /** Uploads a build of {@link #KEY_COUNT} small records and one of {@code paddingBytes}. */
  Manifest uploadBuild(int partitionCount, int paddingBytes) throws IOException {
    return uploadBuild(
        partitionCount, paddingBytes, BuildId.createRandom(), Instant.ofEpochSecond(1));
  }

  Manifest uploadBuild(int partitionCount, int paddingBytes, BuildId buildId, Instant createdAt)
      throws IOException {
    long hashSeed = 42;
    List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      records.add(
          Map.entry(
              createKey(keyIndex), createValue(buildId, createdAt, keyIndex).getBytes(UTF_8)));
    }
    byte[] padding = new byte[paddingBytes];
    new Random(1).nextBytes(padding);
    records.add(Map.entry(createKey(-1), padding));
    List<PartitionInfo> partitions = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      Path file = directory.resolve(buildId + "-" + partition);
      partitions.add(
          PartitionFiles.write(
              file, new PartitionSpec(buildId, hashSeed, partition, partitionCount), records));
      blobStore.putFile(
          BucketLayout.getPartitionKey(FakeCoordinator.TABLE, buildId, partition), file);
    }
    Manifest manifest =
        new Manifest(
            Manifest.FORMAT_VERSION,
            FakeCoordinator.TABLE,
            buildId,
            hashSeed,
            createdAt,
            "key",
            List.of("value"),
            partitions);
    blobStore.put(
        BucketLayout.getManifestKey(FakeCoordinator.TABLE, buildId),
        ManifestCodec.encode(manifest));
    return manifest;
  }

  /** Activates {@code build} as version 1 on server 0, and waits until that server holds it. */
  Manifest activateBuild(Manifest build) {
    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0);
    servers.getFirst().waitUntilReady(build);
    return build;
  }

  static byte[] createKey(int keyIndex) {
    return ("key-" + keyIndex).getBytes(UTF_8);
  }

  static String createValue(BuildId buildId, Instant createdAt, int keyIndex) {
    return buildId + "-" + createdAt.getEpochSecond() + "-" + keyIndex;
  }
}
