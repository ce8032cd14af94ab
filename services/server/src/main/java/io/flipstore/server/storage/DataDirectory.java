package io.flipstore.server.storage;

import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errno;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.FilePermissions;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.lookup.system.DirectFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layout and identity of a server's data directory, or of its directory on another disk, which
 * has no registry, routing or manifests. Only the owner may enter it. Thread-safe.
 *
 * <pre>
 * identity.json                              format version, cluster id, server id, disk id
 * disks.json                                 see DiskRegistry
 * origin.json                                see DirectoryOrigin
 * ledger/                                    see FileLedger
 * unerased/                                  see UnerasedMarkers
 * write-probe                                one block, see Volume and WriteProbeFile
 * routing.bin                                see RoutingStore
 * staging-rate.json                          see DownloadCapacity
 * suppression/TABLE/SHA256                   see ListDirectory
 * tables/TABLE/BUILD_ID/manifest.json
 * tables/TABLE/BUILD_ID/00000.partition      verified and synced before it got this name
 * tables/TABLE/BUILD_ID/*.replacement        the same, if the usual name cannot be replaced
 * tables/TABLE/BUILD_ID/*.partial, *.deleted being downloaded or deleted
 * tables/TABLE@replacement/BUILD_ID/         a build whose usual directory is corrupt
 * </pre>
 *
 * <p>A partition file, the directory of a build or a table, {@code routing.bin}, {@code
 * process.lock} or {@code write-probe} with a corrupt inode is replaced under another name. A
 * manifest with one is downloaded at each start and kept in memory. A directory counts as corrupt
 * too if it gives three I/O errors in a row while its disk answers other reads.
 */
public final class DataDirectory {
  private static final int FORMAT_VERSION = 1;

  /** No table name contains this character. */
  private static final String REPLACEMENT_SUFFIX = "@replacement";

  private static final int BAD_SECTOR_ATTEMPT_COUNT = 3;

  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final RepeatedErrorLog ERRORS = new RepeatedErrorLog(LOG);

  record StoredIdentity(int formatVersion, String clusterId, String serverId, long diskId) {}

  /** Lists a directory. Tests substitute one that reports I/O errors. */
  @FunctionalInterface
  interface DirectoryLister {
    List<Path> listEntries(Path directory) throws IOException;
  }

  private final Path root;
  private final String clusterId;
  private final String serverId;
  private final UnerasedMarkers markers;
  private final FileLedger ledger;
  private final DirectoryLister lister;
  private volatile List<Long> copyIds = List.of();
  private final Set<String> corruptTables = ConcurrentHashMap.newKeySet();
  private final Set<BuildKey> replacedBuilds = ConcurrentHashMap.newKeySet();

  public DataDirectory(Path root, String clusterId, String serverId) {
    this(root, clusterId, serverId, DataDirectory::listEntries);
  }

  DataDirectory(Path root, String clusterId, String serverId, DirectoryLister lister) {
    this(root, clusterId, serverId, lister, new UnerasedMarkers(getIdentityFile(root)));
  }

  private DataDirectory(
      Path root,
      String clusterId,
      String serverId,
      DirectoryLister lister,
      UnerasedMarkers markers) {
    this.lister = lister;
    this.markers = markers;
    this.root = root;
    ledger = new FileLedger(root);
    this.clusterId = clusterId;
    this.serverId = serverId;
  }

  /** Initializes an empty directory, refuses one of another server, and returns the disk id. */
  public long initializeDirectory() throws IOException {
    return initializeDirectory(MountTable.SYSTEM);
  }

  long initializeDirectory(MountTable mounts) throws IOException {
    if (Files.notExists(getIdentityFile())) {
      mounts.checkMounted(root.toAbsolutePath().normalize());
      writeNewIdentity();
    }
    long diskId = readDiskId();
    copyIds = DirectoryOrigin.checkOrigin(this, diskId);
    requireIntactDirectory(getTablesDirectory(), null);
    createDirectory(getTablesDirectory());
    FilePermissions.restrictAccess(getTablesDirectory());
    FilePermissions.restrictAccess(root);
    return diskId;
  }

