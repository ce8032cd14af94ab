package io.flipstore.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.net.Transport;
import io.netty.channel.EventLoopGroup;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Transport.class)
class SocketNetworkTest implements DatagramNetwork.Receiver {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final EventLoopGroup loops;
  private final SocketNetwork network;
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

  SocketNetworkTest(Transport requested) {
    Transport transport = requested.selectAvailable();
    loops = RestartingEventLoop.createGroup(1, "test", transport.createIoHandlerFactory());
    network = new SocketNetwork(loops.next(), transport);
  }

  @BeforeEach
  void openSocket() {
    loops.execute(() -> network.openSocket(this));
  }

  @AfterEach
  void closeSocket() throws InterruptedException {
    loops.execute(network::close);
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
  }

  @Test
  void exchangesDatagramsAndCutsOversizedOnesToAnInvalidLength() throws Exception {
    try (DatagramSocket server = new DatagramSocket(0, LOOPBACK)) {
      server.setSoTimeout(30_000);
      loops.execute(() -> {
        network.sendDatagram(
            new InetSocketAddress(LOOPBACK, server.getLocalPort()), new byte[100], 7);
      });
      DatagramPacket request = new DatagramPacket(new byte[100], 100);
      server.receive(request);
      assertThat(request.getLength()).isEqualTo(7);

      for (int length : new int[] {Datagrams.MAX_BYTES, 0, 5000, 3}) {
        server.send(new DatagramPacket(new byte[length], length, request.getSocketAddress()));
      }

      assertThat(List.of(takeEvent(), takeEvent(), takeEvent(), takeEvent()))
          .containsExactly(Datagrams.MAX_BYTES, 0, Datagrams.MAX_BYTES + 1, 3);
    }
  }

  @Test
  void holderOfTheLockSendsAndExcludesTheLoop() throws Exception {
    ReentrantLock lock = ((RestartingEventLoop) loops.next()).stateLock;
    loops.submit(() -> {}).sync();
    try (DatagramSocket server = new DatagramSocket(0, LOOPBACK)) {
      server.setSoTimeout(30_000);
      lock.lock();
      try {
        Thread.currentThread().interrupt();
        network.sendDatagram(
            new InetSocketAddress(LOOPBACK, server.getLocalPort()), new byte[7], 7);
        assertThat(Thread.interrupted()).isTrue();
        DatagramPacket request = new DatagramPacket(new byte[100], 100);
        server.receive(request);
        server.send(request);
        loops.execute(() -> events.add("task"));
        await().atMost(Duration.ofMinutes(1)).until(lock::hasQueuedThreads);
        assertThat(events).isEmpty();
      } finally {
        lock.unlock();
      }
      assertThat(List.of(takeEvent(), takeEvent())).containsExactlyInAnyOrder(7, "task");
    }
  }

  @Test
  void tellsAClosedPortFromAnOpenOne() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, LOOPBACK);
        Socket reservation = new Socket()) {
      reservation.bind(new InetSocketAddress(LOOPBACK, 0));
      InetSocketAddress open = new InetSocketAddress(LOOPBACK, listener.getLocalPort());
      InetSocketAddress closed = new InetSocketAddress(LOOPBACK, reservation.getLocalPort());

      loops.execute(() -> network.probeTcpPort(open, (isRefused, unused) -> events.add(isRefused)));
      assertThat(takeEvent()).isEqualTo(false);
      loops.execute(
          () -> network.probeTcpPort(closed, (isRefused, unused) -> events.add(isRefused)));
      assertThat(takeEvent()).isEqualTo(true);
    }
  }

  @Test
  void reportsAPortThatClosesAfterItsProbeHasConnected() throws Exception {
    // The probe is held for a limited time, which a busy machine can exceed.
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          try (ServerSocket listener = new ServerSocket(0, 1, LOOPBACK)) {
            InetSocketAddress address = new InetSocketAddress(LOOPBACK, listener.getLocalPort());
            loops.execute(
                () -> network.probeTcpPort(address, (isRefused, unused) -> events.add(isRefused)));
            assertThat(takeEvent()).isEqualTo(false);
          }
          return Objects.equals(events.poll(5, TimeUnit.SECONDS), true);
        });
  }

  @Test
  void reportsAClosedUdpPort() throws Exception {
    // A connected socket keeps the port, and receives from no other peer.
    try (DatagramSocket reservation = new DatagramSocket(0, LOOPBACK)) {
      InetSocketAddress closed = new InetSocketAddress(LOOPBACK, reservation.getLocalPort());
      reservation.connect(closed);

      loops.execute(
          () -> network.probeUdpPort(closed, (isRefused, unused) -> events.add(isRefused)));

      assertThat(takeEvent()).isEqualTo(true);
    }
  }

  @Override
  public void onDatagram(byte[] bytes, int length, long nowNanos) {
    events.add(
        ((RestartingEventLoop) loops.next()).stateLock.isHeldByCurrentThread() ? length : -1);
  }

  @Override
  public void onReadComplete() {}

  @Override
  public void onFailure(Throwable failure) {
    events.add(failure);
  }

  private Object takeEvent() throws InterruptedException {
    return Objects.requireNonNull(events.poll(30, TimeUnit.SECONDS), "No event arrived");
  }
}
