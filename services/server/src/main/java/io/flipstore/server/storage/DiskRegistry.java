package io.flipstore.server.storage;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The identities of the disks that may hold a server's files, stored in its data directory. They
 * distinguish a new disk from the empty mount point of a known one, and keep a disk known after it
 * has left the configuration. Thread-safe.
 */
public final class DiskRegistry {
  private static final int FORMAT_VERSION = 1;

  /**
   * One disk.
   *
   * @param diskId null until a copy has its own id, and, like {@code mountPoint}, if only a release
   *     without this file has used the disk
   * @param isErased whether an operator has stated that it holds no data, so it may be replaced
   */
  record Entry(Path path, @Nullable Long diskId, @Nullable Path mountPoint, boolean isErased) {
    Entry {
      Objects.requireNonNull(path, "path is missing");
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
  private volatile List<Entry> entries;

  /** {@code diskPaths} are the configured disks other than the data directory. */
  DiskRegistry(DataDirectory primary, List<Path> diskPaths) throws IOException {
    dataDirectory = primary.getRoot();
    primaryDiskId = primary.findDiskId();
    this.diskPaths = diskPaths;
    if (!Files.notExists(getFile(dataDirectory))) {
      entries = readEntries(dataDirectory);
      return;
    }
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
    if (foundId != null && isDuplicate(path, foundId)) {
      clearDiskId(path, foundId, mountPoint);
      try {
        disk.replaceDiskId();
      } catch (IOException e) {
        // A full disk must serve, so that its files can be deleted. The next start retries.
        LoggerFactory.getLogger(DiskRegistry.class)
            .warn("Cannot replace the disk id of {}: {}", path, Errors.describe(e));
        return disk.initializeDirectory();
      }
    }
    long diskId = disk.initializeDirectory();
    return putEntry(new Entry(path, diskId, mountPoint, false), known)
        ? diskId
        : registerDisk(disk);
  }

  String describeRemedy(Path diskPath) {
    return "if it is erased or destroyed, run 'flipstore forget-disk %s --data-dir %s' on the server's host and restart the server"
        .formatted(diskPath, dataDirectory.toAbsolutePath());
  }

  /** Returns whether another directory in service has {@code diskId} too, after a copy. */
  private boolean isDuplicate(Path path, long diskId) throws IOException {
    List<Path> owners = new ArrayList<>();
    if (Objects.equals(primaryDiskId, diskId)) {
      owners.add(dataDirectory);
    }
    entries.stream()
        .filter(entry -> Objects.equals(entry.diskId(), diskId) && !entry.path().equals(path))
        .map(Entry::path)
        .filter(diskPaths::contains)
        .forEach(owners::add);
    for (Path owner : owners) {
      // Two paths to one directory have one birth time, even through different mounts.
      if (Objects.equals(DataDirectory.findStoredDiskId(owner), diskId)
          && DirectoryOrigin.readBirthMillis(owner) != DirectoryOrigin.readBirthMillis(path)) {
        return true;
      }
    }
    return false;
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
              ? new Entry(moved.path(), other.diskId(), moved.mountPoint(), other.isErased())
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