  /** Makes a copy a disk of its own. It gets no marker, because its original stays in service. */
  void replaceDiskId() throws IOException {
    writeNewIdentity();
    DirectoryOrigin.recordOrigin(root, readDiskId(), List.of());
  }

  /** Returns the {@link DirectoryOrigin#copyIds} that {@link #initializeDirectory} has found. */
  public List<Long> getCopyIds() {
    return copyIds;
  }

  /** Returns the disk id, or null if the directory is not initialized. */
  @Nullable Long findDiskId() throws IOException {
    return Files.notExists(getIdentityFile()) ? null : readDiskId();
  }

  /**
   * Returns the disk id at {@code root}, whichever server it belongs to, or null if it is
   * unreadable.
   */
  static @Nullable Long findStoredDiskId(Path root) {
    try {
      return new DataDirectory(root, "", "").readIdentity().diskId();
    } catch (IOException e) {
      return null;
    }
  }

  /** Throws unless the directory is initialized and belongs to this server. */
  long readDiskId() throws IOException {
    StoredIdentity identity = readIdentity();
    checkIdentity("format version", FORMAT_VERSION, identity.formatVersion());
    checkIdentity("cluster id", clusterId, identity.clusterId());
    checkIdentity("server id", serverId, identity.serverId());
    return identity.diskId();
  }

  DataDirectory withRoot(Path otherRoot) {
    return new DataDirectory(otherRoot, clusterId, serverId, lister, markers);
  }

  public Path getRoot() {
    return root;
  }

  public Path getIdentityFile() {
    return getIdentityFile(root);
  }

  static Path getIdentityFile(Path root) {
    return root.resolve("identity.json");
  }

  /** Returns the markers of all disks of the server. */
  UnerasedMarkers getMarkers() {
    return markers;
  }

  Path getWriteProbeFile() {
    return root.resolve("write-probe");
  }

  public Path getDownloadCapacityFile() {
    return root.resolve("staging-rate.json");
  }

  public Path getRoutingFile() {
    return root.resolve("routing.bin");
  }

  public Path getFile(FileKey file) {
    return getBuildDirectory(file.build()).resolve(file.getFileName());
  }

  /** Returns an unused path beside {@code file}. A restart deletes files with such names. */
  public Path createTemporaryPath(FileKey file, String extension) {
    String suffix = Long.toHexString(ThreadLocalRandom.current().nextLong());
    return getBuildDirectory(file.build())
        .resolve(file.getFileName() + "." + suffix + "." + extension);
  }

  /**
   * Lists the builds that have a directory, ledger entries or a marker, and determines the
   * directory of each.
   */
  public List<BuildKey> listBuilds() throws IOException {
    requireIntactDirectory(getTablesDirectory(), null);
    if (markers.isStoredIn(root)) {
      // The scan of another disk must not wait for a hung data directory.
      markers.synchronizeFiles();
    }
    Map<BuildKey, List<Path>> filesByBuild = new LinkedHashMap<>();
    corruptTables.clear();
    for (Path tableDirectory : listEntries(getTablesDirectory())) {
      String name = tableDirectory.getFileName().toString();
      String table = name.replace(REPLACEMENT_SUFFIX, "");
      if (checkCorruption(tableDirectory, null)) {
        corruptTables.add(table);
        continue;
      }
      for (Path directory : listEntries(tableDirectory)) {
        try {
          BuildKey build = new BuildKey(table, BuildId.parse(directory.getFileName().toString()));
          List<Path> files = filesByBuild.computeIfAbsent(build, _ -> new ArrayList<>());
          boolean isCorrupt = name.equals(table) && checkCorruption(directory, build);
          if (!isCorrupt) {
            files.addAll(listEntries(directory));
          }
          if (isCorrupt || !name.equals(table)) {
            replacedBuilds.add(build);
          }
        } catch (IllegalArgumentException e) {
          LOG.warn("Ignoring {}: {}", directory, e.getMessage());
        }
      }
    }
    Set<BuildKey> builds = new LinkedHashSet<>(filesByBuild.keySet());
    builds.addAll(ledger.listBuilds());
    for (BuildKey build : builds) {
      reconcileLedger(build, filesByBuild.getOrDefault(build, List.of()));
    }
    builds.addAll(markers.getBuilds());
    return List.copyOf(builds);
  }

