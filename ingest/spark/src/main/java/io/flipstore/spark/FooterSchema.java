package io.flipstore.spark;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.spark.sql.execution.datasources.parquet.ParquetToSparkSchemaConverter;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * The copy of its schema that Spark writes to a Parquet footer, and prefers to the file's own.
 * pyarrow keeps that copy when it changes the columns.
 */
final class FooterSchema {
  private static final String METADATA_KEY = "org.apache.spark.sql.parquet.row.metadata";
  private static final Pattern COLLATION = Pattern.compile(" collate \\w+");

  private FooterSchema() {}

  static boolean isWrittenBySpark(FileMetaData metadata) {
    return metadata.getKeyValueMetaData().containsKey(METADATA_KEY)
        && String.valueOf(metadata.getCreatedBy()).startsWith("parquet-mr");
  }

  /** Returns the top-level columns that only one of the schemas has, or whose types differ. */
  static Set<String> findOutdatedColumns(FileMetaData metadata) {
    String json = metadata.getKeyValueMetaData().get(METADATA_KEY);
    if (json == null || isWrittenBySpark(metadata)) {
      return Set.of();
    }
    StructType copy;
    try {
      copy = (StructType) DataType.fromJson(json);
    } catch (Exception e) { // Spark then uses the file's own schema. The exception is undeclared.
      return Set.of();
    }
    Map<String, String> typesByName = new HashMap<>();
    for (StructField field : copy.fields()) {
      typesByName.put(
          field.name(), COLLATION.matcher(field.dataType().catalogString()).replaceAll(""));
    }
    ParquetToSparkSchemaConverter converter = new ParquetToSparkSchemaConverter(SQLConf.get());
    Set<String> names = new HashSet<>();
    for (Type field : metadata.getSchema().getFields()) {
      if (!describeType(converter, field).equals(typesByName.remove(field.getName()))) {
        names.add(field.getName());
      }
    }
    names.addAll(typesByName.keySet());
    return names;
  }

  private static String describeType(ParquetToSparkSchemaConverter converter, Type field) {
    try {
      return converter
          .convert(new MessageType("row", field))
          .fields()[0]
          .dataType()
          .catalogString();
    } catch (Exception e) { // Spark does not declare its exception for an unsupported type.
      return field.toString();
    }
  }
}
