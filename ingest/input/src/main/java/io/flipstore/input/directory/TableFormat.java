package io.flipstore.input.directory;

import io.flipstore.input.InputException;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The formats in which a log or metadata, not the directory listing, says which rows exist. */
enum TableFormat {
  DELTA_LAKE("a Delta Lake table", "_delta_log", List.of("_delta_log")),
  HUDI("a Hudi table", "\\.hoodie", List.of(".hoodie")),
  ICEBERG(
      "an Iceberg table",
      "metadata",
      List.of("metadata"),
      new MarkerFile(
          "metadata",
          "v?\\d.*\\.metadata\\.json(\\.gz)?|version-hint\\.text",
          List.of("0", "v", "version-hint.text"))),
  PAIMON(
      "a Paimon table",
      "snapshot",
      List.of("snapshot"),
      new MarkerFile("schema", "schema-\\d+", List.of()),
      new MarkerFile("snapshot", "snapshot-\\d+", List.of("snapshot-"))),
  HIVE_ACID(
      "a transactional Hive table",
      "(base|(delete_)?delta_\\d{7,})_\\d{7}(_v?\\d+)*",
      List.of("base_", "delta_", "delete_delta_")),
  DUCKLAKE(
      "a DuckLake table", "ducklake-[-\\p{XDigit}]{36}(-delete)?\\.parquet", List.of("ducklake-")),
  SPARK_STREAMING(
      "the output of a Spark streaming query", "_spark_metadata", List.of("_spark_metadata"));

  /** Lists the files in a subdirectory, as {@link AncestorChecks.NameLister#listEntries} does. */
  @FunctionalInterface
  interface ChildLister {
    Collection<String> listFileNames(String subdirectory, List<String> namePrefixes)
        throws IOException;
  }

  /** A file that a table must also have if its marker's name is an ordinary word. */
  private record MarkerFile(String subdirectory, String nameRegex, List<String> namePrefixes) {}

  private final String description;
  private final Pattern markerPattern;

  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  private final List<String> markerPrefixes;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<MarkerFile> markerFiles;

  TableFormat(
      String description, String markerRegex, List<String> markerPrefixes, MarkerFile... files) {
    this.description = description;
    this.markerPrefixes = markerPrefixes;
    markerPattern = Pattern.compile(markerRegex);
    markerFiles = List.of(files);
  }

  /** Returns prefixes with one of which every marker starts. */
  static Stream<String> getMarkerPrefixes() {
    return Stream.of(values()).flatMap(format -> format.markerPrefixes.stream());
  }

  private boolean hasMarkerFiles(ChildLister children) throws IOException {
    for (MarkerFile file : markerFiles) {
      if (children.listFileNames(file.subdirectory(), file.namePrefixes()).stream()
          .noneMatch(Pattern.compile(file.nameRegex()).asMatchPredicate())) {
        return false;
      }
    }
    return true;
  }

  /** Fails if one of the {@code names} in {@code directory} marks a table format. */
  static void checkNoMarker(
      String input, String directory, Collection<String> names, ChildLister children)
      throws IOException {
    for (TableFormat format : values()) {
      for (String name : names) {
        if (format.markerPattern.matcher(name).matches() && format.hasMarkerFiles(children)) {
          throw new InputException(
              input
                  + ": "
                  + directory
                  + name
                  + " marks "
                  + format.description
                  + ", whose data files may hold uncommitted or deleted rows. "
                  + (format == DELTA_LAKE || format == ICEBERG
                      ? "Pass the table's own directory as the only input of 'flipstore build' or 'push'"
                      : "Export the table")
                  + ", or build it on Spark with that format's data source");
        }
      }
    }
  }
}
