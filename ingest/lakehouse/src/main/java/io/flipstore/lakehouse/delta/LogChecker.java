package io.flipstore.lakehouse.delta;

import static java.util.stream.Collectors.toSet;

import io.delta.kernel.TableManager;
import io.delta.kernel.data.Row;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.SnapshotImpl;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.internal.checksum.CRCInfo;
import io.delta.kernel.internal.snapshot.LogSegment;
import io.delta.kernel.internal.util.FileNames;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import io.flipstore.input.InputException;
import io.flipstore.lakehouse.storage.SeekableFileStream;
import io.flipstore.lakehouse.storage.TableStorage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32;

/**
 * Detects a truncated JSON file in a Delta log. Such a file has no end marker, so Kernel reads it
 * as having fewer actions. Each fact that can show the truncation is optional: the version checksum
 * file, Hadoop's checksum file, and the commit's {@link CommitActions metrics}.
 */
record LogChecker(DeltaEngine engine, String location) {
  private static final int HADOOP_CHECKSUM_MAGIC = 0x63726300; // "crc\0"

  /** The totals of a version's data files, which its checksum file also has. */
  static final class FileTotals {
    private final Set<String> paths = new HashSet<>();
    private long sizeBytes;
    private long deletedRowCount;

    void addFile(Row scanFile) throws InputException {
      FileStatus file = InternalScanFileUtils.getAddFileStatus(scanFile);
      if (!paths.add(file.getPath())) {
        throw new InputException(
            file.getPath() + ": the log adds the file twice, so a commit lacks a remove action");
      }
      DeletionVectorDescriptor vector =
          InternalScanFileUtils.getDeletionVectorDescriptorFromRow(scanFile);
      sizeBytes += file.getSize();
      deletedRowCount += vector == null ? 0 : vector.getCardinality();
    }
  }

  /** Throws {@link InputException} if a recorded fact contradicts the log of {@code snapshot}. */
  void checkLog(SnapshotImpl snapshot, FileTotals totals) throws IOException {
    LogSegment segment = snapshot.getLogSegment();
    for (FileStatus commit : segment.getDeltas()) {
      if (commit.getSize() == 0) {
        throw new InputException(commit.getPath() + ": the commit is empty, so the log is damaged");
      }
    }
    long verifiedVersion =
        verifyTotals(snapshot, totals) ? snapshot.getVersion() : verifyEarlierVersion(segment);
    Set<String> fileNames =
        engine.storage().listFiles(segment.getLogPath().toString()).stream()
            .map(TableStorage.Entry::name)
            .collect(toSet());
    for (FileStatus checkpoint : segment.getCheckpoints()) {
      if (checkpoint.getPath().endsWith(".json")) {
        verifyHadoopChecksum(checkpoint, fileNames);
      }
    }
    for (FileStatus commit : segment.getDeltas()) {
      if (!verifyHadoopChecksum(commit, fileNames)) {
        checkMetrics(commit, FileNames.deltaVersion(commit.getPath()) <= verifiedVersion);
      }
    }
  }

  /** Returns false if the version of {@code snapshot} has no checksum file. */
  private boolean verifyTotals(SnapshotImpl snapshot, FileTotals totals) throws InputException {
    CRCInfo checksum = snapshot.getCurrentCrcInfo().orElse(null);
    if (checksum == null) {
      return false;
    }
    long version = snapshot.getVersion();
    checkTotal(version, "data files", totals.paths.size(), checksum.getNumFiles());
    checkTotal(version, "bytes of data files", totals.sizeBytes, checksum.getTableSizeBytes());
    checkTotal(
        version,
        "deleted rows",
        totals.deletedRowCount,
        checksum.getNumDeletedRecords().orElse(totals.deletedRowCount));
    return true;
  }

  private void checkTotal(long version, String unit, long actual, long expected)
      throws InputException {
    if (actual != expected) {
      throw new InputException(
          "%s: version %d has %d %s in its log, but %d in its checksum file, so one of them is damaged"
              .formatted(location, version, actual, unit, expected));
    }
  }

  /** Verifies the last earlier version that has a checksum file, and returns it, or else -1. */
  private long verifyEarlierVersion(LogSegment segment) throws IOException {
    Optional<Long> version =
        segment
            .getLastSeenChecksum()
            .map(file -> FileNames.checksumVersion(file.getPath()))
            .filter(candidate -> candidate < segment.getVersion())
            .filter(candidate -> candidate >= segment.getCheckpointVersionOpt().orElse(0L));
    if (version.isEmpty()) {
      return -1;
    }
    SnapshotImpl earlier =
        (SnapshotImpl) TableManager.loadSnapshot(location).atVersion(version.get()).build(engine);
    FileTotals totals = new FileTotals();
    try (CloseableIterator<Row> scanFiles =
        Utils.intoRows(earlier.getScanBuilder().build().getScanFiles(engine))) {
      while (scanFiles.hasNext()) {
        totals.addFile(scanFiles.next());
      }
    }
    return verifyTotals(earlier, totals) ? version.get() : -1;
  }

  /** With a verified file count, a commit can lack add actions only with as many remove actions. */
  private void checkMetrics(FileStatus commit, boolean isFileCountVerified) throws IOException {
    CommitActions actions =
        CommitActions.readActions(engine.storage().getFile(commit.getPath(), commit.getSize()));
    if (isFileCountVerified
        ? actions.lacksAddActions() && actions.lacksRemoveActions()
        : actions.lacksAddActions() || actions.lacksRemoveActions()) {
      throw new InputException(
          "%s: the commit has fewer %s actions than its operationMetrics record, so it is truncated"
              .formatted(commit.getPath(), actions.lacksAddActions() ? "add" : "remove"));
    }
  }

  /**
   * Hadoop's local file system writes {@code .NAME.crc}: a magic number, a chunk size, and a CRC-32
   * of each chunk. Returns false if {@code fileNames} has no such file, or it has another format.
   */
  private boolean verifyHadoopChecksum(FileStatus file, Set<String> fileNames) throws IOException {
    int nameIndex = file.getPath().lastIndexOf('/') + 1;
    String checksumName = "." + file.getPath().substring(nameIndex) + ".crc";
    if (!fileNames.contains(checksumName)) {
      return false;
    }
    ByteBuffer expected;
    try (InputStream input = openFile(file.getPath().substring(0, nameIndex) + checksumName, 0)) {
      expected = ByteBuffer.wrap(input.readAllBytes());
    }
    if (expected.remaining() < 2 * Integer.BYTES || expected.getInt() != HADOOP_CHECKSUM_MAGIC) {
      return false;
    }
    int chunkBytes = expected.getInt();
    boolean isIntact =
        chunkBytes > 0
            && expected.remaining() == Math.ceilDiv(file.getSize(), chunkBytes) * Integer.BYTES;
    try (InputStream input = openFile(file.getPath(), file.getSize())) {
      while (isIntact && expected.hasRemaining()) {
        CRC32 checksum = new CRC32();
        checksum.update(input.readNBytes(chunkBytes));
        isIntact = (int) checksum.getValue() == expected.getInt();
      }
    }
    if (!isIntact) {
      throw new InputException(
          "%s: the file does not match Hadoop's checksum file %s, so one of them is damaged"
              .formatted(file.getPath(), checksumName));
    }
    return true;
  }

  private InputStream openFile(String path, long knownSizeBytes) throws IOException {
    return new SeekableFileStream(engine.storage().getFile(path, knownSizeBytes));
  }
}
