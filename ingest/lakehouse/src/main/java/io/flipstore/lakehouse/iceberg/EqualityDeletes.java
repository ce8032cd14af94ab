package io.flipstore.lakehouse.iceberg;

import io.flipstore.input.InputException;
import io.flipstore.input.parquet.ParquetRows;
import io.flipstore.input.table.TableFile;
import io.flipstore.input.table.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Turns equality deletes into positions, by reading the compared columns of a data file before the
 * build reads it. All delete files with the same columns share one table in the heap, so a row
 * costs one probe however many files apply to it.
 */
final class EqualityDeletes {
  /** A list of the delete files that have one row. */
  private record Occurrence(int fileIndex, @Nullable Occurrence next) {}

  /** The delete files that compare one set of fields. */
  private final class Group {
    private final TableSchema schema;
    private final List<TableFile> files = new ArrayList<>();
    private final Map<String, Integer> indexesByLocation = new HashMap<>();
    private @Nullable Map<String, Occurrence> occurrencesByRow;

    Group(TableSchema schema) {
      this.schema = schema;
    }

    int addFile(DeleteFile delete) throws IOException {
      Integer index = indexesByLocation.get(delete.location());
      if (index == null) {
        index = files.size();
        indexesByLocation.put(delete.location(), index);
        files.add(new TableFile(io.getContentFile(delete, FileFormat.PARQUET), schema));
      }
      return index;
    }

    void addPositions(TableFile dataFile, BitSet fileIndexes, Roaring64NavigableMap target)
        throws IOException {
      Map<String, Occurrence> occurrences = loadOccurrences();
      TableFile comparedColumns =
          new TableFile(
              dataFile.file(), schema, dataFile.constantsById(), TableFile.DeleteLoader.NONE);
      long position = 0;
      try (ParquetRows rows = io.storage().openRows(comparedColumns)) {
        for (List<String> batch = rows.readBatch(); !batch.isEmpty(); batch = rows.readBatch()) {
          for (String row : batch) {
            if (occursInAny(occurrences.get(row), fileIndexes)) {
              target.addLong(position);
            }
            position++;
          }
        }
      }
    }

    private synchronized Map<String, Occurrence> loadOccurrences() throws IOException {
      if (occurrencesByRow == null) {
        Map<String, Occurrence> occurrences = new HashMap<>();
        for (int index = 0; index < files.size(); index++) {
          try (ParquetRows rows = io.storage().openRows(files.get(index))) {
            for (List<String> batch = rows.readBatch();
                !batch.isEmpty();
                batch = rows.readBatch()) {
              for (String row : batch) {
                occurrences.put(row, new Occurrence(index, occurrences.get(row)));
              }
            }
          }
        }
        occurrencesByRow = occurrences;
      }
      return occurrencesByRow;
    }
  }

  private final IcebergFileIo io;
  private final IcebergSchemas schemas;
  private final Collection<Schema> tableSchemas;
  private final Map<Set<Integer>, Group> groupsByFieldIds = new HashMap<>();

  /** {@code tableSchemas} includes the earlier ones, because a dropped column is still compared. */
  EqualityDeletes(IcebergFileIo io, IcebergSchemas schemas, Collection<Schema> tableSchemas) {
    this.io = io;
    this.schemas = schemas;
    this.tableSchemas = tableSchemas;
  }

  /**
   * Returns a loader for the equality deletes among {@code deletes}. Create all loaders on one
   * thread before the first is used. The loaders are thread-safe.
   */
  TableFile.DeleteLoader createLoader(TableFile dataFile, List<DeleteFile> deletes)
      throws IOException {
    Map<Group, BitSet> fileIndexesByGroup = new HashMap<>();
    for (DeleteFile delete : deletes) {
      if (delete.content() == FileContent.EQUALITY_DELETES) {
        Group group = getGroup(delete);
        fileIndexesByGroup.computeIfAbsent(group, _ -> new BitSet()).set(group.addFile(delete));
      }
    }
    if (fileIndexesByGroup.isEmpty()) {
      return TableFile.DeleteLoader.NONE;
    }
    return () -> {
      Roaring64NavigableMap positions = new Roaring64NavigableMap();
      for (Map.Entry<Group, BitSet> entry : fileIndexesByGroup.entrySet()) {
        entry.getKey().addPositions(dataFile, entry.getValue(), positions);
      }
      return positions::contains;
    };
  }

  private Group getGroup(DeleteFile delete) throws InputException {
    Set<Integer> fieldIds = Set.copyOf(delete.equalityFieldIds());
    Group group = groupsByFieldIds.get(fieldIds);
    if (group == null) {
      Schema newest =
          tableSchemas.stream()
              .filter(schema -> fieldIds.stream().allMatch(id -> schema.findField(id) != null))
              .max(Comparator.comparingInt(Schema::schemaId))
              .orElseThrow(() ->
                  new InputException(
                      delete.location()
                          + ": no schema of the table has the compared field ids "
                          + delete.equalityFieldIds()));
      group = new Group(schemas.convertSchema(TypeUtil.select(newest, fieldIds)));
      groupsByFieldIds.put(fieldIds, group);
    }
    return group;
  }

  private static boolean occursInAny(@Nullable Occurrence first, BitSet fileIndexes) {
    for (Occurrence occurrence = first; occurrence != null; occurrence = occurrence.next()) {
      if (fileIndexes.get(occurrence.fileIndex())) {
        return true;
      }
    }
    return false;
  }
}
