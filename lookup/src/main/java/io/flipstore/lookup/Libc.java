package io.flipstore.lookup;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The Linux system calls that the JDK does not expose. */
final class Libc {
  private static final int O_CLOEXEC = 0x80000;
  private static final int O_DIRECT =
      "aarch64".equals(System.getProperty("os.arch")) ? 0x10000 : 0x4000;
  private static final int CLOCK_BOOTTIME = 7;

  private static final MethodHandle OPEN =
      findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle CLOCK_GETTIME =
      findFunction(
          "clock_gettime",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.critical(false));

  private Libc() {}

  /** Opens {@code path} for reading and returns the file descriptor. */
  static int openForReading(Path path, boolean isDirect) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemoryLayout stateLayout = Linker.Option.captureStateLayout();
      MemorySegment state = arena.allocate(stateLayout);
      int descriptor;
      try {
        descriptor =
            (int)
                OPEN.invokeExact(
                    state,
                    arena.allocateFrom(path.toString()),
                    O_CLOEXEC | (isDirect ? O_DIRECT : 0));
      } catch (Throwable e) {
        throw new LinkageError("Cannot call open", e);
      }
      if (descriptor < 0) {
        long errnoOffset = stateLayout.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
        throw new IOException(
            "Cannot open " + path + ": errno " + state.get(JAVA_INT, errnoOffset));
      }
      return descriptor;
    }
  }

  /** Stores the seconds and nanoseconds of CLOCK_BOOTTIME in {@code timespec}. */
  static void readBootTime(MemorySegment timespec) {
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, timespec);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_BOOTTIME) returned " + result);
    }
  }

  private static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
