package io.flipstore.server.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The identities of the disks that may hold a server's files, stored in its data directory. They
 * distinguish a new disk from the empty mount point of a known one, and keep a disk known after it
 * has left the configuration. Thread-safe.
 *
 * <p>If a recorded disk takes the path of a missing one, the path that it has left stands for the
 * missing one.
 */
public final class DiskRegistry {
  private static final int FORMAT_VERSION = 1;

  /** Well below the time for which a server's start waits for its disks. */
  private static final long OTHER_DISK_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /**
   * One disk.
   *
   * @param diskId null until a copy has its own id, and, like {@code mountPoint}, if only a release
   *     without this file has used the disk
   * @param isErased whether an operator has stated that it holds no data, so it may be replaced
   * @param copyId the last of the directory's {@link DirectoryOrigin#copyIds}; null if it is no
   *     copy
   */
  record Entry(
      Path path,
      @Nullable Long diskId,
      @Nullable Path mountPoint,
      boolean isErased,
      @Nullable Long copyId) {
    Entry {
      Objects.requireNonNull(path, "path is missing");
    }

    Entry(Path path, @Nullable Long diskId, @Nullable Path mountPoint, boolean isErased) {
      this(path, diskId, mountPoint, isErased, null);
    }

    Entry withLocation(Path newPath, @Nullable Path newMountPoint) {
      return new Entry(newPath, diskId, newMountPoint, isErased, copyId);
    }

    /** Returns whether this is a copy that a directory with {@code copyIds} does not stem from. */
    boolean isUnrelatedCopy(List<Long> copyIds) {
      return !isErased && copyId != null && !copyIds.contains(copyId);
    }
  }

  record Content(int formatVersion, List<Entry> disks) {
    Content {
      disks = List.copyOf(Objects.requireNonNull(disks, "disks is missing"));
    }
  }

  private final Path dataDirectory;
  private final @Nullable Long primaryDiskId;
  private final List<Path> diskPaths;
  private final List<Path> dataDirectoryAliases;
  private volatile List<Entry> entries;

  /** {@code diskPaths} are the configured disks other than the data directory. */
  DiskRegistry(DataDirectory primary, List<Path> diskPaths) throws IOException {
    dataDirectory = primary.getRoot();
    primaryDiskId = primary.findDiskId();
    this.diskPaths = diskPaths;
    if (!Files.notExists(getFile(dataDirectory))) {
      entries = readEntries(dataDirectory);
      dataDirectoryAliases = findDataDirectoryAliases();
      return;
    }
    dataDirectoryAliases = List.of();
    // A server of 0.2.0 may have written to any configured disk.
    List<Path> usedPaths = Files.notExists(primary.getRoutingFile()) ? List.of() : diskPaths;
    entries = usedPaths.stream().map(path -> new Entry(path, null, null, false)).toList();
    try {
      writeEntries(dataDirectory, entries);
    } catch (IOException e) {
      // A server with a full disk must start, so that it can delete files.
      LoggerFactory.getLogger(DiskRegistry.class)
          .warn("Cannot write {}: {}", getFile(dataDirectory), Errors.describe(e));
    }
  }

  /** Records that the disk at {@code diskPath} is erased or destroyed. */
  public static void forgetDisk(Path dataDirectory, Path diskPath) throws IOException {
    Path path = diskPath.toAbsolutePath().normalize();
    List<Entry> entries = new ArrayList<>(readEntries(dataDirectory));
    if (entries.stream().noneMatch(entry -> entry.path().equals(path))) {
      throw new IOException(
          "Data directory %s has no record of disk %s, only of %s"
              .formatted(dataDirectory, path, entries.stream().map(Entry::path).toList()));
    }
    Long presentId = DataDirectory.findStoredDiskId(path);
    for (Entry entry : entries) {
      if (presentId != null && presentId.equals(entry.diskId()) && !entry.path().equals(path)) {
        throw new IOException(
            "Path %s holds the disk that is recorded at %s. Restart the server, and pass the path that 'flipstore status' then names"
                .formatted(path, entry.path()));
      }
    }
    // Release 0.3.0 recorded a disk that had taken a missing disk's path beside that disk.
    List<Entry> unerased =
        entries.stream().filter(entry -> entry.path().equals(path) && !entry.isErased()).toList();
    boolean keepsPresentDisk =
        presentId != null
            && unerased.size() > 1
            && unerased.stream().anyMatch(entry -> presentId.equals(entry.diskId()));
    if (!keepsPresentDisk && Files.exists(DataDirectory.getTablesDirectory(path))) {
      throw new IOException(
          "Disk %s is not erased: %s exists. Delete %s, or unmount and destroy the disk"
              .formatted(path, DataDirectory.getTablesDirectory(path), path.resolve("*")));
    }
    entries.replaceAll(entry ->
        entry.path().equals(path)
                && !(keepsPresentDisk && Objects.equals(presentId, entry.diskId()))
            ? new Entry(path, entry.diskId(), entry.mountPoint(), true)
            : entry);
    writeEntries(dataDirectory, entries);
  }

