package io.flipstore.coordinator.zookeeper;

import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.coordinator.ensemble.DiskImage;
import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.TlsSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * The ZooKeeper directory of this coordinator. A replaced database stays in {@code
 * zookeeper.previous} until the next replacement. Thread-safe.
 */
public final class EmbeddedZooKeeper implements ConsensusEngine {
  private static final String FILES_DIRECTORY = "version-2";
  private static final int RETAINED_SNAPSHOT_COUNT = 3;

  static {
    ZooKeeperProperties.applyDefaults();
  }

  private final Path dataDirectory;
  private final Path directory;
  private final String clusterId;

  public EmbeddedZooKeeper(Path dataDirectory, String clusterId) {
    this.dataDirectory = dataDirectory;
    this.clusterId = clusterId;
    directory = dataDirectory.resolve("zookeeper");
  }

  @Override
  public synchronized Optional<DiskImage> readImage() throws IOException {
    if (!Files.isDirectory(directory.resolve(FILES_DIRECTORY))) {
      return Optional.empty();
    }
    // The epoch is read before the logs, so that it never claims history that they lack.
    long storedEpoch = readEpoch(QuorumPeer.CURRENT_EPOCH_FILENAME);
    MemberDatabase database = readDatabase();
    if (database == null) {
      return Optional.empty();
    }
    long currentEpoch = Math.max(storedEpoch, database.getLastEpoch());
    long acceptedEpoch = Math.max(currentEpoch, readEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME));
    return Optional.of(database.encodeImage(clusterId, currentEpoch, acceptedEpoch));
  }

  @Override
  public DiskImage createImage(ClusterState state, long epoch) throws IOException {
    return MemberDatabase.createFromState(clusterId, epoch, state)
        .encodeImage(clusterId, epoch, epoch);
  }

  @Override
  public synchronized void installImage(DiskImage image) throws IOException {
    Path newDirectory = dataDirectory.resolve("zookeeper.new");
    FileUtils.deleteDirectory(newDirectory.toFile());
    MemberDatabase.decodeImage(image).writeDirectory(newDirectory);
    writeEpochs(newDirectory, image.summary().currentEpoch(), image.summary().acceptedEpoch());
    AtomicFiles.syncPath(newDirectory);
    if (Files.exists(directory)) {
      Path previousDirectory = dataDirectory.resolve("zookeeper.previous");
      FileUtils.deleteDirectory(previousDirectory.toFile());
      Files.move(directory, previousDirectory, StandardCopyOption.ATOMIC_MOVE);
    }
    Files.move(newDirectory, directory, StandardCopyOption.ATOMIC_MOVE);
    AtomicFiles.syncPath(dataDirectory);
  }

  @Override
  public synchronized void setEpochs(long currentEpoch, long acceptedEpoch) throws IOException {
    writeEpochs(directory, currentEpoch, Math.max(currentEpoch, acceptedEpoch));
  }

  @Override
  public synchronized void deleteOldFiles() throws IOException {
    PurgeTxnLog.purge(directory.toFile(), directory.toFile(), RETAINED_SNAPSHOT_COUNT);
  }

  @Override
  public Member startMember(
      Ensemble ensemble,
      @Nullable Supplier<TlsSettings.Contents> tls,
      boolean listensOnAllAddresses)
      throws IOException {
    return new ZooKeeperMember(ensemble, this, tls, listensOnAllAddresses);
  }

  @Override
  public long getEpoch(long zxid) {
    return ZxidUtils.getEpochFromZxid(zxid);
  }

  @Override
  public void reloadCertificate(Supplier<TlsSettings.Contents> tls) {
    try {
      ZooKeeperProperties.writeIdentity(tls, dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path getDataDirectory() {
    return dataDirectory;
  }

  String getClusterId() {
    return clusterId;
  }

  FileTxnSnapLog openFiles() throws IOException {
    return new FileTxnSnapLog(directory.toFile(), directory.toFile());
  }

  // ZooKeeper's reader deletes an empty last log, which a running member may have just created.
  // Reading through symbolic links means that it can delete only a link.
  private @Nullable MemberDatabase readDatabase() throws IOException {
    Path linkDirectory = dataDirectory.resolve("zookeeper.links");
    FileUtils.deleteDirectory(linkDirectory.toFile());
    Path links = Files.createDirectories(linkDirectory.resolve(FILES_DIRECTORY));
    try (Stream<Path> files = Files.list(directory.resolve(FILES_DIRECTORY))) {
      for (Path file : files.toList()) {
        Files.createSymbolicLink(links.resolve(file.getFileName()), links.relativize(file));
      }
      return MemberDatabase.readDirectory(linkDirectory);
    } catch (RuntimeException e) {
      // A snapshot is parsed before its checksum is compared.
      throw new IOException("The database in " + directory + " is corrupt: " + e, e);
    } finally {
      FileUtils.deleteDirectory(linkDirectory.toFile());
    }
  }

  private long readEpoch(String fileName) throws IOException {
    Path file = directory.resolve(FILES_DIRECTORY).resolve(fileName);
    try {
      return Long.parseLong(Files.readString(file).strip());
    } catch (NumberFormatException e) {
      throw new IOException(file + " does not contain an epoch number", e);
    }
  }

  private static void writeEpochs(Path target, long currentEpoch, long acceptedEpoch)
      throws IOException {
    Path files = target.resolve(FILES_DIRECTORY);
    AtomicFiles.writeString(
        files.resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME), Long.toString(acceptedEpoch));
    AtomicFiles.writeString(
        files.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME), Long.toString(currentEpoch));
  }
}
