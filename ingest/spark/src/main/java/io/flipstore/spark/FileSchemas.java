package io.flipstore.spark;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.ZeroPadding;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * The schema of each row's own file. Spark gives a struct the members of all files, but {@code
 * flipstore build} stores only those of its file, in that file's order.
 *
 * @param schemaIndex the index of a row's schema in {@code schemas}
 */
record FileSchemas(List<Schema> schemas, Column schemaIndex) {
  /** {@code zeroPadding} applies to {@code paddedColumns}; null refuses a padded value. */
  record Schema(StructType columns, Set<String> paddedColumns, @Nullable ZeroPadding zeroPadding) {}

  interface SchemaReader {
    Schema readSchema(HadoopFile file) throws IOException;
  }

  static FileSchemas createUniform(StructType columns) {
    return createUniform(new Schema(columns, Set.of(), /* zeroPadding= */ null));
  }

  static FileSchemas createUniform(Schema schema) {
    return new FileSchemas(List.of(schema), functions.lit(0));
  }

  /** {@code fileGroups} has one list of files for each schema. */
  static FileSchemas readSchemas(
      Collection<List<HadoopFile>> fileGroups, Column fileUrl, SchemaReader reader)
      throws IOException {
    List<Schema> schemas = new ArrayList<>();
    Map<String, Integer> indexesByPath = new HashMap<>();
    for (List<HadoopFile> files : fileGroups) {
      files.forEach(file -> indexesByPath.put(file.getPath().toString(), schemas.size()));
      schemas.add(reader.readSchema(files.get(0)));
    }
    UDF1<String, Integer> findIndex =
        url -> requireNonNull(indexesByPath.get(new Path(URI.create(url)).toString()), url);
    return new FileSchemas(schemas, functions.udf(findIndex, DataTypes.IntegerType).apply(fileUrl));
  }
}