  /** Returns the disks that may hold data. Does not block. */
  List<Entry> getUnerasedDisks() {
    return entries.stream().filter(entry -> !entry.isErased()).toList();
  }

  /**
   * Initializes and records {@code disk}, and returns its id. Throws, without having written to
   * that path, if another disk is expected there.
   */
  long registerDisk(DataDirectory disk) throws IOException {
    // No lock is held during I/O on this disk, which may hang.
    Path path = disk.getRoot();
    Long foundId = disk.findDiskId();
    Path mountPoint = findMountPoint(path);
    List<Entry> known = entries;
    if (foundId == null || known.stream().noneMatch(entry -> foundId.equals(entry.diskId()))) {
      for (Entry entry : known) {
        if (entry.path().equals(path)) {
          checkReplacement(entry, foundId, mountPoint);
        }
      }
    }
    if (foundId != null && (recordListedOriginal(disk, foundId) || isDuplicate(disk, foundId))) {
      try {
        clearDiskId(path, foundId, mountPoint);
        disk.replaceDiskId();
      } catch (IOException e) {
        requireRecordedPath(path, foundId, e);
        return disk.initializeDirectory();
      }
    }
    long diskId = disk.initializeDirectory();
    List<Long> copyIds = disk.getCopyIds();
    Long copyId = copyIds.isEmpty() ? null : copyIds.getLast();
    try {
      markAbandonedCopy(disk, diskId, known);
      if (putEntry(new Entry(path, diskId, mountPoint, false, copyId), known)) {
        return diskId;
      }
    } catch (IOException e) {
      requireRecordedPath(path, diskId, e);
      return diskId;
    }
    return registerDisk(disk);
  }

  /** Returns whether {@code entry} is a copy of the data directory that still has its disk id. */
  boolean isCopyOfDataDirectory(Entry entry) {
    return hasPrimaryDiskId(entry) && !dataDirectoryAliases.contains(entry.path());
  }

  String describeRemedy(Path diskPath) {
    return "if it is erased or destroyed, run 'flipstore forget-disk %s --data-dir %s' on the server's host and restart the server"
        .formatted(diskPath, dataDirectory.toAbsolutePath());
  }

  /**
   * Throws {@code writeFailure} unless the stored entries make purges wait for the disk at {@code
   * path} after its removal. Such a disk must serve although it or the data directory is full, so
   * that its files can be deleted. The next start retries the write.
   */
  private void requireRecordedPath(Path path, long diskId, IOException writeFailure)
      throws IOException {
    boolean isRecorded =
        getUnerasedDisks().stream()
            .filter(entry -> entry.path().equals(path))
            .anyMatch(entry -> entry.diskId() == null || entry.diskId() == diskId);
    if (!isRecorded || !Files.exists(getFile(dataDirectory))) {
      throw writeFailure;
    }
    LoggerFactory.getLogger(DiskRegistry.class)
        .warn("Cannot update the disk id of {}: {}", path, Errors.describe(writeFailure));
  }

