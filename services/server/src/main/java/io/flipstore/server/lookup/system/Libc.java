package io.flipstore.server.lookup.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;

/** The Linux system calls that the JDK does not expose. Call them only if {@link #IS_AVAILABLE}. */
public final class Libc {
  private static final boolean IS_ARM = "aarch64".equals(System.getProperty("os.arch"));
  public static final boolean IS_AVAILABLE =
      "Linux".equals(System.getProperty("os.name"))
          && (IS_ARM || "amd64".equals(System.getProperty("os.arch")));

  private static final int SYS_OPENAT = IS_ARM ? 56 : 257;
  private static final int SYS_CLOSE = IS_ARM ? 57 : 3;
  private static final int SYS_PREAD = IS_ARM ? 67 : 17;
  private static final int SYS_FCNTL = IS_ARM ? 25 : 72;
  private static final int SYS_MMAP = IS_ARM ? 222 : 9;
  private static final int SYS_MPROTECT = IS_ARM ? 226 : 10;
  private static final int SYS_MUNMAP = IS_ARM ? 215 : 11;
  private static final int SYS_FALLOCATE = IS_ARM ? 47 : 285;
  private static final int SYS_FADVISE = IS_ARM ? 223 : 221;
  private static final int SYS_MADVISE = IS_ARM ? 233 : 28;
  private static final int SYS_RECVMMSG = IS_ARM ? 243 : 299;
  private static final int SYS_SENDMMSG = IS_ARM ? 269 : 307;
  private static final int SYS_SETPRIORITY = IS_ARM ? 140 : 141;
  private static final int SYS_GETPRIORITY = IS_ARM ? 141 : 140;
  private static final int SYS_SCHED_SETATTR = IS_ARM ? 274 : 314;
  private static final int SYS_SCHED_GETATTR = IS_ARM ? 275 : 315;

  private static final int AT_FDCWD = -100;
  private static final int O_WRONLY = 1;
  private static final int F_SETFL = 4;
  private static final int O_NOATIME = 0x40000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int O_DIRECT = IS_ARM ? 0x10000 : 0x4000;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_COLLAPSE = 25;
  private static final int PROT_NONE = 0;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_SHARED = 1;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  public static final int CLOCK_REALTIME = 0;
  static final int CLOCK_BOOTTIME = 7;
  private static final int ENOENT = 2;

  public static final int CURRENT_THREAD = 0;
  public static final int SCHED_OTHER = 0;
  public static final int SCHED_BATCH = 3;
  public static final int SCHED_IDLE = 5;
  private static final int PRIO_PROCESS = 0;

  /** The system call getpriority returns this minus the nice value. */
  private static final int NICE_BIAS = 20;

  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_POLICY_OFFSET = 4;
  private static final int SCHED_RUNTIME_OFFSET = 24;

  /** Initialized at the first call, so that {@link #IS_AVAILABLE} can be read on any system. */
  private static final class Functions {
    static final MethodHandle SYSCALL =
        findFunction(
            "syscall",
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                JAVA_LONG),
            Linker.Option.firstVariadicArg(1),
            Linker.Option.captureCallState("errno"));
    static final MethodHandle CLOCK_GETTIME =
        findFunction(
            "clock_gettime",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
            Linker.Option.critical(false));

    private static MethodHandle findFunction(
        String name, FunctionDescriptor descriptor, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
  }

  private Libc() {}

  /** Reserves disk blocks for an existing file. Returns 0 or a negated errno. */
  public static int preallocateFile(Path path, long sizeBytes) throws IOException {
    int descriptor = openFile(path, O_WRONLY);
    int result = callSystem(SYS_FALLOCATE, descriptor, 0, 0, sizeBytes);
    closeDescriptor(descriptor);
    return result;
  }

