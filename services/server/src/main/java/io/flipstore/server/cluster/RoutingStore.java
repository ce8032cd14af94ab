package io.flipstore.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.witness.ServerWitness;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.runtime.Errno;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.storage.FileKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Applies routing updates and keeps the result on disk, which makes the server a witness for
 * coordinators that lost their state. Thread-safe.
 *
 * <pre>
 * 0       4        8                12         20
 * | magic | CRC32C | format version | revision | routing snapshot ... |
 * </pre>
 *
 * <p>The checksum covers all later bytes. The format version grows with the routing's feature
 * level, so that a release without that level refuses to start.
 */
public final class RoutingStore {
  private static final int MAGIC = 0x46535254; // "FSRT"
  private static final int BASE_FORMAT_VERSION = 1;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int VERSION_OFFSET = 8;
  private static final int REVISION_OFFSET = 12;
  private static final int SNAPSHOT_OFFSET = 20;
  private static final long MAX_STORE_DELAY_NANOS = SECONDS.toNanos(60);
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(RoutingStore.class));

  /**
   * The part of the routing that must be on disk before the server acts on it. Without the flips, a
   * lease override could serve a retired version, and pre-flip coordinator disks would pass the
   * start gate.
   */
  record CriticalState(long epoch, int featureLevel, List<CriticalVersion> versions) {}

  record CriticalVersion(
      String table,
      long version,
      BuildId buildId,
      VersionPhase phase,
      Map<String, Long> activeVersions) {}

  /**
   * The revision of the current routing, with its {@link RoutingLog#getDigests() digests}.
   *
   * @param isUnstored whether its critical state could not be written to disk
   */
  public record Position(long revision, List<Long> digests, boolean isUnstored) {}

  private record StoredRouting(ServerWitness witness, int featureLevel) {}

  /** Replaces a file atomically and durably. */
  @FunctionalInterface
  public interface DurableWriter {
    void writeFile(Path file, byte[] content) throws IOException;
  }

  private final Path file;

  /** Is written while {@link #file} has a corrupt inode, whose name only fsck can free. */
  private final Path replacementFile;

  private final DurableWriter writer;
  private final String clusterId;
  private final String serverId;
  private RoutingLog log = new RoutingLog(0);
  private long storedRevision;
  private int featureLevel;
  private long storedAtNanos;
  private boolean isUnstored;
  private @Nullable CriticalState storedState;

  public RoutingStore(Path file, DurableWriter writer, String clusterId, String serverId)
      throws IOException {
    this.file = file;
    replacementFile = Path.of(file + FileKey.REPLACEMENT_SUFFIX);
    this.writer = writer;
    this.clusterId = clusterId;
    this.serverId = serverId;
    StoredRouting stored = readNewestFile();
    storedRevision = stored.witness().revision();
    featureLevel = stored.featureLevel();
  }

  /**
   * Returns the routing after {@code updates}.
   *
   * @throws IOException if it is from another cluster, older than the stored routing, or of an
   *     unsupported feature level
   */
  synchronized Routing applyUpdates(List<byte[]> updates, long nowNanos) throws IOException {
    for (byte[] update : updates) {
      if (log.applyUpdate(update) == RoutingLog.Outcome.BASE_MISMATCH) {
        throw new IOException("A routing update does not follow revision " + getRevision());
      }
    }
    Routing routing = log.getRouting();
    if (routing.revision() < storedRevision || !routing.clusterId().equals(clusterId)) {
      log = new RoutingLog(0);
      throw new IOException(
          "Routing has cluster id '%s' and revision %d, expected '%s' and at least %d"
              .formatted(routing.clusterId(), routing.revision(), clusterId, storedRevision));
    }
    int level = routing.fields().getValue(Routing.FEATURE_LEVEL);
    if (level > FeatureLevels.MAX_LEVEL) {
      log = new RoutingLog(0);
      throw new IOException(
          FeatureLevels.describeRefusal("This server", FeatureLevels.MAX_LEVEL, level));
    }
    featureLevel = level;
    if (routing.revision() > storedRevision) {
      storeIfDue(routing, nowNanos);
    }
    return routing;
  }

  synchronized long getRevision() {
    return log.getRouting().revision();
  }

  public synchronized Position getPosition() {
    return new Position(getRevision(), log.getDigests(), isUnstored);
  }

  public synchronized long getHighestRevision() {
    return Math.max(storedRevision, getRevision());
  }

  /**
   * Returns the feature level of the newest routing that this process or an earlier one has seen.
   */
  public synchronized int getFeatureLevel() {
    return featureLevel;
  }

  public ServerWitness getRevisionWitness() {
    return createWitness(getHighestRevision(), new byte[0]);
  }

  /** Returns the newest routing that this process or an earlier one has seen. */
  public synchronized ServerWitness getWitness() throws IOException {
    return getRevision() == 0
        ? readNewestFile().witness()
        : createWitness(getRevision(), getSnapshot());
  }

  private void storeIfDue(Routing routing, long nowNanos) {
    CriticalState state = getCriticalState(routing);
    if (state.equals(storedState) && nowNanos - storedAtNanos < MAX_STORE_DELAY_NANOS) {
      isUnstored = false;
      return;
    }
    byte[] snapshot = getSnapshot();
    ByteBuffer content = ByteBuffer.allocate(SNAPSHOT_OFFSET + snapshot.length);
    content
        .putInt(0, MAGIC)
        .putInt(VERSION_OFFSET, BASE_FORMAT_VERSION + featureLevel)
        .putLong(REVISION_OFFSET, routing.revision())
        .put(SNAPSHOT_OFFSET, snapshot);
    content.putInt(CHECKSUM_OFFSET, computeChecksum(content.array()));
    try {
      writeFile(content.array());
      storedRevision = routing.revision();
      storedAtNanos = nowNanos;
      storedState = state;
    } catch (IOException e) {
      // A server with a full or hung disk must still follow the routing. The others remain as
      // witnesses.
      ERRORS.warn("Cannot write " + file, e);
    }
    isUnstored = !state.equals(storedState);
  }

  private void writeFile(byte[] content) throws IOException {
    try {
      writer.writeFile(file, content);
    } catch (IOException e) {
      if (!Errno.isCorruptPath(e)) {
        throw e;
      }
      writer.writeFile(replacementFile, content);
    }
  }

  private StoredRouting readNewestFile() throws IOException {
    StoredRouting usual = readFile(file);
    StoredRouting replacement = readFile(replacementFile);
    return replacement.witness().revision() > usual.witness().revision() ? replacement : usual;
  }

  private StoredRouting readFile(Path path) throws IOException {
    StoredRouting missing = new StoredRouting(createWitness(0, new byte[0]), 0);
    if (Files.notExists(path)) {
      return missing;
    }
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(path);
    } catch (IOException e) {
      if (!Errno.isCorruptPath(e) && !Errno.EIO.isCauseOf(e)) {
        throw e;
      }
      ERRORS.warn("Ignoring " + path + ", which is damaged on disk", e);
      return missing;
    }
    ByteBuffer content = ByteBuffer.wrap(bytes);
    if (bytes.length < SNAPSHOT_OFFSET
        || content.getInt(0) != MAGIC
        || content.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
      ERRORS.warn("Ignoring " + path + ": its header or checksum is invalid");
      return missing;
    }
    int formatVersion = content.getInt(VERSION_OFFSET);
    int level = formatVersion - BASE_FORMAT_VERSION;
    if (level < 0 || level > FeatureLevels.MAX_LEVEL) {
      throw new IOException(
          "%s has format version %d, expected %d to %d. Run a release that supports the cluster's feature level"
              .formatted(
                  path,
                  formatVersion,
                  BASE_FORMAT_VERSION,
                  BASE_FORMAT_VERSION + FeatureLevels.MAX_LEVEL));
    }
    return new StoredRouting(
        createWitness(
            content.getLong(REVISION_OFFSET),
            Arrays.copyOfRange(bytes, SNAPSHOT_OFFSET, bytes.length)),
        level);
  }

  private ServerWitness createWitness(long revision, byte[] snapshot) {
    return new ServerWitness(clusterId, serverId, revision, snapshot, FeatureLevels.MAX_LEVEL);
  }

  private byte[] getSnapshot() {
    return log.getUpdatesSince(0).getFirst();
  }

  private static CriticalState getCriticalState(Routing routing) {
    List<CriticalVersion> versions = new ArrayList<>();
    for (TableRouting table : routing.tables().values()) {
      for (VersionRouting version : table.versions()) {
        versions.add(
            new CriticalVersion(
                table.name(),
                version.version(),
                version.buildId(),
                version.phase(),
                table.activeVersions()));
      }
    }
    return new CriticalState(
        Routing.getEpoch(routing.revision()),
        routing.fields().getValue(Routing.FEATURE_LEVEL),
        versions);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, VERSION_OFFSET, bytes.length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
