package io.flipstore.builder;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.flipstore.builder.BuildProgress.Phase;
import io.flipstore.builder.ExportWriter.BinaryFieldException;
import io.flipstore.format.ContentDigest;
import io.flipstore.format.HashedRecord;
import io.flipstore.format.Manifest;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.input.reader.FileSource;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.partitioner.HashRange;
import io.flipstore.partitioner.Interrupts;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes a build as one file that builds to the same content digest without any option.
 *
 * <p>The writers do not duplicate the input readers' rules on ambiguous rows. The exporter reads
 * its file back with those readers, and gives it its name only if the digest matches.
 */
public final class BuildExporter {
  private final BlobStore store;
  private final Manifest manifest;
  private final BuildProgress progress;

  public BuildExporter(BlobStore store, Manifest manifest, BuildProgress progress) {
    this.store = store;
    this.manifest = manifest;
    this.progress = progress;
  }

  /**
   * Creates or replaces {@code output} atomically, and returns its number of rows. Suppressed keys
   * are left out. A failure leaves it unchanged.
   */
  public long exportBuild(Path output, ExportFormat format) throws IOException {
    SuppressionList suppressed = new SuppressionStore(store, manifest.table()).readCurrentList();
    try (StagingDirectory directory = new StagingDirectory(output)) {
      Path file = directory.getPath().resolve("export" + format.getExtension());
      ContentDigest digest = writeFile(file, format, suppressed);
      verifyFile(file, format, digest);
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.force(true);
      }
      Files.move(file, output, ATOMIC_MOVE);
      return digest.getRecordCount();
    }
  }

  /** A Parquet column is text until one of its fields is not, which restarts the file. */
  private ContentDigest writeFile(Path file, ExportFormat format, SuppressionList suppressed)
      throws IOException {
    Set<String> binaryColumns = new HashSet<>();
    while (true) {
      try (ExportWriter writer =
          switch (format) {
            case CSV -> new CsvExportWriter(file);
            case JSONL -> new JsonLinesExportWriter(file);
            case PARQUET -> new ParquetExportWriter(file, binaryColumns);
          }) {
        return writeRecords(writer, suppressed);
      } catch (BinaryFieldException e) {
        if (format != ExportFormat.PARQUET) {
          throw createRefusal(format, String.valueOf(e.getMessage()), e);
        }
        binaryColumns.add(e.getColumn());
        Files.deleteIfExists(file);
      }
    }
  }

  private ContentDigest writeRecords(ExportWriter writer, SuppressionList suppressed)
      throws IOException {
    AtomicLong writtenCount = new AtomicLong();
    double recordCount = Math.max(1, manifest.getRecordCount());
    return Workers.runInParallel(
            1,
            1,
            () -> {
              ContentDigest digest = new ContentDigest();
              try (BuildScanner records = new BuildScanner(store, manifest, HashRange.ALL)) {
                for (HashedRecord record; (record = records.readRecord()) != null; ) {
                  if (suppressed.containsKey(record.getKey())) {
                    continue;
                  }
                  writer.writeRow(record.getKey(), record.getValue());
                  digest.addRecord(record);
                  writtenCount.lazySet(digest.getRecordCount());
                }
              }
              return digest;
            },
            () -> progress.reportProgress(Phase.WRITING, writtenCount.get() / recordCount))
        .getFirst();
  }

  private void verifyFile(Path file, ExportFormat format, ContentDigest expected)
      throws IOException {
    List<ContentDigest> digests;
    try {
      digests = digestFile(file);
    } catch (InputException e) {
      String problem = String.valueOf(e.getMessage()).replace(file.toString(), "export");
      throw createRefusal(format, "a build would refuse the file:\n" + problem, e);
    }
    if (digests.stream().mapToLong(ContentDigest::getSum).sum() != expected.getSum()
        || digests.stream().mapToLong(ContentDigest::getRecordCount).sum()
            != expected.getRecordCount()) {
      throw createRefusal(format, "a build would read other rows from the file", null);
    }
  }

  /** Returns the digest of each thread's records. */
  private List<ContentDigest> digestFile(Path file) throws IOException {
    int threadCount =
        BuildSettings.DEFAULTS.reserveRecordMemory(Limits.MAX_VALUE_BYTES).getWorkerCount();
    try (RecordSource source =
            FileSource.open(
                List.of(file.toString()), InputSettings.DEFAULTS, BlobStoreSettings.DEFAULTS);
        SplitReader reader = source.openReader(file.resolveSibling(""))) {
      List<ContentDigest> digests =
          Workers.runInParallel(
              1,
              threadCount,
              () -> digestSplits(reader),
              () -> progress.reportProgress(Phase.VERIFYING, reader.getProgress()));
      reader.checkComplete();
      return digests;
    }
  }

  private static ContentDigest digestSplits(SplitReader reader) throws IOException {
    ContentDigest digest = new ContentDigest();
    RecordSink sink =
        (key, keyOffset, keyLength, value, valueOffset, valueLength, _) ->
            digest.addRecord(key, keyOffset, keyLength, value, valueOffset, valueLength);
    while (reader.readNextSplit(sink)) {
      Interrupts.checkInterrupt();
    }
    return digest;
  }

  private IOException createRefusal(ExportFormat format, String reason, @Nullable Exception cause) {
    return new IOException(
        "Cannot export build %s exactly as %s, because %s"
                .formatted(manifest.buildId(), format.getExtension(), reason)
            + (format == ExportFormat.PARQUET
                ? ""
                : "\nExport it as Parquet (.parquet), which holds any key and value"),
        cause);
  }
}