  /**
   * If {@code disk} is a new copy at the recorded path of its original, and that is listed at
   * another path, moves the entry there and returns true.
   */
  private boolean recordListedOriginal(DataDirectory disk, long diskId) throws IOException {
    Path path = disk.getRoot();
    List<Entry> known = entries;
    Entry recorded =
        known.stream()
            .filter(entry -> entry.path().equals(path) && Objects.equals(entry.diskId(), diskId))
            .findAny()
            .orElse(null);
    if (recorded == null
        || Objects.equals(primaryDiskId, diskId)
        || !DirectoryOrigin.isNewCopy(disk, diskId)) {
      return false;
    }
    Map<Path, Optional<Entry>> originals =
        PathTasks.readPaths(
            diskPaths,
            System.nanoTime() + OTHER_DISK_TIMEOUT_NANOS,
            other ->
                Objects.equals(DataDirectory.findStoredDiskId(other), diskId)
                        && DirectoryOrigin.isNewCopyOf(disk, disk.withRoot(other), diskId)
                    ? Optional.of(
                        new Entry(other, diskId, findMountPoint(other), false, recorded.copyId()))
                    : Optional.empty());
    Optional<Entry> original = originals.values().stream().flatMap(Optional::stream).findFirst();
    return original.isPresent() && putEntry(original.get(), known);
  }

  /** Adds a marker if {@code disk} replaces a copy that has not led to it. */
  private static void markAbandonedCopy(DataDirectory disk, long diskId, List<Entry> known)
      throws IOException {
    for (Entry entry : known) {
      if (Objects.equals(entry.diskId(), diskId) && entry.isUnrelatedCopy(disk.getCopyIds())) {
        String instruction =
            "Directory %s has replaced another copy of its disk, which was last used at %s, possibly on a previous disk or host. Erase whichever of the two is not in service"
                .formatted(disk.getRoot(), entry.path());
        if (!disk.getMarkers().addMarker(null, instruction)) {
          throw new IOException("cannot store the marker of the copy at " + entry.path());
        }
      }
    }
  }

