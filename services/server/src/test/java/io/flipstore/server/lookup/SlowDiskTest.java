package io.flipstore.server.lookup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.datagram.ServerCodec;
import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.net.Transport;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.runtime.PortReservation;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.disk.DescriptorCache;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.ReadAuthorizer;
import io.flipstore.server.lookup.loop.LookupLoop;
import io.flipstore.server.lookup.request.DatagramEndpoint;
import io.flipstore.server.lookup.request.SharedState;
import io.flipstore.server.lookup.routing.RoutingRelay;
import io.flipstore.server.lookup.socket.PacketSocket;
import io.flipstore.server.lookup.socket.PacketSockets;
import io.flipstore.server.lookup.system.BootClock;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A real event loop, whose disk read the test holds back. */
class SlowDiskTest {
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(42), 7, 0, 1);
  private static final HelloReply IDENTITY = new HelloReply("cluster", "server");
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final TicketKey KEY = new TicketKey(1, new byte[TicketKey.SECRET_BYTES]);
  private static final TicketKeys KEYS = new TicketKeys(KEY, List.of(KEY));

  @TempDir Path directory;
  @AutoClose private PortReservation ports;

  @BeforeEach
  void reservePort() throws IOException {
    ports = PortReservation.reservePorts(1);
  }

  @ParameterizedTest
  @EnumSource
  void loopWithoutOtherEventsWakesUpToSendPending(Transport transport) throws Exception {
    InetSocketAddress address = new InetSocketAddress(LOOPBACK, ports.getFirstPort());
    SharedState shared =
        new SharedState(
            BootClock::readNanos,
            new LookupEndpoint(address, IDENTITY, null, ReadAuthorizer.ALLOW_ALL, () -> KEYS),
            new RoutingRelay(new RoutingLog()),
            new RecordCache(0),
            (damaged, failure) -> {});
    BlockingQueue<Runnable> reads = new LinkedBlockingQueue<>();
    LookupLoop loop = new LookupLoop("lookup", transport, shared, _ -> {}, reads::add, null);
    try (OpenPartition _ = servePartition(shared);
        BlockingDatagramClient client =
            new BlockingDatagramClient(
                new DatagramSocket(),
                address,
                IDENTITY,
                new ServerCodec().issueTicket(KEY, new byte[32], LOOPBACK))) {
      List<PacketSocket> sockets =
          PacketSockets.bindSockets(transport, address, 1, shared.statistics.packets);
      loop.startDatagrams(new DatagramEndpoint(shared, loop.worker, sockets, 8), sockets);
      long buildId = SPEC.buildId().getQualifiedId("table");

      client.sendPacket(
          client.sealRequest(out -> ClientFrames.writeLookup(out, 1, 1, buildId, new byte[1])));

      assertThat(receiveType(client)).isEqualTo(FrameType.PENDING);
      assertThat(receiveType(client)).isEqualTo(FrameType.PENDING);
      reads.take().run();
      FrameType type;
      do {
        type = receiveType(client);
      } while (type == FrameType.PENDING);
      assertThat(type).isEqualTo(FrameType.VALUE);
    } finally {
      loop.stopDatagrams();
      loop.shutdownGracefully(0, 1, SECONDS).await();
    }
  }

  private OpenPartition servePartition(SharedState shared) throws Exception {
    Path file = directory.resolve("partition");
    PartitionFiles.write(file, SPEC, List.of(Map.entry(new byte[1], new byte[1])));
    OpenPartition partition =
        OpenPartition.open(
            file,
            SPEC.buildId(),
            0,
            new OpenPartition.Access(new Disk(0), false, false, DescriptorCache.PROCESS_CACHE));
    ServedVersion version =
        new ServedVersion(
            "table", 1, SPEC.buildId(), 7, 1, Map.of(0, partition), Long.MAX_VALUE, 0, false);
    shared.catalog = new Catalog(List.of(version), null);
    return partition;
  }

  private static FrameType receiveType(BlockingDatagramClient client) throws Exception {
    ByteBuf frames = client.openReply(client.receivePacket());
    return Frames.getType(frames, 0);
  }
}