  /**
   * Sets a thread's scheduling policy, and keeps its nice value. Returns 0 or a negated errno.
   *
   * @param timeSliceNanos 0 for the default; from Linux 6.12, a waking thread preempts threads with
   *     longer slices
   */
  public static int setThreadScheduling(int threadId, int policy, long timeSliceNanos) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      int result = callSystem(SYS_SCHED_GETATTR, threadId, attributes.address(), SCHED_ATTR_BYTES);
      attributes.set(JAVA_INT, SCHED_POLICY_OFFSET, policy);
      attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, timeSliceNanos);
      return result < 0 ? result : callSystem(SYS_SCHED_SETATTR, threadId, attributes.address());
    }
  }

  /**
   * Sets a thread's nice value to that of the process's main thread plus {@code offset}. Returns 0
   * or a negated errno. Lowering the value needs CAP_SYS_NICE or a raised RLIMIT_NICE.
   */
  public static int setThreadNiceOffset(int threadId, int offset) {
    int result = callSystem(SYS_GETPRIORITY, PRIO_PROCESS, ProcessHandle.current().pid());
    return result < 0
        ? result
        : callSystem(SYS_SETPRIORITY, PRIO_PROCESS, threadId, NICE_BIAS - result + offset);
  }

  /** Opens {@code path} for reading, with no read-ahead, and returns the file descriptor. */
  public static int openForReading(Path path, boolean isDirect) throws IOException {
    int flags = isDirect ? O_DIRECT : 0;
    int descriptor = openFile(path, flags);
    // Only the file's owner may set O_NOATIME. A refusal costs only speed.
    callSystem(SYS_FCNTL, descriptor, F_SETFL, flags | O_NOATIME);
    callSystem(SYS_FADVISE, descriptor, 0, 0, POSIX_FADV_RANDOM);
    return descriptor;
  }

  /** Fills {@code destination}, a direct buffer, from {@code offset} of an open file. */
  public static void readFully(int descriptor, long offset, ByteBuffer destination)
      throws IOException {
    for (long position = offset; destination.hasRemaining(); ) {
      long address = MemorySegment.ofBuffer(destination).address();
      int result = callSystem(SYS_PREAD, descriptor, address, destination.remaining(), position);
      if (result <= 0) {
        throw new IOException("pread at offset " + position + " returned " + result);
      }
      position += result;
      destination.position(destination.position() + result);
    }
  }

  /** Asks for huge pages behind {@code memory}. A refusal costs only speed. */
  public static void requestHugePages(MemorySegment memory) {
    callSystem(SYS_MADVISE, memory.address(), memory.byteSize(), MADV_HUGEPAGE);
    callSystem(SYS_MADVISE, memory.address(), memory.byteSize(), MADV_COLLAPSE);
  }

  /** Calls recvmmsg, and returns the count of received messages or a negated errno. */
  public static int receiveMessages(
      MemorySegment callState, int socket, long headersAddress, int maxCount) {
    return (int) callSystem(callState, SYS_RECVMMSG, socket, headersAddress, maxCount, 0, 0, 0);
  }

  /** Calls sendmmsg, and returns the count of sent messages or a negated errno. */
  public static int sendMessages(
      MemorySegment callState, int socket, long headersAddress, int count) {
    return (int) callSystem(callState, SYS_SENDMMSG, socket, headersAddress, count, 0, 0, 0);
  }

  /** Returns the time of the clock {@code clockId}, and overwrites {@code timespec}. */
  public static long readClockNanos(int clockId, MemorySegment timespec) {
    int result;
    try {
      result = (int) Functions.CLOCK_GETTIME.invokeExact(clockId, timespec);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(" + clockId + ") returned " + result);
    }
    return getTimespecNanos(timespec, 0);
  }

  /** Returns the value of the {@code struct timespec} at {@code offset}. */
  public static long getTimespecNanos(MemorySegment memory, long offset) {
    return memory.get(JAVA_LONG, offset) * 1_000_000_000L
        + memory.get(JAVA_LONG, offset + Long.BYTES);
  }

  private static int openFile(Path path, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int result =
          callSystem(
              SYS_OPENAT,
              AT_FDCWD,
              arena.allocateFrom(path.toString()).address(),
              O_CLOEXEC | flags);
      if (result == -ENOENT) {
        throw new NoSuchFileException(path.toString());
      }
      if (result < 0) {
        throw new FileSystemException(path.toString(), null, "open failed with errno " + -result);
      }
      return result;
    }
  }

  static void closeDescriptor(int descriptor) {
    callSystem(SYS_CLOSE, descriptor);
  }

  /** Maps {@code descriptor} for reading and writing, until {@link #unmapMemory}. */
  static MemorySegment mapShared(int descriptor, long offset, long sizeBytes) throws IOException {
    return mapMemory(PROT_READ_WRITE, MAP_SHARED, descriptor, offset, sizeBytes);
  }

  /** Returns address space that lasts as long as {@code arena}, for {@link #commitPages}. */
  public static MemorySegment reservePages(long sizeBytes, Arena arena) throws IOException {
    return mapMemory(PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0, sizeBytes)
        .reinterpret(arena, Libc::unmapMemory);
  }

  /** Makes reserved pages accessible. Each is zero, and takes memory from its first write. */
  public static void commitPages(MemorySegment memory) throws IOException {
    int result = callSystem(SYS_MPROTECT, memory.address(), memory.byteSize(), PROT_READ_WRITE);
    if (result < 0) {
      throw new IOException("mprotect failed with errno " + -result);
    }
    callSystem(SYS_MADVISE, memory.address(), memory.byteSize(), MADV_HUGEPAGE);
  }

  /** Returns the memory of committed pages to the system. They then read as zeros. */
  public static void discardPages(MemorySegment memory) {
    callSystem(SYS_MADVISE, memory.address(), memory.byteSize(), MADV_DONTNEED);
  }

  private static MemorySegment mapMemory(
      int protection, int flags, int descriptor, long offset, long sizeBytes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long address =
          callSystem(
              allocateCallState(arena),
              SYS_MMAP,
              0,
              sizeBytes,
              protection,
              flags,
              descriptor,
              offset);
      if (address < 0) {
        throw new IOException("mmap failed with errno " + -address);
      }
      return MemorySegment.ofAddress(address).reinterpret(sizeBytes);
    }
  }

  static void unmapMemory(MemorySegment memory) {
    callSystem(SYS_MUNMAP, memory.address(), memory.byteSize());
  }

  /** Makes a system call with up to four arguments, and returns its result or a negated errno. */
  static int callSystem(long number, long... arguments) {
    long[] padded = Arrays.copyOf(arguments, 4);
    try (Arena arena = Arena.ofConfined()) {
      return (int)
          callSystem(
              allocateCallState(arena), number, padded[0], padded[1], padded[2], padded[3], 0, 0);
    }
  }

  /** Makes a system call without allocating, and returns its result or a negated errno. */
  static long callSystem(
      MemorySegment callState,
      long number,
      long first,
      long second,
      long third,
      long fourth,
      long fifth,
      long sixth) {
    try {
      long result =
          (long)
              Functions.SYSCALL.invokeExact(
                  callState, number, first, second, third, fourth, fifth, sixth);
      return result >= 0 ? result : -callState.get(JAVA_INT, ERRNO_OFFSET);
    } catch (Throwable e) {
      throw new LinkageError("Cannot make system call " + number, e);
    }
  }

  public static MemorySegment allocateCallState(Arena arena) {
    return arena.allocate(Linker.Option.captureStateLayout());
  }
}
