package io.flipstore.server.storage;

import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.FilePermissions;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
 * write-probe                                one block, see Volume
 * routing.bin                                see RoutingStore
 * staging-rate.json                          see DownloadCapacity
 * tables/TABLE/BUILD_ID/manifest.json
 * tables/TABLE/BUILD_ID/00000.partition      verified and synced before it got this name
 * tables/TABLE/BUILD_ID/*.replacement        the same, if the usual name cannot be replaced
 * tables/TABLE/BUILD_ID/*.partial, *.deleted being downloaded or deleted
 * </pre>
 */
public final class DataDirectory {
  private static final int FORMAT_VERSION = 1;

  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  record StoredIdentity(int formatVersion, String clusterId, String serverId, long diskId) {}

  private final Path root;
  private final String clusterId;
  private final String serverId;

  public DataDirectory(Path root, String clusterId, String serverId) {
    this.root = root;
    this.clusterId = clusterId;
    this.serverId = serverId;
  }

  /** Initializes an empty directory, refuses one of another server, and returns the disk id. */
  public long initializeDirectory() throws IOException {
    if (Files.notExists(getIdentityFile())) {
      AtomicFiles.write(
          getIdentityFile(),
          Json.toBytes(
              new StoredIdentity(
                  FORMAT_VERSION, clusterId, serverId, new SecureRandom().nextLong())));
    }
    long diskId = readDiskId();
    createDirectory(getTablesDirectory());
    FilePermissions.restrictAccess(getTablesDirectory());
    FilePermissions.restrictAccess(root);
    return diskId;
  }

  /** Returns the disk id, or null if the directory is not initialized. */
  @Nullable Long findDiskId() throws IOException {
    return Files.notExists(getIdentityFile()) ? null : readDiskId();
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
    return new DataDirectory(otherRoot, clusterId, serverId);
  }

  public Path getRoot() {
    return root;
  }

  public Path getIdentityFile() {
    return root.resolve("identity.json");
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

  public List<BuildKey> listBuilds() throws IOException {
    List<BuildKey> builds = new ArrayList<>();
    for (Path tableDirectory : listEntries(getTablesDirectory())) {
      for (Path directory : listEntries(tableDirectory)) {
        try {
          builds.add(
              new BuildKey(
                  tableDirectory.getFileName().toString(),
                  BuildId.parse(directory.getFileName().toString())));
        } catch (IllegalArgumentException e) {
          LOG.warn("Ignoring {}: {}", directory, e.getMessage());
        }
      }
    }
    return builds;
  }

  public List<Path> listFiles(BuildKey build) throws IOException {
    return listEntries(getBuildDirectory(build));
  }

  /** Throws if the disk is not mounted, and so creates nothing beneath its mount point. */
  public synchronized void createBuildDirectory(BuildKey build) throws IOException {
    readDiskId();
    createDirectory(getBuildDirectory(build));
  }

  public void syncBuildDirectory(BuildKey build) throws IOException {
    AtomicFiles.syncPath(getBuildDirectory(build));
  }

  /** Deletes the directory of a build, with its remaining files, and that of its table if empty. */
  public synchronized void deleteBuildDirectory(BuildKey build) throws IOException {
    IOException failure = null;
    for (Path file : listFiles(build)) {
      try {
        Files.deleteIfExists(file);
      } catch (IOException e) {
        // A corrupt inode must not keep the other files.
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    Files.deleteIfExists(getBuildDirectory(build));
    Path tableDirectory = getTablesDirectory().resolve(build.table());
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
    return getTablesDirectory().resolve(build.table()).resolve(build.buildId().toString());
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

  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    } catch (NoSuchFileException | NotDirectoryException e) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getCause());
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
