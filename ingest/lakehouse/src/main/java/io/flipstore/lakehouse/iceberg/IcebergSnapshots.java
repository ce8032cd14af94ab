package io.flipstore.lakehouse.iceberg;

import io.flipstore.format.InputSnapshot;
import io.flipstore.input.InputException;
import io.flipstore.input.table.TableFile;
import io.flipstore.input.table.TableSchema;
import io.flipstore.input.table.TableSnapshot;
import io.flipstore.lakehouse.storage.TableStorage;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.util.PartitionUtil;
import org.jspecify.annotations.Nullable;

/** Lists the files of an Iceberg snapshot, and the delete files that apply to each. */
public final class IcebergSnapshots {
  /** Later versions are drafts, which the library accepts without implementing all of them. */
  private static final int MAX_FORMAT_VERSION = 3;

  private IcebergSnapshots() {}

  /**
   * Reads the snapshot with the id, branch or tag {@code name}, or the current one if it is null.
   */
  public static TableSnapshot readSnapshot(
      TableStorage storage, String metadataFile, @Nullable String name) throws IOException {
    TableMetadata metadata =
        TableMetadataParser.read(
            new IcebergFileIo(storage, UnaryOperator.identity()), metadataFile);
    if (metadata.formatVersion() > MAX_FORMAT_VERSION) {
      throw new InputException(
          "%s: Iceberg format version %d is not supported; the highest is %d"
              .formatted(metadataFile, metadata.formatVersion(), MAX_FORMAT_VERSION));
    }
    String recordedRoot =
        TableStorage.normalizeLocation(metadata.location()).replaceFirst("/+$", "");
    String root = findRoot(metadata, metadataFile, recordedRoot);
    IcebergFileIo io =
        new IcebergFileIo(
            storage,
            location -> relocateFile(TableStorage.normalizeLocation(location), recordedRoot, root));
    Table table =
        new BaseTable(new StaticTableOperations(metadata, io), root, /* reporter= */ report -> {});
    TableScan scan = createScan(table, root, name);
    String mappingJson = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    IcebergSchemas schemas =
        new IcebergSchemas(
            mappingJson == null ? NameMapping.empty() : NameMappingParser.fromJson(mappingJson));
    TableSchema schema = schemas.convertSchema(scan.schema());
    PositionDeletes positionDeletes = new PositionDeletes(io, schemas);
    EqualityDeletes equalityDeletes = new EqualityDeletes(io, schemas, table.schemas().values());
    List<TableFile> files = new ArrayList<>();
    try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
      for (FileScanTask task : tasks) {
        TableFile file =
            new TableFile(
                io.getContentFile(task.file(), FileFormat.PARQUET),
                schema,
                getPartitionValues(task),
                TableFile.DeleteLoader.NONE);
        TableFile.DeleteLoader byPosition =
            positionDeletes.createLoader(task.file().location(), task.deletes());
        TableFile.DeleteLoader byEquality = equalityDeletes.createLoader(file, task.deletes());
        files.add(
            new TableFile(
                file.file(),
                schema,
                file.constantsById(),
                () -> byPosition.loadDeletedRows().or(byEquality.loadDeletedRows())));
      }
    }
    checkManifestList(io, scan.snapshot().manifestListLocation());
    return new TableSnapshot(
        new InputSnapshot("iceberg", root, Long.toString(scan.snapshot().snapshotId())),
        schema,
        files);
  }

  /**
   * Avro's reader ends without an error at a truncated block, which would omit data and deletes. No
   * metadata records the size of this file, unlike that of a manifest.
   *
   * @param location null if the snapshot names its manifests itself, as format 1 allows
   */
  private static void checkManifestList(IcebergFileIo io, @Nullable String location)
      throws IOException {
    if (location == null) {
      return;
    }
    byte[] bytes;
    try (InputStream content = io.newInputFile(location).newStream()) {
      bytes = content.readAllBytes();
    }
    try (DataFileReader<Object> reader =
        new DataFileReader<>(new SeekableByteArrayInput(bytes), new GenericDatumReader<>())) {
      while (reader.hasNext()) {
        reader.next();
      }
      if (reader.previousSync() != bytes.length) {
        throw new InputException(
            io.relocation().apply(location) + ": the manifest list is truncated");
      }
    }
  }

  /**
   * Returns the directory that has the table's files. Metadata records absolute locations, so those
   * of a copied table name the original.
   */
  private static String findRoot(TableMetadata metadata, String metadataFile, String recordedRoot) {
    String directory = metadataFile.substring(0, metadataFile.lastIndexOf('/'));
    return directory.endsWith(MetadataFiles.DIRECTORY)
            && !metadata.properties().containsKey(TableProperties.WRITE_METADATA_LOCATION)
        ? directory.substring(0, directory.length() - MetadataFiles.DIRECTORY.length())
        : recordedRoot;
  }

  private static String relocateFile(String location, String recordedRoot, String root) {
    return location.startsWith(recordedRoot + "/")
        ? root + location.substring(recordedRoot.length())
        : location;
  }

  private static TableScan createScan(Table table, String root, @Nullable String name)
      throws InputException {
    if (name == null) {
      if (table.currentSnapshot() == null) {
        throw new InputException(root + ": the Iceberg table has no snapshot yet");
      }
      return table.newScan();
    }
    if (table.refs().containsKey(name)) {
      return table.newScan().useRef(name);
    }
    for (var snapshot : table.snapshots()) {
      if (Long.toString(snapshot.snapshotId()).equals(name)) {
        return table.newScan().useSnapshot(snapshot.snapshotId());
      }
    }
    throw new InputException(
        root + ": the Iceberg table has no snapshot id, branch or tag '" + name + "'");
  }

  private static Map<Integer, @Nullable Object> getPartitionValues(FileScanTask task) {
    Map<Integer, @Nullable Object> valuesById =
        new HashMap<>(PartitionUtil.constantsMap(task, IcebergSchemas::convertConstant));
    // The others are metadata columns, such as the file's path.
    valuesById.keySet().retainAll(task.spec().identitySourceIds());
    return valuesById;
  }
}
