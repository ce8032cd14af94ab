package io.flipstore.input.row;

import io.flipstore.format.Manifest;
import io.flipstore.input.InputException;
import io.flipstore.input.KeyDefinition;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The key and value columns of a build, by name. */
public record ColumnSelection(KeySelection key, List<String> valueColumns, ValueRule valueRule)
    implements Serializable {
  /** How the value columns were selected. */
  public enum ValueRule {
    /** By the user. A column that a file lacks is null in that file's rows. */
    REQUESTED,
    NAMED_VALUE,
    /** From the first file, so that a further column in another file is an error. */
    ALL_OTHERS
  }

  private static final String DEFAULT_KEY = "key";
  private static final String DEFAULT_VALUE = "value";
  // Row indexes of pandas and Dask, and metadata of Spark, Hudi, Airbyte, dlt and Fivetran.
  private static final Pattern METADATA_COLUMN =
      Pattern.compile(
          "__index_level_\\d+__|__null_dask_index__|Unnamed: 0(\\.\\d+)?|_corrupt_record|_rescued_data"
              + "|_hoodie_(commit_time|commit_seqno|record_key|partition_path|file_name)"
              + "|_airbyte_(raw_id|extracted_at|generation_id|meta)|_dlt_(load_)?id|_fivetran_synced");

  /**
   * Applies the defaults. The key is the column named "key", else the live version's key column.
   * The value is the column named "value", else all the others except a producer's metadata
   * columns. A column whose member is in the key is among the others.
   */
  public static ColumnSelection selectColumns(
      Header header,
      @Nullable KeyDefinition requestedKey,
      List<String> requestedValues,
      LiveManifestLookup liveManifest)
      throws IOException {
    KeySelection key =
        KeySelection.resolveNames(
            requestedKey != null ? requestedKey : selectDefaultKey(header, liveManifest), header);
    Set<Integer> keyIndexes = findWholeKeyColumns(header, key);
    if (!requestedValues.isEmpty()) {
      return new ColumnSelection(
          key, requestedValues.stream().distinct().toList(), ValueRule.REQUESTED);
    }
    if (header.hasColumn(DEFAULT_VALUE)
        && !keyIndexes.contains(header.getColumnIndex(DEFAULT_VALUE))) {
      return new ColumnSelection(key, List.of(DEFAULT_VALUE), ValueRule.NAMED_VALUE);
    }
    return new ColumnSelection(
        key,
        findOtherColumns(header, keyIndexes).stream().map(header.getColumnNames()::get).toList(),
        ValueRule.ALL_OTHERS);
  }

  private static KeyDefinition selectDefaultKey(Header header, LiveManifestLookup liveManifest)
      throws IOException {
    if (header.hasColumn(DEFAULT_KEY)) {
      return KeyDefinition.ofColumn(DEFAULT_KEY);
    }
    Optional<String> key = liveManifest.findManifest().map(Manifest::keyColumn);
    return key.map(KeyDefinition::parseKeyColumn)
        .filter(live ->
            KeySelection.resolveNames(live, header).getColumns().stream()
                .allMatch(header::hasColumn))
        .orElseThrow(() ->
            header.createColumnError(
                "no column is named 'key'"
                    + key.map(name -> " or " + Header.quoteName(name) + " (the live version's key)")
                        .orElse("")
                    + "; name the key column with --key"));
  }

  /** Returns the columns that are parts of the key, as opposed to those that contain a part. */
  private static Set<Integer> findWholeKeyColumns(Header header, KeySelection key)
      throws InputException {
    Set<Integer> indexes = new HashSet<>();
    for (KeySelection.Part part : key.parts()) {
      int index = header.getColumnIndex(part.column());
      if (part.memberPath() == null) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  private static List<Integer> findOtherColumns(Header header, Set<Integer> keyIndexes) {
    List<String> names = header.getColumnNames();
    // pandas and R write the row index as a first column without a name.
    return IntStream.range(names.get(0).isEmpty() ? 1 : 0, names.size())
        .filter(index -> !keyIndexes.contains(index) && !isMetadataColumn(names.get(index)))
        .boxed()
        .toList();
  }

  public static boolean isMetadataColumn(String name) {
    return METADATA_COLUMN.matcher(name).matches();
  }

  /** Finds the selected columns in {@code header}, which may have them in any order. */
  public ColumnMapping mapColumns(Header header) throws InputException {
    List<Integer> keyIndexes = new ArrayList<>();
    for (String column : key.getColumns()) {
      keyIndexes.add(header.getColumnIndex(column));
    }
    List<Integer> valueIndexes = new ArrayList<>();
    for (String column : valueColumns) {
      if (valueRule != ValueRule.REQUESTED && !header.hasColumn(column)) {
        throw header.createColumnError(
            "column "
                + Header.quoteName(column)
                + " is missing; to read it as null, list the value columns with --value");
      }
      valueIndexes.add(header.getColumnIndex(column));
    }
    boolean isExhaustive = valueRule == ValueRule.ALL_OTHERS;
    if (isExhaustive) {
      Set<Integer> selectedIndexes = new HashSet<>(valueIndexes);
      for (int index : findOtherColumns(header, Set.copyOf(keyIndexes))) {
        if (!selectedIndexes.contains(index)) {
          throw header.createError(describeExtraColumn(header.getColumnNames().get(index)));
        }
      }
    }
    return new ColumnMapping(
        header.getColumnNames(),
        key,
        List.copyOf(keyIndexes),
        List.copyOf(valueIndexes),
        valueColumns,
        isExhaustive);
  }

  public static String describeExtraColumn(String name) {
    return "column "
        + Header.quoteName(name)
        + " does not occur at the start of the input; list the value columns with --value";
  }
}
