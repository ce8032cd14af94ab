package io.flipstore.input.directory;

import io.flipstore.input.InputException;
import java.io.IOException;
import java.util.Collection;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The formats in which a log or metadata, not the directory listing, says which rows exist. */
enum TableFormat {
  DELTA_LAKE("a Delta Lake table", "_delta_log", null),
  HUDI("a Hudi table", "\\.hoodie", null),
  ICEBERG("an Iceberg table", "metadata", "v?\\d.*\\.metadata\\.json(\\.gz)?|version-hint\\.text"),
  PAIMON("a Paimon table", "snapshot", "snapshot-\\d+"),
  HIVE_ACID("a transactional Hive table", "(base|(delete_)?delta_\\d{7,})_\\d{7}(_v?\\d+)*", null),
  DUCKLAKE("a DuckLake table", "ducklake-[-\\p{XDigit}]{36}(-delete)?\\.parquet", null),
  SPARK_STREAMING("the output of a Spark streaming query", "_spark_metadata", null);

  /** Lists the names in a subdirectory. A file has none. */
  @FunctionalInterface
  interface ChildLister {
    Collection<String> listNames(String subdirectory) throws IOException;
  }

  private final String description;
  private final Pattern markerPattern;
  private final @Nullable Pattern childPattern;

  /**
   * A marker whose name is an ordinary word must contain a file that matches {@code childRegex}.
   */
  TableFormat(String description, String markerRegex, @Nullable String childRegex) {
    this.description = description;
    markerPattern = Pattern.compile(markerRegex);
    childPattern = childRegex == null ? null : Pattern.compile(childRegex);
  }

  private boolean hasMarkerFile(String marker, ChildLister children) throws IOException {
    if (childPattern == null) {
      return true;
    }
    for (String child : children.listNames(marker)) {
      if (childPattern.matcher(child).matches()
          && !child.contains("/")
          && children.listNames(marker + "/" + child).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Fails if one of the {@code names} in {@code directory} marks a table format. */
  static void checkNoMarker(
      String input, String directory, Collection<String> names, ChildLister children)
      throws IOException {
    for (TableFormat format : values()) {
      for (String name : names) {
        if (format.markerPattern.matcher(name).matches() && format.hasMarkerFile(name, children)) {
          throw new InputException(
              input
                  + ": "
                  + directory
                  + name
                  + " marks "
                  + format.description
                  + ", whose data files may hold uncommitted or deleted rows. Export the table, or build it on Spark with that format's data source");
        }
      }
    }
  }
}
