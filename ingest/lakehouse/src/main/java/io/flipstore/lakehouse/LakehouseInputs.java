package io.flipstore.lakehouse;

import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.RecordSource;
import io.flipstore.input.file.BucketStores;
import io.flipstore.input.reader.TableSource;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.input.table.TableSnapshot;
import io.flipstore.lakehouse.delta.DeltaSnapshots;
import io.flipstore.lakehouse.iceberg.IcebergSnapshots;
import io.flipstore.lakehouse.iceberg.MetadataFiles;
import io.flipstore.lakehouse.storage.TableFailures;
import io.flipstore.lakehouse.storage.TableStorage;
import io.flipstore.objectstore.BlobAccessDeniedException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Opens a Delta Lake or Iceberg table as the input of a build.
 *
 * <p>Delta Kernel and Iceberg decide which files and rows form a snapshot, and the builder's own
 * Parquet reader reads them, so a value has the same bytes as from a plain file. No class of either
 * library is loaded unless the input is such a table.
 */
public final class LakehouseInputs {
  private static final String DELTA_LOG = "_delta_log";

  private LakehouseInputs() {}

  /**
   * Returns the records of the table that {@code inputs} names as its only element, or empty if it
   * names none.
   *
   * @throws InputException if the snapshot cannot be read, or {@code selection} is not the default
   *     and there is no table
   */
  public static Optional<RecordSource> openTable(
      List<String> inputs,
      SnapshotSelection selection,
      InputSettings settings,
      BucketStores.BucketOpener bucketOpener,
      LiveManifestLookup liveManifest)
      throws IOException {
    Optional<RecordSource> source = Optional.empty();
    if (inputs.size() == 1 && !inputs.get(0).isEmpty()) {
      TableStorage storage = new TableStorage(inputs.get(0), bucketOpener);
      try {
        Optional<TableSnapshot> snapshot = findSnapshot(storage, selection);
        if (snapshot.isPresent()) {
          source =
              Optional.of(new TableSource(snapshot.get(), settings, liveManifest, storage::close));
        }
      } finally {
        if (source.isEmpty()) {
          storage.close();
        }
      }
    }
    if (source.isEmpty() && !selection.equals(SnapshotSelection.CURRENT)) {
      throw new InputException(
          "--snapshot and --newest-metadata need a Delta Lake or Iceberg table as the only input");
    }
    return source;
  }

  private static Optional<TableSnapshot> findSnapshot(
      TableStorage storage, SnapshotSelection selection) throws IOException {
    String location = storage.getInputLocation();
    boolean isDelta;
    Optional<String> metadataFile;
    try {
      // A Delta Lake table that also has Iceberg metadata writes that later.
      isDelta = storage.hasEntries(location + "/" + DELTA_LOG);
      metadataFile =
          isDelta
              ? Optional.empty()
              : MetadataFiles.findCurrentFile(storage, location, selection.usesNewestMetadata());
    } catch (BlobAccessDeniedException e) {
      return Optional.empty(); // Permissions are often limited to the named object.
    }
    if (!isDelta && metadataFile.isEmpty()) {
      return Optional.empty();
    }
    storage.useLongRetries();
    try {
      return Optional.of(
          isDelta
              ? DeltaSnapshots.readSnapshot(storage, location, selection.name())
              : IcebergSnapshots.readSnapshot(storage, metadataFile.get(), selection.name()));
    } catch (IOException | RuntimeException e) {
      throw TableFailures.describeFailure(
          location + ": cannot read the " + (isDelta ? "Delta Lake" : "Iceberg") + " table", e);
    }
  }
}
