package io.flipstore.load.generator;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Precise sleeping, and an epoch time that is derived from the monotonic clock and never jumps. */
final class LoadClock {
  private static final int PR_SET_TIMERSLACK = 29;
  private static final long ORIGIN_MILLIS = System.currentTimeMillis();
  private static final long ORIGIN_NANOS = System.nanoTime();

  private LoadClock() {}

  static long toEpochMillis(long nanoTime) {
    return ORIGIN_MILLIS + (nanoTime - ORIGIN_NANOS) / 1_000_000;
  }

  static long toNanoTime(long epochMillis) {
    return ORIGIN_NANOS + (epochMillis - ORIGIN_MILLIS) * 1_000_000;
  }

  /**
   * Sleeps until {@code nanoTime}. Returns false instead if {@code isStopped} holds at the start or
   * after the thread is unparked.
   */
  static boolean sleepUntil(long nanoTime, BooleanSupplier isStopped) {
    while (!isStopped.getAsBoolean()) {
      long remainingNanos = nanoTime - System.nanoTime();
      if (remainingNanos <= 0) {
        return true;
      }
      LockSupport.parkNanos(remainingNanos);
    }
    return false;
  }

  /**
   * Removes the 50 microseconds that Linux adds to each sleep of the current thread. Spinning would
   * be more precise, but takes a core from the client on a small machine.
   */
  static void minimizeTimerSlack() {
    Linker linker = Linker.nativeLinker();
    linker
        .defaultLookup()
        .find("prctl")
        .ifPresent(prctl -> {
          FunctionDescriptor signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG);
          try {
            linker
                .downcallHandle(prctl, signature, Linker.Option.firstVariadicArg(1))
                .invoke(PR_SET_TIMERSLACK, 1L);
          } catch (Throwable e) {
            throw new IllegalStateException("Cannot call prctl(PR_SET_TIMERSLACK)", e);
          }
        });
  }
}
