package io.flipstore.server.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.system.DirectFiles;
import io.flipstore.server.lookup.system.Libc;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.pacing.TransferPacer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One disk of a server: its directory, its pacer, its free space and its health. Thread-safe.
 *
 * <p>Changes of names run in order on the volume's own thread, so a hung disk blocks no caller that
 * serves other disks. The same thread reads one block each second to check the disk.
 */
public final class Volume implements AutoCloseable {
  private static final long HUNG_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long WRITE_FAILURE_PENALTY_NANOS = SECONDS.toNanos(60);

  /** Left free for the routing file, manifests and logs. */
  private static final long RESERVED_BYTES = 64L << 20;

  /** For file systems that report a size of 0, such as ramfs and some FUSE mounts. */
  private static final long ASSUMED_CAPACITY_BYTES = 1L << 40;

  /** Without direct I/O, this bounds the dirty pages that the kernel writes back at once. */
  private static final long FALLBACK_SYNC_BYTES = 1 << 20;

  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(Volume.class));

  /** What is known once the directory has been initialized. */
  private record Mount(FileStore store, boolean reportsCapacity, boolean supportsDirectIo) {}

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("volume").daemon().factory());
  private final DataDirectory directory;
  private final Disk disk;
  private final ServerSettings settings;
  private final TransferPacer pacer;

  private volatile @Nullable Mount mount;
  private volatile @Nullable IOException checkFailure;
  private volatile long respondedAtNanos = System.nanoTime();
  private volatile long writeFailedAtNanos = respondedAtNanos - WRITE_FAILURE_PENALTY_NANOS;

  Volume(DataDirectory directory, Disk disk, ServerSettings settings, RateLimiter serverBudget) {
    this.directory = directory;
    this.disk = disk;
    this.settings = settings;
    pacer = new TransferPacer(settings, disk.getReadLatencies(), serverBudget);
  }

  /** Starts the periodic checks, and returns the first, which initializes the directory. */
  @SuppressWarnings("FutureReturnValueIgnored") // The checks end with the thread.
  Future<?> startChecks() {
    thread.scheduleWithFixedDelay(this::checkDisk, 1, 1, SECONDS);
    return thread.submit(this::checkDisk);
  }

  public DataDirectory getDirectory() {
    return directory;
  }

  public Disk getDisk() {
    return disk;
  }

  public TransferPacer getPacer() {
    return pacer;
  }

  public boolean supportsDirectIo() {
    Mount current = mount;
    return current != null && current.supportsDirectIo();
  }

  /** Returns why the disk cannot be used now, or null if it can. Does not block. */
  public @Nullable IOException findFailure() {
    IOException failure = checkFailure;
    if (failure == null
        && (mount == null || System.nanoTime() - respondedAtNanos > HUNG_TIMEOUT_NANOS)) {
      return new IOException("no response");
    }
    return failure;
  }

  /** Makes this volume the last choice for new files for a while, as if it were read-only. */
  public void recordWriteFailure() {
    writeFailedAtNanos = System.nanoTime();
  }

  public boolean hasRecentWriteFailure() {
    return System.nanoTime() - writeFailedAtNanos < WRITE_FAILURE_PENALTY_NANOS;
  }

  public PacedFile openForReading(Path file) throws IOException {
    return openForReading(file, pacer);
  }

  /** Opens {@code file} for reads at the pace of {@code readPacer}. */
  public PacedFile openForReading(Path file, TransferPacer readPacer) throws IOException {
    return openFile(file, readPacer, Files.size(file), StandardOpenOption.READ);
  }

  /** Opens or creates {@code file}, which will have {@code sizeBytes} bytes. */
  public PacedFile openForWriting(Path file, long sizeBytes) throws IOException {
    if (Files.notExists(file)) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      // Keeps concurrent downloads from fragmenting each other. Writes work without it too.
      if (Libc.IS_AVAILABLE && Libc.preallocateFile(file, sizeBytes) != 0) {
        // A call that runs out of space keeps the blocks that it got.
        Files.write(file, new byte[0]);
      }
    }
    return openFile(file, pacer, sizeBytes, StandardOpenOption.WRITE);
  }

  /** Gives a verified and synced file its final name, durably. */
  public void commitFile(Path partialFile, FileKey file) throws IOException {
    awaitOperation(
        submitChange(() ->
            Files.move(partialFile, directory.getFile(file), StandardCopyOption.ATOMIC_MOVE)));
    directory.syncBuildDirectory(file.build());
  }

  /** Runs a change of names on the volume's thread, after all earlier ones. */
  public Future<?> submitChange(TransferPacer.DiskOperation change) {
    return thread.submit(() -> {
      try {
        change.run();
        return true;
      } finally {
        respondedAtNanos = System.nanoTime();
      }
    });
  }

  /** Waits for a file operation on another thread, and throws its failure. */
  public static void awaitOperation(Future<?> change) throws IOException {
    try {
      change.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  @Nullable FileStore findFileStore() {
    Mount current = mount;
    return current == null ? null : current.store();
  }

  /**
   * Returns the file system's space for more partition files. Local file systems answer from
   * memory.
   */
  long getFreeBytes(long usedBytes) {
    Mount current = Objects.requireNonNull(mount);
    try {
      long usableBytes =
          current.reportsCapacity()
              ? current.store().getUsableSpace()
              : ASSUMED_CAPACITY_BYTES - usedBytes;
      return Math.max(0, usableBytes - RESERVED_BYTES);
    } catch (IOException e) {
      ERRORS.warn("Cannot read the free space of " + this, e);
      return 0;
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  @Override
  public String toString() {
    return directory.getRoot().toString();
  }

  private PacedFile openFile(
      Path file, TransferPacer filePacer, long sizeBytes, StandardOpenOption mode)
      throws IOException {
    boolean isDirect = settings.directIo() && supportsDirectIo();
    return new PacedFile(
        isDirect ? FileChannel.open(file, mode, DirectFiles.DIRECT) : FileChannel.open(file, mode),
        filePacer,
        sizeBytes,
        settings.writeSize().bytes(),
        settings.directIo() && !isDirect ? FALLBACK_SYNC_BYTES : Long.MAX_VALUE);
  }

  private void checkDisk() {
    try {
      if (mount == null) {
        directory.initializeDirectory();
        FileStore store = Files.getFileStore(directory.getRoot());
        mount =
            new Mount(
                store,
                store.getTotalSpace() > 0,
                DirectFiles.probeDirectIo(directory.getIdentityFile()) == null);
      }
      // This needs no descriptor, so each of its failures is one of the disk.
      Files.size(directory.getIdentityFile());
      readIdentityBlock();
      checkFailure = null;
    } catch (IOException e) {
      checkFailure = e;
    }
    respondedAtNanos = System.nanoTime();
  }

  private void readIdentityBlock() throws IOException {
    try {
      DirectFiles.readFirstBlock(
          directory.getIdentityFile(),
          supportsDirectIo() ? DirectFiles.DIRECT : StandardOpenOption.READ);
    } catch (IOException e) {
      if (OpenPartition.isDamage(e)) {
        throw e;
      }
    }
  }
}
