package io.flipstore.server.storage;

import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.format.PartitionIndex;
import io.flipstore.runtime.Errno;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.system.DirectFiles;
import io.flipstore.server.lookup.system.Libc;
import io.flipstore.server.pacing.DiskPacer;
import io.flipstore.server.pacing.RateLimiter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One disk of a server: its directory, its pacer, its free space and its health. Thread-safe.
 *
 * <p>Changes of names run in order on the volume's own thread, so a hung disk blocks no caller that
 * serves other disks. Each second, one probe reads a block and another writes one. They run on
 * different threads, so that hung writes are distinguished from hung reads.
 */
public final class Volume implements AutoCloseable {
  // The reserve is left free for the routing file, manifests, logs and software updates. See
  // journal/disk-health.md.
  private static final long RESERVE_PERCENT = 5;
  private static final long MAX_RESERVE_BYTES = 4L << 30;

  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  /** For file systems that report a size of 0, such as ramfs and some FUSE mounts. */
  private static final long ASSUMED_CAPACITY_BYTES = 1L << 40;

  /** Without direct I/O, this bounds the dirty pages that the kernel writes back at once. */
  private static final long FALLBACK_SYNC_BYTES = 1 << 20;

  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(Volume.class));

  /** What is known once the directory has been initialized. */
  private record Mount(
      long diskId,
      long birthMillis,
      DirectoryLocation location,
      Object device,
      FileStore store,
      long totalBytes,
      boolean supportsDirectIo) {}

  /** Prepares the volume's directory, and returns its disk id. */
  @FunctionalInterface
  interface Initializer {
    long initializeDirectory(DataDirectory directory) throws IOException;
  }

  private final ExecutorService readThread = createThread("volume-read");
  private final ExecutorService writeThread = createThread("volume-write");
  private final DataDirectory directory;
  private final Initializer initializer;
  private final Disk disk;
  private final ServerSettings settings;
  private final DiskPacer pacer;
  private final DiskHealth health;

  private volatile @Nullable Mount mount;
  private Future<?> readProbe = CompletableFuture.completedFuture(true);
  private Future<?> writeProbe = readProbe;

  /** Confined to {@link #writeThread}. */
  private Path writeProbeFile;

  Volume(
      DataDirectory directory,
      Initializer initializer,
      Disk disk,
      ServerSettings settings,
      RateLimiter serverBudget) {
    this.directory = directory;
    this.initializer = initializer;
    this.disk = disk;
    this.settings = settings;
    writeProbeFile = directory.getWriteProbeFile();
    pacer = new DiskPacer(RateLimiter.UNLIMITED, serverBudget);
    health = new DiskHealth(directory.getRoot());
  }

  /**
   * Starts each probe that is not still running. Returns the read probe, which also initializes the
   * directory.
   */
  synchronized Future<?> startProbes() {
    if (readProbe.isDone()) {
      readProbe = readThread.submit(() -> runProbe(health.reads, this::readProbeBlock));
    }
    if (writeProbe.isDone() && getState().isInService()) {
      writeProbe = writeThread.submit(() -> runProbe(health.writes, this::writeProbeBlock));
    }
    return readProbe;
  }

  public DataDirectory getDirectory() {
    return directory;
  }

  public Disk getDisk() {
    return disk;
  }

  public DiskPacer getPacer() {
    return pacer;
  }

  public boolean supportsDirectIo() {
    Mount current = mount;
    return current != null && current.supportsDirectIo();
  }

  public DiskHealth getHealth() {
    return health;
  }

  public DiskState getState() {
    return health.getStatus().state();
  }

  public boolean isHealthy() {
    return getState() == DiskState.HEALTHY;
  }

  public boolean needsLoad() {
    return mount != null && health.needsLoad();
  }

  /** Throws unless the path leads to this disk. Only then does a missing file prove anything. */
  public void verifyIdentity() throws IOException {
    long actualId = directory.readDiskId();
    Long expectedId = findDiskId();
    if (expectedId != null && expectedId != actualId) {
      throw new IOException("the disk id is %d, expected %d".formatted(actualId, expectedId));
    }
    if (isReplacedByCopy()) {
      throw new IOException(
          "the path now leads to a copy of the directory"
              + (isPrimary() ? ". Restore the original, or restart the server" : ""));
    }
  }

  /** A full disk is not a faulty one, unless it reports free space, as when it lacks inodes. */
  public void recordWriteFailure(Throwable failure) {
    if (!Errno.ENOSPC.isCauseOf(failure) || getUsableBytes(0) > getReserveBytes()) {
      health.recordWriteFailure(failure);
    }
  }

  public PacedFile openForReading(Path file) throws IOException {
    return openForReading(file, pacer);
  }

  /** Opens {@code file} for reads at the pace of {@code readPacer}. */
  public PacedFile openForReading(Path file, DiskPacer readPacer) throws IOException {
    return openFile(file, readPacer, Files.size(file), StandardOpenOption.READ);
  }

  /** Opens or creates {@code file}, which will have {@code sizeBytes} bytes. */
  public PacedFile openForWriting(Path file, long sizeBytes) throws IOException {
    if (Files.notExists(file)) {
      Files.createFile(file, OWNER_ONLY);
      // Keeps concurrent downloads from fragmenting each other. Writes work without it too.
      if (Libc.IS_AVAILABLE && Libc.preallocateFile(file, sizeBytes) != 0) {
        // A call that runs out of space keeps the blocks that it got.
        Files.write(file, new byte[0]);
      }
    }
    return openFile(file, pacer, sizeBytes, StandardOpenOption.WRITE);
  }

  /**
   * Gives a verified and synced file its final name, and returns it. The caller syncs the
   * directory.
   */
  public Path commitFile(Path partialFile, FileKey file) throws IOException {
    Path path = directory.getFile(file);
    try {
      return renameFile(partialFile, path);
    } catch (FileSystemException e) {
      // Only fsck can free the name of a corrupt inode. A fault of the disk fails this rename too.
      Path replacement =
          renameFile(
              partialFile, path.resolveSibling(file.getFileName() + FileKey.REPLACEMENT_SUFFIX));
      ERRORS.warn("A file on " + this + " cannot be replaced, so its file system needs fsck", e);
      return replacement;
    }
  }

  /** Returns whether both volumes may be one directory. A copy of a disk has the same id too. */
  public boolean hasSameDiskId(Volume other) {
    return Objects.equals(findDiskId(), other.findDiskId());
  }

  /** Runs a change of names on the volume's thread, after all earlier ones. */
  public Future<?> submitChange(DiskPacer.DiskOperation change) {
    return writeThread.submit(() -> {
      try (var _ = health.writes.beginOperation()) {
        change.run();
        return true;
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

  /** Returns whether {@code timeMillis} precedes this disk's identity, as a copied file's does. */
  public boolean isBeforeInitialization(long timeMillis) {
    Mount current = mount;
    return current != null && timeMillis <= current.birthMillis();
  }

  /** Returns a key of the file system, which is equal for all of its bind mounts. */
  @Nullable Object findDevice() {
    Mount current = mount;
    return current == null ? null : current.device();
  }

  @Nullable Long findDiskId() {
    Mount current = mount;
    return current == null ? null : current.diskId();
  }

  long getReserveBytes() {
    Mount current = mount;
    return current == null
        ? 0
        : Math.min(MAX_RESERVE_BYTES, current.totalBytes() / 100 * RESERVE_PERCENT);
  }

  /** Returns the free space, the reserve included. Local file systems answer from memory. */
  long getUsableBytes(long usedBytes) {
    Mount current = mount;
    if (current == null) {
      return 0;
    }
    try {
      return current.totalBytes() > 0
          ? current.store().getUsableSpace()
          : ASSUMED_CAPACITY_BYTES - usedBytes;
    } catch (IOException e) {
      ERRORS.warn("Cannot read the free space of " + this, e);
      return 0;
    }
  }

  @Override
  public void close() {
    readThread.shutdownNow();
    writeThread.shutdownNow();
  }

  @Override
  public String toString() {
    return directory.getRoot().toString();
  }

  private Path renameFile(Path source, Path target) throws IOException {
    awaitOperation(submitChange(() -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE)));
    return target;
  }

  private PacedFile openFile(
      Path file, DiskPacer filePacer, long sizeBytes, StandardOpenOption mode) throws IOException {
    boolean isDirect = settings.directIo() && supportsDirectIo();
    return new PacedFile(
        isDirect ? FileChannel.open(file, mode, DirectFiles.DIRECT) : FileChannel.open(file, mode),
        filePacer,
        health,
        sizeBytes,
        settings.writeSize().bytes(),
        settings.directIo() && !isDirect ? FALLBACK_SYNC_BYTES : Long.MAX_VALUE);
  }

  private static ExecutorService createThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }

  private static void runProbe(DiskHealth.Monitor monitor, DiskPacer.DiskOperation probe) {
    try (var _ = monitor.beginOperation()) {
      try {
        probe.run();
        monitor.recordProbe(null);
      } catch (IOException e) {
        monitor.recordProbe(e);
      }
    }
  }

  private boolean isPrimary() {
    return disk.getIndex() == 0;
  }

  /** Returns whether the path leads to another directory with this disk's id. */
  private boolean isReplacedByCopy() throws IOException {
    Mount current = mount;
    Path root = directory.getRoot();
    if (current == null
        || DirectoryOrigin.readBirthMillis(root) == current.birthMillis()
        || directory.readDiskId() != current.diskId()) {
      return false;
    }
    // The process's lock keeps the data directory's device in use, so no copy has its location.
    return !isPrimary() || !DirectoryLocation.locatePath(root).equals(current.location());
  }

  /** Adds a marker for a replacement whose files do not show that it is a copy, or not yet. */
  private void markReplacedDirectory() throws IOException {
    Mount previous = mount;
    if (previous != null && !DirectoryOrigin.isNewCopy(directory, previous.diskId())) {
      directory
          .getMarkers()
          .addMarker(
              null,
              "Directory %s was replaced by a copy while the server ran. Erase the directory that had this path before, unless it is in service"
                  .formatted(directory.getRoot()));
    }
  }

  private void readProbeBlock() throws IOException {
    // A copy is initialized once the original's files are out of service, so that it is scanned.
    // The process holds no lock on a copy of the data directory.
    if (mount == null
        || (!isPrimary() && getState() == DiskState.UNAVAILABLE && isReplacedByCopy())) {
      markReplacedDirectory();
      long diskId = initializer.initializeDirectory(directory);
      Path root = directory.getRoot();
      FileStore store = Files.getFileStore(root);
      mount =
          new Mount(
              diskId,
              DirectoryOrigin.readBirthMillis(root),
              DirectoryLocation.locatePath(root),
              Files.getAttribute(root, "unix:dev"),
              store,
              store.getTotalSpace(),
              DirectFiles.probeDirectIo(directory.getIdentityFile()) == null);
    }
    verifyIdentity();
    if (supportsDirectIo()) {
      DirectFiles.readFirstBlock(directory.getIdentityFile(), DirectFiles.DIRECT);
    }
  }

  /** Overwrites one block without a sync, because a flush of the device's cache delays lookups. */
  private void writeProbeBlock() throws IOException {
    verifyIdentity();
    if (isPrimary()) {
      // The data directory has the markers of all disks.
      directory.getMarkers().synchronizeFiles();
    }
    Set<OpenOption> options =
        supportsDirectIo()
            ? Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, DirectFiles.DIRECT)
            : Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    int blockBytes = PartitionIndex.ALIGNMENT_BYTES;
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(writeProbeFile, options, OWNER_ONLY)) {
      ByteBuffer block = arena.allocate(blockBytes, blockBytes).asByteBuffer();
      channel.write(block.put(0, WriteProbeFile.FIRST_BYTE), 0);
    } catch (IOException e) {
      if (Errno.isCorruptPath(e) && writeProbeFile.equals(directory.getWriteProbeFile())) {
        ERRORS.warn("The file system of " + this + " needs fsck", e);
        writeProbeFile = Path.of(writeProbeFile + FileKey.REPLACEMENT_SUFFIX);
        writeProbeBlock();
      } else if (!Errno.ENOSPC.isCauseOf(e)) {
        // An eviction can make room on a full disk.
        throw e;
      }
    }
  }
}