  /** Notes that {@code file} exists, so that a scan notices if another program removes it. */
  public void registerFile(BuildKey build, Path file) {
    ledger.addEntries(build, List.of(file));
  }

  /** Deletes {@code file} if it exists. Any other way to delete it causes a marker. */
  public void deleteFile(BuildKey build, Path file) throws IOException {
    ledger.deleteFile(build, file);
  }

  /** Returns whether files may exist of builds that {@link #listBuilds} could not list. */
  public boolean mayHaveUnlistedBuilds() {
    return !corruptTables.isEmpty() || markers.hasMarkerForAllBuilds();
  }

  public List<Path> listFiles(BuildKey build) throws IOException {
    return lister.listEntries(getBuildDirectory(build));
  }

  /** Throws if the disk is not mounted, and so creates nothing beneath its mount point. */
  public synchronized void createBuildDirectory(BuildKey build) throws IOException {
    readDiskId();
    try {
      createDirectory(getBuildDirectory(build));
    } catch (IOException e) {
      if (Errno.isCorruptPath(e)) {
        // The inode has become corrupt since the scan. Later downloads use the other directory.
        markCorruptDirectory(getBuildDirectory(build), build);
        replacedBuilds.add(build);
      }
      throw e;
    }
  }

  public void syncBuildDirectory(BuildKey build) throws IOException {
    AtomicFiles.syncPath(getBuildDirectory(build));
  }

  /** Deletes the directories of a build, with their remaining files, and their parents if empty. */
  public synchronized void deleteBuildDirectory(BuildKey build) throws IOException {
    deleteDirectory(build, REPLACEMENT_SUFFIX);
    if (!corruptTables.contains(build.table())) {
      deleteDirectory(build, "");
    }
    replacedBuilds.remove(build);
    if (markers.getBuilds().contains(build)) {
      // After a failure the build stays reported, so its purge waits.
      throw new IOException("Files of the build may be in lost+found; see 'flipstore status'");
    }
    ledger.deleteBuild(build);
  }

  /** Adds a marker if the ledger has a partition that {@code files} lacks, and updates it. */
  private void reconcileLedger(BuildKey build, List<Path> files) throws IOException {
    List<Path> orphanedEntries = new ArrayList<>(ledger.findOrphanedEntries(build, files));
    if (!orphanedEntries.isEmpty()) {
      // An operation that hung with the disk may have created or renamed a file since the listing.
      orphanedEntries.retainAll(Set.copyOf(ledger.findOrphanedEntries(build, listFiles(build))));
    }
    if (orphanedEntries.isEmpty()
        || WriteProbeFile.wasWrittenWithoutLedger(getWriteProbeFile())
        || markLostFiles(build)) {
      ledger.deleteEntries(build, orphanedEntries);
    } else {
      ledger.addLossEntry(build);
    }
    ledger.addEntries(build, files);
  }

  /** Returns whether the marker is stored. A corrupt directory keeps the marker that it has. */
  private boolean markLostFiles(BuildKey build) throws IOException {
    // The files of a disk that was unmounted during the scan are not lost.
    readDiskId();
    return corruptTables.contains(build.table())
        ? markCorruptDirectory(getTablesDirectory().resolve(build.table()), null)
        : markCorruptDirectory(getBuildDirectory(build, ""), build);
  }

