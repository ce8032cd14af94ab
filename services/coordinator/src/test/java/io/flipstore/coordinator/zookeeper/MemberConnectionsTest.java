package io.flipstore.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.PortReservation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberConnectionsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int PORTS_PER_MEMBER = Ensemble.ELECTION_PORT_OFFSET + 1;
  private static final int STALLED_COUNT = 2 * GuardedQuorumPeer.MAX_UNIDENTIFIED_CONNECTIONS;

  private final List<ZooKeeperMember> members = new ArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  @TempDir private Path directory;
  @AutoClose private PortReservation ports;

  @BeforeEach
  void reservePorts() throws IOException {
    ports = PortReservation.reservePorts(3 * PORTS_PER_MEMBER);
  }

  @AfterEach
  void stopMembers() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    members.forEach(ZooKeeperMember::close);
  }

  @Test
  void stalledConnectionsDoNotDelayAnElection() throws IOException {
    ZooKeeperMember first = startMember(0, 3);
    for (int count = 0; count < STALLED_COUNT; count++) {
      openSocket(getAddress(0, Ensemble.ELECTION_PORT_OFFSET));
    }

    startMember(1, 3);

    await().atMost(TIMEOUT).until(() -> first.findLeader().isPresent());
  }

  @Test
  void leaderLimitsConnectionsThatNeverIdentifyAMember() throws IOException {
    ZooKeeperMember leader = startMember(0, 1);
    await().atMost(TIMEOUT).until(leader::isLeader);
    for (int count = 0; count < STALLED_COUNT; count++) {
      Socket socket = openSocket(getAddress(0, Ensemble.QUORUM_PORT_OFFSET));
      // The type, zxid and data length of a packet, whose data then arrives slowly.
      socket
          .getOutputStream()
          .write(new byte[] {0, 0, 0, 11, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 127, 0});
      countWritableSockets();
    }

    await()
        .atMost(TIMEOUT)
        .until(() -> countWritableSockets() <= GuardedQuorumPeer.MAX_UNIDENTIFIED_CONNECTIONS);
    assertThat(leader.isLeader()).isTrue();
  }

  @Test
  void resetReplacesAnElectionConnectionThatDeliversNothing() throws IOException {
    try (ServerSocket silentPeer = new ServerSocket()) {
      silentPeer.setReuseAddress(true);
      silentPeer.bind(getAddress(0, Ensemble.ELECTION_PORT_OFFSET));
      silentPeer.setSoTimeout((int) TIMEOUT.toMillis());
      ZooKeeperMember member = startMember(1, 3);
      sockets.add(silentPeer.accept());
      // The member has registered the connection once it sends votes on it.
      assertThat(sockets.getFirst().getInputStream().readNBytes(200)).hasSize(200);

      member.resetElectionConnections();

      sockets.add(silentPeer.accept());
      assertThat(sockets.getLast().getInputStream().readNBytes(200)).hasSize(200);
    }
  }

  @Test
  void stoppedMemberIsNotRunning() throws IOException {
    ZooKeeperMember member = startMember(0, 3);
    assertThat(member.isRunning()).isTrue();

    members.removeFirst().close();

    await().atMost(TIMEOUT).until(() -> !member.isRunning());
  }

  private ZooKeeperMember startMember(int index, int memberCount) throws IOException {
    List<CoordinatorAddress> addresses =
        IntStream.range(0, memberCount)
            .mapToObj(other ->
                new CoordinatorAddress("c" + other, "127.0.0.1:" + getAddress(other, 0).getPort()))
            .toList();
    EmbeddedZooKeeper disk =
        new EmbeddedZooKeeper(Files.createDirectory(directory.resolve("c" + index)), "test");
    disk.installImage(disk.createImage(ClusterState.EMPTY, 0));
    members.add(new ZooKeeperMember(Ensemble.create(addresses, "c" + index), disk, null, false));
    return members.getLast();
  }

  private InetSocketAddress getAddress(int index, int portOffset) {
    return new InetSocketAddress(
        InetAddress.getLoopbackAddress(),
        ports.getFirstPort() + index * PORTS_PER_MEMBER + portOffset);
  }

  private Socket openSocket(InetSocketAddress address) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .until(() -> sockets.add(new Socket(address.getAddress(), address.getPort())));
    return sockets.getLast();
  }

  /** Sends one more byte on each socket, so that no read times out. */
  private int countWritableSockets() {
    int writableCount = 0;
    for (Socket socket : sockets) {
      try {
        socket.getOutputStream().write(0);
        writableCount++;
      } catch (IOException _) {
        // The member has closed it.
      }
    }
    return writableCount;
  }
}
