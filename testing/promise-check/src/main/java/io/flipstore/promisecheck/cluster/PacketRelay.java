package io.flipstore.promisecheck.cluster;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Passes the packets of a TUN interface through a {@link Filter}, and returns them to the kernel.
 * Unlike a proxy it keeps their addresses, to which tickets are bound. It ends with the process.
 */
public final class PacketRelay {
  /** Decides what becomes of each packet. One thread calls it. */
  public interface Filter {
    void handlePacket(Packet packet, PacketRelay relay);
  }

  static final String INTERFACE_NAME = "relay";

  // From the Linux headers.
  private static final int O_RDWR = 2;
  private static final long TUNSETIFF = 0x400454CA;
  private static final short IFF_TUN_WITHOUT_PACKET_INFO = 0x1001;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final int IFREQ_BYTES = 40;

  private static final int MAX_PACKET_BYTES = 1500;
  private static final FunctionDescriptor TRANSFER_SIGNATURE =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle OPEN =
      findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle IOCTL =
      findFunction(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle READ = findFunction("read", TRANSFER_SIGNATURE);
  private static final MethodHandle WRITE = findFunction("write", TRANSFER_SIGNATURE);

  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final int descriptor;
  private volatile Filter filter = (packet, relay) -> relay.sendPacket(packet);

  PacketRelay() {
    MemorySegment request = Arena.global().allocate(IFREQ_BYTES, Long.BYTES);
    request.setString(0, INTERFACE_NAME);
    request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_WITHOUT_PACKET_INFO);
    descriptor = callFunction(OPEN, Arena.global().allocateFrom("/dev/net/tun"), O_RDWR);
    expectTrue(callFunction(IOCTL, descriptor, TUNSETIFF, request) == 0, "access to /dev/net/tun");
    Thread.ofPlatform().daemon().start(this::receivePackets);
  }

  public void sendPacket(Packet packet) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocateFrom(JAVA_BYTE, packet.encodeBytes());
      callFunction(WRITE, descriptor, bytes, bytes.byteSize());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write is a lost packet.
  public void sendPacket(Packet packet, Duration delay) {
    scheduler.schedule(() -> sendPacket(packet), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  void setFilter(Filter newFilter) {
    filter = newFilter;
  }

  private void receivePackets() {
    MemorySegment buffer = Arena.global().allocate(MAX_PACKET_BYTES);
    for (int length; (length = callFunction(READ, descriptor, buffer, buffer.byteSize())) > 0; ) {
      Packet packet = new Packet(buffer.asSlice(0, length).toArray(JAVA_BYTE));
      if (packet.isIpv4()) {
        filter.handlePacket(packet, this);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).intValue();
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call " + function, e);
    }
  }
}