  /** Returns whether {@code diskId} belongs to another configured directory, after a copy. */
  private boolean isDuplicate(DataDirectory disk, long diskId) throws IOException {
    if (Objects.equals(primaryDiskId, diskId) && isOtherDirectory(dataDirectory, disk, diskId)) {
      return true;
    }
    for (Entry entry : entries) {
      Path owner = entry.path();
      if (!Objects.equals(entry.diskId(), diskId)
          || owner.equals(disk.getRoot())
          || !diskPaths.contains(owner)) {
        continue;
      }
      if (isOtherDirectory(owner, disk, diskId)) {
        // An original takes its entry from a copy that has not registered yet.
        if (!DirectoryOrigin.isNewCopyOf(disk.withRoot(owner), disk, diskId)) {
          return true;
        }
      } else if (!entry.isErased()
          && DataDirectory.findStoredDiskId(owner) == null
          && (DirectoryOrigin.isNewCopy(disk, diskId)
              || entry.isUnrelatedCopy(DirectoryOrigin.readCopyIds(disk, diskId)))) {
        // The recorded directory may be unmounted or faulty, so it keeps its entry.
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code root} has {@code diskId}, and does not lead to {@code disk}. */
  private static boolean isOtherDirectory(Path root, DataDirectory disk, long diskId)
      throws IOException {
    // A block-level copy has the birth time of its original, as a second path has.
    return Objects.equals(DataDirectory.findStoredDiskId(root), diskId)
        && (DirectoryOrigin.readBirthMillis(root) != DirectoryOrigin.readBirthMillis(disk.getRoot())
            || !DirectoryLocation.isSameDirectory(disk.getRoot(), root));
  }

  private boolean hasPrimaryDiskId(Entry entry) {
    return primaryDiskId != null && primaryDiskId.equals(entry.diskId());
  }

  /** Returns the recorded paths that lead to the data directory. */
  private List<Path> findDataDirectoryAliases() throws IOException {
    List<Path> paths = entries.stream().filter(this::hasPrimaryDiskId).map(Entry::path).toList();
    if (paths.isEmpty()) {
      return paths;
    }
    Map<Path, DirectoryLocation> locations =
        DirectoryLocation.locatePaths(
            Stream.concat(Stream.of(dataDirectory.toAbsolutePath()), paths.stream()).toList(),
            System.nanoTime() + OTHER_DISK_TIMEOUT_NANOS);
    DirectoryLocation primaryLocation = locations.get(dataDirectory.toAbsolutePath());
    return paths.stream()
        .filter(path -> Objects.equals(locations.get(path), primaryLocation))
        .toList();
  }

  private void checkReplacement(Entry recorded, @Nullable Long foundId, Path mountPoint)
      throws IOException {
    if (!recorded.isErased() && (foundId == null || recorded.diskId() != null)) {
      throw new IOException(
          "the path holds %s. Mount the recorded disk or, %s"
              .formatted(
                  foundId == null ? "no identity.json" : "another disk",
                  describeRemedy(recorded.path())));
    }
    Path expected = recorded.mountPoint();
    if (expected != null && expected.startsWith(mountPoint) && !expected.equals(mountPoint)) {
      throw new IOException(
          "no file system is mounted at %s. Mount the replacement, or remove the path from server.disks"
              .formatted(expected));
    }
  }

  /**
   * Returns false, without a change, if another path has registered the disk id of {@code entry}
   * since the snapshot {@code checkedEntries}. The caller must then repeat its duplicate check.
   */
  private synchronized boolean putEntry(Entry entry, List<Entry> checkedEntries)
      throws IOException {
    if (entries.stream()
        .anyMatch(other ->
            Objects.equals(other.diskId(), entry.diskId()) && !checkedEntries.contains(other))) {
      return false;
    }
    List<Entry> stored = reloadEntries();
    if (!stored.contains(entry)) {
      stored.stream()
          .filter(other -> Objects.equals(other.diskId(), entry.diskId()))
          .findAny()
          .ifPresent(previous -> exchangePaths(stored, previous, entry.path()));
      stored.removeIf(other ->
          Objects.equals(other.diskId(), entry.diskId())
              || (other.path().equals(entry.path())
                  && (other.isErased() || other.diskId() == null)));
      stored.add(entry);
      writeEntries(dataDirectory, stored);
    }
    entries = List.copyOf(stored);
    return true;
  }

  /**
   * Records {@code path} without an id, so that both {@code sharedId} and a new id are accepted.
   */
  private synchronized void clearDiskId(Path path, long sharedId, Path mountPoint)
      throws IOException {
    List<Entry> stored = reloadEntries();
    Entry cleared = new Entry(path, null, mountPoint, false);
    if (!stored.contains(cleared)) {
      stored.removeIf(other ->
          other.path().equals(path) && (other.diskId() == null || other.diskId() == sharedId));
      stored.add(cleared);
      writeEntries(dataDirectory, stored);
    }
    entries = List.copyOf(stored);
  }

  /** Returns a mutable list from the file, which {@link #forgetDisk} changes in another process. */
  private List<Entry> reloadEntries() throws IOException {
    return new ArrayList<>(
        Files.notExists(getFile(dataDirectory)) ? entries : readEntries(dataDirectory));
  }

  /**
   * Gives the path that {@code moved} has vacated to the disks that were recorded at {@code
   * newPath}. Without an entry, the vacated path would count as a new disk.
   */
  private static void exchangePaths(List<Entry> stored, Entry moved, Path newPath) {
    if (!moved.path().equals(newPath)) {
      stored.replaceAll(other ->
          other.path().equals(newPath)
              ? other.withLocation(moved.path(), moved.mountPoint())
              : other);
    }
  }

  /** Returns the mount point of the file system on which {@code path} is, or would be created. */
  private static Path findMountPoint(Path path) throws IOException {
    if (Files.notExists(path)) {
      return findMountPoint(Objects.requireNonNull(path.getParent()));
    }
    Path current = path.toRealPath();
    Object device = Files.getAttribute(current, "unix:dev");
    for (Path parent = current.getParent();
        parent != null && Files.getAttribute(parent, "unix:dev").equals(device);
        parent = parent.getParent()) {
      current = parent;
    }
    return current;
  }

  private static List<Entry> readEntries(Path dataDirectory) throws IOException {
    Path file = getFile(dataDirectory);
    try {
      Content content = Json.parse(Files.readAllBytes(file), Content.class);
      if (content.formatVersion() != FORMAT_VERSION) {
        throw new IOException(
            "format version is %d, expected %d".formatted(content.formatVersion(), FORMAT_VERSION));
      }
      return content.disks();
    } catch (IOException e) {
      throw new IOException("Cannot read " + file + ": " + Errors.describe(e), e);
    }
  }

  private static void writeEntries(Path dataDirectory, List<Entry> entries) throws IOException {
    AtomicFiles.write(getFile(dataDirectory), Json.toBytes(new Content(FORMAT_VERSION, entries)));
  }

  private static Path getFile(Path dataDirectory) {
    return dataDirectory.resolve("disks.json");
  }
}
