package io.flipstore.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.flipstore.service.RepeatedErrorLog;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Optional Linux system calls that keep transfers out of the way of lookups. Elsewhere, no-ops. */
final class LinuxHints {
  private static final int O_WRONLY_CLOEXEC = 0x80001;
  private static final int SCHED_BATCH = 3;
  private static final int SCHED_IDLE = 5;
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(LinuxHints.class));

  private static final @Nullable MethodHandle OPEN =
      findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final @Nullable MethodHandle FALLOCATE =
      findFunction(
          "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final @Nullable MethodHandle SCHED_SETSCHEDULER =
      findFunction(
          "sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

  private LinuxHints() {}

  /**
   * Allocates the blocks of an empty file, so that concurrent downloads do not fragment each other
   * and no write extends the file. The file stays empty if the file system cannot do that.
   */
  static void preallocateFile(Path file, long sizeBytes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = callFunction(OPEN, arena.allocateFrom(file.toString()), O_WRONLY_CLOEXEC);
      if (descriptor >= 0) {
        int result = callFunction(FALLOCATE, descriptor, 0, 0L, sizeBytes);
        callFunction(CLOSE, descriptor);
        if (result != 0) {
          // A call that runs out of space keeps the blocks that it got.
          Files.write(file, new byte[0]);
        }
      }
    }
  }

  /** Sets the scheduling policy of the calling thread. */
  static void setThreadPriority(ServerSettings.TransferPriority priority) {
    if (priority == ServerSettings.TransferPriority.NORMAL || SCHED_SETSCHEDULER == null) {
      return;
    }
    int policy = priority == ServerSettings.TransferPriority.BATCH ? SCHED_BATCH : SCHED_IDLE;
    try (Arena arena = Arena.ofConfined()) {
      if (callFunction(SCHED_SETSCHEDULER, 0, policy, arena.allocateFrom(JAVA_INT, 0)) != 0) {
        ERRORS.warn("sched_setscheduler failed, so transfers run at normal priority");
      }
    }
  }

  private static int callFunction(@Nullable MethodHandle function, Object... arguments) {
    try {
      return function == null ? -1 : (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call " + function, e);
    }
  }

  private static @Nullable MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, descriptor, options))
        .orElse(null);
  }
}
