package io.flipstore.server.storage;

import io.flipstore.protocol.BuildId;
import io.flipstore.service.AtomicFiles;
import io.flipstore.service.ByteSize;
import io.flipstore.service.Errors;
import io.flipstore.service.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
 * The layout and identity of a server's data directory. Thread-safe.
 *
 * <pre>
 * identity.json                              format version, cluster id, server id, disk id
 * routing.bin                                see RoutingStore
 * tables/TABLE/BUILD_ID/manifest.json
 * tables/TABLE/BUILD_ID/00000.partition      verified and synced before it got this name
 * tables/TABLE/BUILD_ID/*.partial, *.deleted being downloaded or deleted
 * </pre>
 */
public final class DataDirectory {
  private static final int FORMAT_VERSION = 1;

  /** Left free for the routing file, manifests and logs. */
  private static final long RESERVED_BYTES = 64L << 20;

  /** For file systems that report a size of 0, such as ramfs and some FUSE mounts. */
  private static final long ASSUMED_CAPACITY_BYTES = 1L << 40;

  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  record StoredIdentity(int formatVersion, String clusterId, String serverId, long diskId) {}

  private final Path root;
  private final FileStore fileStore;
  private final boolean reportsCapacity;
  private final long maxUsedBytes;
  private final long diskId;

  /** Initializes an empty directory, and refuses one that belongs to another server. */
  public DataDirectory(
      Path root, String clusterId, String serverId, @Nullable ByteSize maxDiskUsage)
      throws IOException {
    this.root = root;
    fileStore = Files.getFileStore(root);
    reportsCapacity = fileStore.getTotalSpace() > 0;
    maxUsedBytes = maxDiskUsage == null ? Long.MAX_VALUE : maxDiskUsage.bytes();
    if (Files.notExists(getIdentityFile())) {
      AtomicFiles.write(
          getIdentityFile(),
          Json.toBytes(
              new StoredIdentity(
                  FORMAT_VERSION, clusterId, serverId, new SecureRandom().nextLong())));
    }
    StoredIdentity identity = readIdentity();
    checkIdentity("format version", FORMAT_VERSION, identity.formatVersion());
    checkIdentity("cluster id", clusterId, identity.clusterId());
    checkIdentity("server id", serverId, identity.serverId());
    diskId = identity.diskId();
    createDirectory(getTablesDirectory());
  }

  public long getDiskId() {
    return diskId;
  }

  public Path getIdentityFile() {
    return root.resolve("identity.json");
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

  /** Returns the space for more partition files, given the size of the present ones. */
  public long getFreeBytes(long usedBytes) {
    try {
      long usableBytes =
          reportsCapacity ? fileStore.getUsableSpace() : ASSUMED_CAPACITY_BYTES - usedBytes;
      return Math.max(0, Math.min(usableBytes - RESERVED_BYTES, maxUsedBytes - usedBytes));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the free space of " + root, e);
    }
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

  public synchronized void createBuildDirectory(BuildKey build) throws IOException {
    createDirectory(getBuildDirectory(build));
  }

  /** Gives a verified and synced file its final name, durably. */
  public void commitFile(Path partialFile, FileKey file) throws IOException {
    Files.move(partialFile, getFile(file), StandardCopyOption.ATOMIC_MOVE);
    AtomicFiles.syncPath(getBuildDirectory(file.build()));
  }

  /** Deletes the directory of a build, with its remaining files, and that of its table if empty. */
  public synchronized void deleteBuildDirectory(BuildKey build) throws IOException {
    for (Path file : listFiles(build)) {
      Files.deleteIfExists(file);
    }
    Files.deleteIfExists(getBuildDirectory(build));
    Path tableDirectory = getTablesDirectory().resolve(build.table());
    if (listEntries(tableDirectory).isEmpty()) {
      Files.deleteIfExists(tableDirectory);
    }
  }

  private Path getTablesDirectory() {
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
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = Objects.requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectory(directory);
      AtomicFiles.syncPath(parent);
    }
  }
}
