package io.flipstore.server.lookup.system;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The clock of leases: monotonic, and on Linux it keeps counting while the machine is suspended,
 * which {@link System#nanoTime()} does not. A {@link PauseTracker} adds the pauses of a virtual
 * machine. Thread-safe.
 */
public final class BootClock {

  private static final ThreadLocal<MemorySegment> TIMESPEC =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

  private static final PauseTracker TRACKER =
      new PauseTracker(BootClock::readBootNanos, System::currentTimeMillis);

  private BootClock() {}

  public static long readNanos() {
    return TRACKER.readNanos();
  }

  private static long readBootNanos() {
    if (!Libc.IS_AVAILABLE) {
      return System.nanoTime();
    }
    return Libc.readClockNanos(Libc.CLOCK_BOOTTIME, TIMESPEC.get());
  }
}
