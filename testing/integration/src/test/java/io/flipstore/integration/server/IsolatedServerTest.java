package io.flipstore.integration.server;

import static io.flipstore.integration.server.LoadedCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.integration.server.FaultyProxy.Fault;
import io.flipstore.load.BenchDriver;
import io.flipstore.load.check.CheckReport;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Durations;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A server that clients reach but the coordinators do not never hears of a publish, and must still
 * stop answering the old version by the deadline. Set the deadline with {@code
 * -Dflipstore.test.deadline=30m}.
 */
class IsolatedServerTest {
  private static final String SERVER = "server-a-0";
  private static final String DEADLINE = System.getProperty("flipstore.test.deadline", "15s");

  @Test
  @Timeout(3600)
  void stopsAnsweringOldVersionByDeadlineAndCatchesUpAfterward() throws Exception {
    try (LoadedCluster cluster = new LoadedCluster(2, "swap.deadline=" + DEADLINE);
        FaultyProxy coordinatorProxy =
            new FaultyProxy(cluster.nodes.getNode("coordinator-0")::port)) {
      cluster.nodes.restartNode(
          SERVER,
          "coordinators=[{id: coordinator-0, address: '" + coordinatorProxy.getAddress() + "'}]");
      BenchDriver driver = cluster.startStagedTable();
      driver.buildGeneration(2);
      DirectLookup oldVersion =
          findAnsweredLookup(
              cluster, BuildId.parse(driver.buildGeneration(1).getFirst().buildId()));

      coordinatorProxy.setFault(Fault.DISCONNECT);
      long publishNanos = System.nanoTime();
      List<PublishResult> publishes = driver.publishGeneration(2);
      Duration elapsed = Duration.ZERO;
      while (oldVersion.findError() == null) {
        assertThat(elapsed).isLessThan(Durations.parse(DEADLINE));
        Thread.sleep(100);
        elapsed = Duration.ofNanos(System.nanoTime() - publishNanos);
      }
      assertThat(oldVersion.findError()).isEqualTo(ErrorCode.LEASE_EXPIRED);
      assertThat(driver.awaitSwaps(publishes).getFirst().outcome()).isEqualTo(SwapOutcome.LIVE);

      long readCount = cluster.readMetric(SERVER, "disk_reads_total");
      coordinatorProxy.setFault(Fault.NONE);
      waitUntil(() ->
          assertThat(cluster.readMetric(SERVER, "disk_reads_total")).isGreaterThan(readCount));
      assertThat(oldVersion.findError()).isEqualTo(ErrorCode.VERSION_RETIRED);
      CheckReport report = cluster.finishTableWithoutErrors();
      System.out.printf(
          "First refusal %d ms after the publish; %d answers checked; %s%n",
          elapsed.toMillis(), report.answerCount(), report.swaps());
    }
  }

  private static DirectLookup findAnsweredLookup(LoadedCluster cluster, BuildId buildId)
      throws IOException {
    for (int keyIndex = 0; keyIndex < 1000; keyIndex++) {
      DirectLookup lookup =
          new DirectLookup(
              cluster.nodes.getNode(SERVER).port(),
              buildId.getQualifiedId(cluster.getTable()),
              "key-" + keyIndex);
      if (lookup.findError() == null) {
        return lookup;
      }
    }
    throw new AssertionError(SERVER + " answers no lookup");
  }

  /** A lookup of version 1 on one server, without the client's routing and failover. */
  private record DirectLookup(int port, long qualifiedBuildId, String key) {
    /** Returns null if the server answers. */
    ErrorCode findError() throws IOException {
      ByteBuf request = Unpooled.buffer();
      new Hello("").writeFrame(request);
      Frames.writeTimedLookup(
          request,
          1,
          1,
          qualifiedBuildId,
          key.getBytes(UTF_8),
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Lane.INTERACTIVE);
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        request.readBytes(socket.getOutputStream(), request.readableBytes());
        DataInputStream input = new DataInputStream(socket.getInputStream());
        ByteBuf reply;
        do {
          int replyBytes = input.readInt();
          reply =
              Unpooled.buffer()
                  .writeInt(replyBytes)
                  .writeBytes(input.readNBytes(replyBytes - Integer.BYTES));
        } while (Frames.getRequestId(reply, 0) == Frames.CONNECTION_REQUEST_ID);
        return Frames.getType(reply, 0) == FrameType.ERROR
            ? ErrorReply.readPayload(Frames.slicePayload(reply, 0)).code()
            : null;
      }
    }
  }
}
