package io.flipstore.spark;

import io.flipstore.input.RecordSink;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.Field;
import io.flipstore.input.row.RowEncoder;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Encodes Spark rows with the file readers' encoder. Each task deserializes its own instance. */
final class RowConverter implements Serializable {
  private static final long serialVersionUID = 1L;

  private final ColumnMapping mapping;
  private final int[] columns;
  private final FieldReader[][] readersBySchema;
  private transient @Nullable RowEncoder encoder;

  /** After the columns of {@code schema}, each row has an index into {@code fileSchemas}. */
  RowConverter(ColumnMapping mapping, StructType schema, List<FileSchemas.Schema> fileSchemas) {
    this.mapping = mapping;
    columns = mapping.getSelectedIndexes().stream().mapToInt(Integer::intValue).toArray();
    readersBySchema =
        fileSchemas.stream()
            .map(fileSchema -> createReaders(schema, fileSchema))
            .toArray(FieldReader[][]::new);
  }

  private FieldReader[] createReaders(StructType schema, FileSchemas.Schema file) {
    StructType fileSchema = file.columns();
    FieldReader[] readers = new FieldReader[columns.length];
    for (int index = 0; index < columns.length; index++) {
      StructField field = schema.fields()[columns[index]];
      int fileIndex = ValueReader.findMember(fileSchema, field, columns[index]);
      StructField fileField = fileIndex < 0 ? field : fileSchema.fields()[fileIndex];
      ValueReader values =
          file.paddedColumns().contains(fileField.name())
              ? ValueReader.createPaddedReader(fileField.name(), file.zeroPadding())
              : ValueReader.create(field.dataType(), fileField.dataType());
      readers[index] = FieldReader.create(field.dataType(), values);
    }
    return readers;
  }

  RowEncoder getEncoder() {
    if (encoder == null) {
      encoder = new RowEncoder(mapping);
    }
    return encoder;
  }

  /** See {@link RowEncoder#emitRow}. */
  @Nullable String emitRow(InternalRow row, RecordSink sink) throws IOException {
    FieldReader[] readers = readersBySchema[row.getInt(mapping.columnNames().size())];
    try {
      for (int index = 0; index < columns.length; index++) {
        Field field = getEncoder().getField(columns[index]);
        if (row.isNullAt(columns[index])) {
          field.setNull();
        } else {
          readers[index].readField(row, columns[index], field);
        }
      }
    } catch (IllegalArgumentException e) {
      return String.valueOf(e.getMessage());
    }
    return getEncoder().emitRow(sink, 0);
  }
}
