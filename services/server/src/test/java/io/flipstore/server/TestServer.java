package io.flipstore.server;

import static io.flipstore.server.ServerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.DiskReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.format.Manifest;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.lookup.ClientFrames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One restartable server of a {@link ServerFixture}, observed through its ports and its disk. */
final class TestServer {
  private final ServerFixture fixture;
  private final int number;
  private Configuration configuration;
  private final AtomicInteger heartbeatCount = new AtomicInteger();
  private final ServerAddresses addresses;
  private NodeContext node;
  private Server server;

  TestServer(ServerFixture fixture, int number, int port, Configuration configuration) {
    this.fixture = fixture;
    this.number = number;
    this.configuration = configuration;
    addresses = ServerAddresses.parse("127.0.0.1:" + port, null);
  }

  void start() throws IOException {
    String id = "server-" + number;
    node = new NodeContext(id, fixture.directory.resolve(id), configuration, false);
    server =
        new Server(
            node,
            FakeCoordinator.ZONE,
            addresses,
            fixture.blobStore,
            heartbeat -> {
              heartbeatCount.incrementAndGet();
              return fixture.coordinator.answerHeartbeat(number, heartbeat);
            });
    waitForHeartbeats(3);
  }

  void stop() throws IOException {
    server.close();
    node.close();
  }

  void waitForHeartbeats(int count) {
    int expectedCount = heartbeatCount.get() + count;
    waitUntil(() -> assertThat(heartbeatCount.get()).isGreaterThanOrEqualTo(expectedCount));
  }

  void waitUntilReady(Manifest build) {
    waitUntil(
        () -> assertThat(getReport(build).readyPartitions()).hasSize(build.getPartitionCount()));
  }

  Heartbeat getLastHeartbeat() {
    return fixture.coordinator.getLastHeartbeat(number);
  }

  BuildReport getReport(Manifest build) {
    return getLastHeartbeat().builds().stream()
        .filter(report -> report.buildId().equals(build.buildId()))
        .findAny()
        .orElseThrow(() -> new AssertionError("Build " + build.buildId() + " is not reported"));
  }

  DiskReport getDiskReport(Path disk) {
    return getLastHeartbeat().resources().disks().stream()
        .filter(report -> report.path().equals(disk.toString()))
        .findAny()
        .orElseThrow();
  }

  /** Applies a {@code NAME=VALUE} setting from the next start on. */
  void overrideSetting(String setting) {
    configuration = configuration.withOverrides(List.of(setting));
  }

  String getLookupAddress() {
    return addresses.getAdvertisedLookupAddress();
  }

  Path getDataDirectory() {
    return node.getDataDirectory();
  }

  Path getFile(Manifest build, String fileName) {
    return getDataDirectory().resolve("tables/t/" + build.buildId() + "/" + fileName);
  }

  byte[] sendGet(String path, Right right) throws IOException {
    return new ServiceClient(fixture.createConfiguration(right))
        .sendRequest(
            "GET",
            Addresses.getNextPortAddress(getLookupAddress()),
            path,
            null,
            Duration.ofSeconds(30));
  }

  int getHttpStatus(String path, Right right) throws IOException {
    try {
      sendGet(path, right);
      return 200;
    } catch (HttpException e) {
      return e.getStatus();
    }
  }

  long readMetric(String name) throws IOException {
    String text = new String(sendGet("/metrics", Right.READ), UTF_8);
    Matcher sample = Pattern.compile("(?m)^flipstore_server_" + name + " (.+)$").matcher(text);
    assertThat(sample.find()).as("metric %s exists", name).isTrue();
    return (long) Double.parseDouble(sample.group(1));
  }

  void assertAnswersKeys(long version, Manifest build) throws IOException {
    for (int keyIndex = 0; keyIndex < ServerFixture.KEY_COUNT; keyIndex += 7) {
      assertThat(lookUpKey(version, build, keyIndex))
          .isEqualTo(ServerFixture.createValue(build.buildId(), build.createdAt(), keyIndex));
    }
  }

  /** Returns the value, {@code ABSENT}, or the error code and the successor version. */
  String lookUpKey(long version, Manifest build, int keyIndex) throws IOException {
    ByteBuf request = Unpooled.buffer();
    new Hello("").writeFrame(request);
    ClientFrames.writeLookup(
        request,
        1,
        version,
        build.buildId().getQualifiedId(build.table()),
        ServerFixture.createKey(keyIndex));
    try (Socket socket = new Socket()) {
      socket.connect(addresses.lookupAddress());
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(ByteBufUtil.getBytes(request));
      ByteBuf frame;
      do {
        frame = Unpooled.buffer().writeBytes(socket.getInputStream().readNBytes(Integer.BYTES));
        frame.writeBytes(socket.getInputStream().readNBytes(frame.getInt(0) - Integer.BYTES));
      } while (Frames.getRequestId(frame, 0) == Frames.CONNECTION_REQUEST_ID);
      return describeReply(Frames.getType(frame, 0), Frames.slicePayload(frame, 0));
    }
  }

  private static String describeReply(FrameType type, ByteBuf payload) {
    if (type == FrameType.ERROR) {
      ErrorReply error = ErrorReply.readPayload(payload);
      return error.code() + " " + error.successorVersion();
    }
    return type == FrameType.VALUE ? payload.toString(UTF_8) : type.name();
  }
}
