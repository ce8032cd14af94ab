package io.flipstore.spark;

import io.flipstore.input.InputException;
import io.flipstore.input.row.Header;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Refuses Parquet's INT96 timestamps with nanoseconds, which Spark truncates to microseconds. */
final class Int96Check {
  private static final int NANOS_PER_MICRO = 1_000;

  private Int96Check() {}

  /** Returns the top-level columns that may have nanoseconds. Spark writes none. */
  static Set<String> findColumns(FileMetaData metadata) {
    return FooterSchema.isWrittenBySpark(metadata)
        ? Set.of()
        : findLeaves(metadata.getSchema()).stream()
            .map(leaf -> leaf.getPath()[0])
            .collect(Collectors.toSet());
  }

  /** Reads every timestamp of {@code columnNames}, which are results of {@link #findColumns}. */
  static void checkFile(HadoopFile file, Set<String> columnNames) throws InputException {
    try (var reader =
        ParquetFileReader.open(HadoopInputFile.fromPath(file.getPath(), file.getConfiguration()))) {
      FileMetaData metadata = reader.getFileMetaData();
      MessageType schema =
          new MessageType(
              "selected",
              metadata.getSchema().getFields().stream()
                  .filter(field -> columnNames.contains(field.getName()))
                  .toList());
      reader.setRequestedSchema(schema);
      for (PageReadStore pages = reader.readNextRowGroup();
          pages != null;
          pages = reader.readNextRowGroup()) {
        ColumnReadStoreImpl columns =
            new ColumnReadStoreImpl(
                pages,
                new DummyRecordConverter(schema).getRootConverter(),
                schema,
                metadata.getCreatedBy());
        for (ColumnDescriptor leaf : findLeaves(schema)) {
          if (hasNanoseconds(
              columns.getColumnReader(leaf), pages.getPageReader(leaf).getTotalValueCount())) {
            throw new InputException(
                file.getName()
                    + ": column "
                    + Header.quoteName(leaf.getPath()[0])
                    + " has a timestamp with nanoseconds, which Spark would truncate. Use 'flipstore build', or build from a DataFrame to store microseconds");
          }
        }
      }
    } catch (InputException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new InputException(file.getName() + ": cannot read the file: " + e.getMessage(), e);
    }
  }

  private static boolean hasNanoseconds(ColumnReader column, long entryCount) {
    for (long index = 0; index < entryCount; index++) {
      // A value starts with its nanosecond of the day.
      if (column.getCurrentDefinitionLevel() == column.getDescriptor().getMaxDefinitionLevel()
          && column.getBinary().toByteBuffer().order(ByteOrder.LITTLE_ENDIAN).getLong()
                  % NANOS_PER_MICRO
              != 0) {
        return true;
      }
      column.consume();
    }
    return false;
  }

  private static List<ColumnDescriptor> findLeaves(MessageType schema) {
    return schema.getColumns().stream()
        .filter(leaf -> leaf.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT96)
        .toList();
  }
}
