package io.flipstore.lakehouse.delta;

import io.delta.kernel.Snapshot;
import io.delta.kernel.SnapshotBuilder;
import io.delta.kernel.TableManager;
import io.delta.kernel.data.Row;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.SnapshotImpl;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.internal.deletionvectors.DeletionVectorUtils;
import io.delta.kernel.internal.util.ColumnMapping;
import io.delta.kernel.internal.util.ColumnMapping.ColumnMappingMode;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.types.StructField;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import io.flipstore.format.InputSnapshot;
import io.flipstore.input.InputException;
import io.flipstore.input.table.TableFile;
import io.flipstore.input.table.TableSchema;
import io.flipstore.input.table.TableSnapshot;
import io.flipstore.lakehouse.storage.TableFailures;
import io.flipstore.lakehouse.storage.TableStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lists the files of a Delta Lake version with Delta Kernel, which refuses unknown features. */
public final class DeltaSnapshots {
  static {
    // Kernel warns about every table that has no checkpoint yet.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.io.delta", "error");
  }

  private final DeltaEngine engine;
  private final Snapshot snapshot;
  private final ColumnMappingMode mappingMode;
  private final TableSchema schema;

  private DeltaSnapshots(DeltaEngine engine, Snapshot snapshot) {
    this.engine = engine;
    this.snapshot = snapshot;
    mappingMode = ColumnMapping.getColumnMappingMode(snapshot.getTableProperties());
    schema = DeltaSchemas.convertSchema(snapshot.getSchema(), mappingMode);
  }

  /** Reads {@code version} of the table at {@code location}, or its latest if that is null. */
  public static TableSnapshot readSnapshot(
      TableStorage storage, String location, @Nullable String version) throws IOException {
    SnapshotBuilder builder = TableManager.loadSnapshot(location);
    if (version != null) {
      if (!version.matches("[0-9]{1,18}")) {
        throw new InputException(
            "--snapshot must be a version number for a Delta Lake table, but is '" + version + "'");
      }
      builder = builder.atVersion(Long.parseLong(version));
    }
    DeltaEngine engine = new DeltaEngine(storage);
    DeltaSnapshots reader = new DeltaSnapshots(engine, builder.build(engine));
    LogChecker.FileTotals totals = new LogChecker.FileTotals();
    List<TableFile> files = reader.listFiles(totals);
    new LogChecker(engine, location).checkLog((SnapshotImpl) reader.snapshot, totals);
    return new TableSnapshot(
        new InputSnapshot("delta", location, Long.toString(reader.snapshot.getVersion())),
        reader.schema,
        files);
  }

  private List<TableFile> listFiles(LogChecker.FileTotals totals) throws IOException {
    List<TableFile> files = new ArrayList<>();
    try (CloseableIterator<Row> scanFiles =
        Utils.intoRows(snapshot.getScanBuilder().build().getScanFiles(engine))) {
      while (scanFiles.hasNext()) {
        Row scanFile = scanFiles.next();
        totals.addFile(scanFile);
        FileStatus status = InternalScanFileUtils.getAddFileStatus(scanFile);
        files.add(
            new TableFile(
                engine.storage().getFile(status.getPath(), status.getSize()),
                schema,
                parsePartitionValues(InternalScanFileUtils.getPartitionValues(scanFile)),
                createDeleteLoader(
                    status.getPath(),
                    InternalScanFileUtils.getDeletionVectorDescriptorFromRow(scanFile))));
      }
    }
    return files;
  }

  private Map<Integer, @Nullable Object> parsePartitionValues(Map<String, String> texts) {
    Map<String, String> textsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    textsByName.putAll(texts);
    Map<Integer, @Nullable Object> valuesById = new HashMap<>();
    List<String> partitionNames = snapshot.getPartitionColumnNames();
    for (int index = 0; index < schema.columns().size(); index++) {
      StructField field = snapshot.getSchema().at(index);
      if (partitionNames.stream().anyMatch(field.getName()::equalsIgnoreCase)) {
        valuesById.put(
            schema.columns().get(index).id(),
            DeltaSchemas.parsePartitionValue(
                field.getDataType(),
                textsByName.get(DeltaSchemas.getPhysicalName(field, mappingMode))));
      }
    }
    return valuesById;
  }

  private TableFile.DeleteLoader createDeleteLoader(
      String dataFile, @Nullable DeletionVectorDescriptor vector) {
    if (vector == null) {
      return TableFile.DeleteLoader.NONE;
    }
    return () -> {
      try {
        return DeletionVectorUtils.loadNewDvAndBitmap(engine, snapshot.getPath(), vector)._2
            ::contains;
      } catch (RuntimeException e) {
        throw TableFailures.describeFailure(dataFile + ": cannot read its deletion vector", e);
      }
    };
  }
}
