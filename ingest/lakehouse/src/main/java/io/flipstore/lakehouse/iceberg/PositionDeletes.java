package io.flipstore.lakehouse.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.parquet.ParquetRows;
import io.flipstore.input.table.TableFile;
import io.flipstore.input.table.TableSchema;
import io.flipstore.lakehouse.storage.TableFailures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.io.DeleteSchemaUtil;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads deletion vectors, and reads each position delete file once for all of its data files. */
final class PositionDeletes {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final class SharedFile {
    private final InputFile file;
    private @Nullable Map<String, Roaring64NavigableMap> positionsByDataFile;

    SharedFile(InputFile file) {
      this.file = file;
    }

    synchronized void addPositions(String dataFile, Roaring64NavigableMap target)
        throws IOException {
      if (positionsByDataFile == null) {
        positionsByDataFile = readPositions(file);
      }
      target.or(positionsByDataFile.getOrDefault(dataFile, new Roaring64NavigableMap()));
    }
  }

  private final IcebergFileIo io;
  private final TableSchema deleteSchema;
  private final Map<String, SharedFile> filesByLocation = new HashMap<>();

  PositionDeletes(IcebergFileIo io, IcebergSchemas schemas) {
    this.io = io;
    deleteSchema = schemas.convertSchema(DeleteSchemaUtil.pathPosSchema());
  }

  /**
   * Returns a loader for the position deletes among {@code deletes}. This method is not
   * thread-safe, but the loaders are.
   *
   * @param dataFile the location that the metadata records
   */
  TableFile.DeleteLoader createLoader(String dataFile, List<DeleteFile> deletes)
      throws IOException {
    List<SharedFile> sharedFiles = new ArrayList<>();
    for (DeleteFile delete : deletes) {
      if (delete.format() == FileFormat.PUFFIN) {
        // A vector has all earlier position deletes of its data file.
        return createVectorLoader(delete);
      }
      if (delete.content() == FileContent.POSITION_DELETES) {
        InputFile file = io.getContentFile(delete, FileFormat.PARQUET);
        sharedFiles.add(
            filesByLocation.computeIfAbsent(delete.location(), _ -> new SharedFile(file)));
      }
    }
    if (sharedFiles.isEmpty()) {
      return TableFile.DeleteLoader.NONE;
    }
    return () -> {
      Roaring64NavigableMap positions = new Roaring64NavigableMap();
      for (SharedFile file : sharedFiles) {
        file.addPositions(dataFile, positions);
      }
      return positions::contains;
    };
  }

  private TableFile.DeleteLoader createVectorLoader(DeleteFile vector) throws IOException {
    InputFile file = io.getContentFile(vector, FileFormat.PUFFIN);
    return () -> {
      try {
        byte[] bytes = new byte[Math.toIntExact(vector.contentSizeInBytes())];
        file.readFully(vector.contentOffset(), bytes, 0, bytes.length);
        return PositionDeleteIndex.deserialize(bytes, vector)::isDeleted;
      } catch (IOException | RuntimeException e) {
        throw TableFailures.describeFailure(file.name() + ": cannot read a deletion vector", e);
      }
    };
  }

  private Map<String, Roaring64NavigableMap> readPositions(InputFile file) throws IOException {
    Map<String, Roaring64NavigableMap> positionsByDataFile = new HashMap<>();
    try (ParquetRows rows = io.storage().openRows(new TableFile(file, deleteSchema))) {
      for (List<String> batch = rows.readBatch(); !batch.isEmpty(); batch = rows.readBatch()) {
        for (String json : batch) {
          JsonNode row = MAPPER.readTree(json);
          JsonNode dataFile = row.path(MetadataColumns.DELETE_FILE_PATH.name());
          JsonNode position = row.path(MetadataColumns.DELETE_FILE_POS.name());
          if (dataFile.isNull() || position.isNull()) {
            throw new IOException(file.name() + " has a position delete without file_path or pos");
          }
          positionsByDataFile
              .computeIfAbsent(dataFile.textValue(), _ -> new Roaring64NavigableMap())
              .addLong(position.longValue());
        }
      }
    }
    return positionsByDataFile;
  }
}