  private void deleteDirectory(BuildKey build, String tableSuffix) throws IOException {
    Path buildDirectory = getBuildDirectory(build, tableSuffix);
    requireIntactDirectory(buildDirectory, build);
    IOException failure = null;
    for (Path file : listEntries(buildDirectory)) {
      try {
        deleteFile(build, file);
      } catch (IOException e) {
        // A corrupt inode must not keep the other files.
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    Files.deleteIfExists(buildDirectory);
    Path tableDirectory = Objects.requireNonNull(buildDirectory.getParent());
    if (listEntries(tableDirectory).isEmpty()) {
      Files.deleteIfExists(tableDirectory);
    }
  }

  private Path getTablesDirectory() {
    return getTablesDirectory(root);
  }

  static Path getTablesDirectory(Path root) {
    return root.resolve("tables");
  }

  private Path getBuildDirectory(BuildKey build) {
    boolean isReplaced = replacedBuilds.contains(build) || corruptTables.contains(build.table());
    return getBuildDirectory(build, isReplaced ? REPLACEMENT_SUFFIX : "");
  }

  private Path getBuildDirectory(BuildKey build, String tableSuffix) {
    return getTablesDirectory()
        .resolve(build.table() + tableSuffix)
        .resolve(build.buildId().toString());
  }

  private void requireIntactDirectory(Path directory, @Nullable BuildKey build) throws IOException {
    if (checkCorruption(directory, build)) {
      throw new IOException(
          "Directory " + directory + " is corrupt, so its file system needs fsck");
    }
  }

  /**
   * Returns whether {@code directory} has a corrupt inode or a bad sector, and adds a marker if so.
   * Throws for any other failure, because that may be transient or affect the whole disk.
   *
   * @param build null if the directory may hold several builds
   */
  private boolean checkCorruption(Path directory, @Nullable BuildKey build) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        lister.listEntries(directory);
        return false;
      } catch (IOException e) {
        if (Errno.EIO.isCauseOf(e)) {
          // A bad sector fails each listing, while the disk answers the reads between them.
          verifyDiskResponds();
          if (attempt < BAD_SECTOR_ATTEMPT_COUNT) {
            continue;
          }
        } else if (!Errno.isCorruptPath(e)) {
          throw e;
        }
        ERRORS.warn("A directory is corrupt, so its file system needs fsck", e);
        markCorruptDirectory(directory, build);
        return true;
      }
    }
  }

  private void verifyDiskResponds() throws IOException {
    readDiskId();
    try {
      DirectFiles.readFirstBlock(getIdentityFile(), DirectFiles.DIRECT);
    } catch (IOException e) {
      if (Errno.EIO.isCauseOf(e)) {
        throw e;
      }
    } catch (UnsupportedOperationException e) {
      // The file system has no direct I/O, so only readDiskId tests the disk.
    }
  }

  private boolean markCorruptDirectory(Path directory, @Nullable BuildKey build) {
    return markers.addMarker(
        build,
        "Directory %s was found corrupt or has lost files. Run fsck on its file system unless it has run since, delete the files that fsck has moved to lost+found"
            .formatted(directory.toAbsolutePath().normalize()));
  }

  private void writeNewIdentity() throws IOException {
    long diskId = new SecureRandom().nextLong();
    AtomicFiles.write(
        getIdentityFile(),
        Json.toBytes(new StoredIdentity(FORMAT_VERSION, clusterId, serverId, diskId)));
  }

  private StoredIdentity readIdentity() throws IOException {
    try {
      return Json.parse(Files.readAllBytes(getIdentityFile()), StoredIdentity.class);
    } catch (IOException e) {
      throw new IOException("Cannot read " + getIdentityFile() + ": " + Errors.describe(e), e);
    }
  }

  private void checkIdentity(String field, Object expected, Object actual) throws IOException {
    if (!expected.equals(actual)) {
      throw new IOException(
          "Data directory %s has %s '%s', expected '%s'".formatted(root, field, actual, expected));
    }
  }

  static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    } catch (NoSuchFileException | NotDirectoryException e) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = Objects.requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectory(
          directory, PosixFilePermissions.asFileAttribute(FilePermissions.OWNER_ONLY));
      AtomicFiles.syncPath(parent);
    }
  }
}
