package io.flipstore.benchmarks.runner;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Returns every packet of one queue of a TUN device to the kernel after a fixed delay, for kernels
 * without netem.
 */
final class DelayLine {
  private static final int O_RDWR_NONBLOCK = 0x802;
  private static final long TUNSETIFF = 0x400454caL;
  private static final short IFF_TUN_NO_PI_MULTI_QUEUE = 0x1101;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final int IFREQ_BYTES = 40;
  private static final int POLLIN = 1;
  private static final int MAX_PACKET_BYTES = 2048;
  private static final int MAX_PACKET_COUNT = 1 << 14;

  private static final MethodHandle OPEN = findFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle IOCTL = findFunction("ioctl", JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle READ = findFunction("read", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle WRITE = findFunction("write", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle PPOLL =
      findFunction("ppoll", ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG);

  private final Arena arena = Arena.global();
  private final long packetsAddress =
      arena.allocate((long) MAX_PACKET_COUNT * MAX_PACKET_BYTES).address();
  private final int[] lengths = new int[MAX_PACKET_COUNT];
  private final long[] dueNanos = new long[MAX_PACKET_COUNT];
  private final MemorySegment timeout = arena.allocate(JAVA_LONG, 2);
  private final MemorySegment pollRequest;
  private final int descriptor;
  private final long delayNanos;
  private int head;
  private int tail;

  private DelayLine(String device, long delayNanos) throws Throwable {
    this.delayNanos = delayNanos;
    descriptor = (int) OPEN.invokeExact(arena.allocateFrom("/dev/net/tun"), O_RDWR_NONBLOCK);
    MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
    request.setString(0, device);
    request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI_MULTI_QUEUE);
    if ((int) IOCTL.invokeExact(descriptor, TUNSETIFF, request) != 0) {
      throw new IOException("Cannot attach to TUN device " + device);
    }
    pollRequest = arena.allocateFrom(JAVA_INT, descriptor, POLLIN);
  }

  /** Adds a queue to {@code device}, and returns the thread that forwards its packets. */
  static Thread startQueue(String device, int delayMicros) {
    return Thread.ofPlatform()
        .daemon()
        .name(device)
        .start(() -> {
          try {
            DelayLine line = new DelayLine(device, 1000L * delayMicros);
            while (true) {
              line.forwardPackets();
            }
          } catch (Throwable e) {
            throw new IllegalStateException("The delay line " + device + " failed", e);
          }
        });
  }

  private void forwardPackets() throws Throwable {
    int length = (int) READ.invokeExact(descriptor, getAddress(tail), (long) MAX_PACKET_BYTES);
    long nowNanos = System.nanoTime();
    if (length > 0) {
      lengths[tail] = length;
      dueNanos[tail] = nowNanos + delayNanos;
      tail = (tail + 1) % MAX_PACKET_COUNT;
    }
    long waitNanos = head == tail ? SECONDS.toNanos(1) - 1 : dueNanos[head] - nowNanos;
    if (waitNanos <= 0) {
      var _ = (int) WRITE.invokeExact(descriptor, getAddress(head), (long) lengths[head]);
      head = (head + 1) % MAX_PACKET_COUNT;
    } else if (length <= 0) {
      timeout.setAtIndex(JAVA_LONG, 1, waitNanos);
      var _ = (int) PPOLL.invokeExact(pollRequest, 1L, timeout, 0L);
    }
  }

  private long getAddress(int index) {
    return packetsAddress + (long) index * MAX_PACKET_BYTES;
  }

  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
