package io.flipstore.server.lookup;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.runtime.ByteSize;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Loads and compiles the read path before the first real lookup, by sending lookups of generated
 * records to a second, private server in this process.
 */
final class WarmUp {
  private static final int RECORD_COUNT = 2000;
  private static final int LARGE_VALUE_INTERVAL = 200;
  private static final int MAX_PIPELINE_DEPTH = 8;
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(1), 0, 0, 1);

  private static final String TABLE = "warm-up";
  private static final long QUALIFIED_BUILD_ID = SPEC.buildId().getQualifiedId(TABLE);

  private final SplittableRandom random = new SplittableRandom(0);
  private final String token = UUID.randomUUID().toString();

  private WarmUp() {}

  static void runLookups(LookupSettings settings) throws IOException {
    WarmUp warmUp = new WarmUp();
    LookupEndpoint endpoint =
        new LookupEndpoint(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new HelloReply("", ""),
            null,
            presented -> presented.equals(warmUp.token) ? ReadableTables.ALL : null);
    // Buffered reads keep the warm-up off the disk.
    LookupSettings privateSettings =
        new LookupSettings(
            1,
            settings.transport(),
            false,
            new ByteSize(Math.min(settings.cacheSize().bytes(), 64 * 1024)),
            0);
    try (LookupServer server =
        new LookupServer(privateSettings, endpoint, new RoutingLog(), (partition, failure) -> {})) {
      InetSocketAddress address = server.listen();
      warmUp.queryPartition(server, address, true, settings.warmUpLookups() / 2);
      warmUp.queryPartition(server, address, false, settings.warmUpLookups() / 2);
    }
  }

  private void queryPartition(
      LookupServer server, InetSocketAddress address, boolean isText, int lookupCount)
      throws IOException {
    List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
    for (int i = 0; i < RECORD_COUNT; i++) {
      records.add(
          Map.entry(
              createBytes(16, isText),
              createBytes(i % LARGE_VALUE_INTERVAL == 0 ? 8192 : 34, isText)));
    }
    Path directory = Files.createTempDirectory("flipstore-warm-up");
    Path file = directory.resolve("partition");
    try {
      PartitionFiles.write(file, SPEC, records.subList(0, RECORD_COUNT * 2 / 3));
      try (OpenPartition partition =
              server.openPartition(file, SPEC.buildId(), 0, new Disk(0), false);
          BlockingConnection connection = new BlockingConnection(address)) {
        server.setCatalog(
            List.of(
                new ServedVersion(
                    TABLE,
                    1,
                    SPEC.buildId(),
                    SPEC.hashSeed(),
                    1,
                    Map.of(0, partition),
                    Long.MAX_VALUE,
                    0,
                    false)));
        connection.sendFrames(new Hello(token)::writeFrame);
        connection.receiveFrame();
        for (int sent = 0; sent < lookupCount; ) {
          sent += exchangeBatch(connection, records);
        }
      }
    } finally {
      Files.deleteIfExists(file);
      Files.delete(directory);
    }
  }

  private int exchangeBatch(BlockingConnection connection, List<Map.Entry<byte[], byte[]>> records)
      throws IOException {
    int depth = 1 + random.nextInt(MAX_PIPELINE_DEPTH);
    connection.sendFrames(out -> {
      for (int i = 1; i <= depth; i++) {
        long version = random.nextInt(100) == 0 ? 2 : 1; // Version 2 gets an error.
        Frames.writeTimedLookup(
            out,
            i,
            version,
            QUALIFIED_BUILD_ID,
            records.get(random.nextInt(RECORD_COUNT)).getKey(),
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            i == MAX_PIPELINE_DEPTH ? Lane.BATCH : Lane.INTERACTIVE);
      }
    });
    for (int i = 0; i < depth; i++) {
      connection.receiveFrame();
    }
    return depth;
  }

  private byte[] createBytes(int length, boolean isText) {
    byte[] bytes = new byte[isText ? length / 2 + random.nextInt(4) : length];
    random.nextBytes(bytes);
    return isText ? HexFormat.of().formatHex(bytes).getBytes(StandardCharsets.US_ASCII) : bytes;
  }
}
