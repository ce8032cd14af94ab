package io.flipstore.spark;

import io.flipstore.input.CsvEscape;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputException;
import io.flipstore.input.InputFormat;
import io.flipstore.input.InputSettings;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.directory.PartitionPath;
import io.flipstore.input.file.StreamedFile;
import io.flipstore.input.reader.StreamedInput;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts the options of Spark's CSV and JSON sources to the settings of Flipstore's readers. */
final class TextOptions {
  static final String DATA_FRAME_HINT =
      "read the files with spark.read and pass the DataFrame to io.flipstore.spark.SparkTableBuilder, which builds whatever Spark's parser returns";

  /**
   * The options that {@link #createSettings} or the listing applies, with the values that it can.
   */
  private static final Map<String, String> EQUIVALENT_VALUES =
      Map.ofEntries(
          Map.entry("sep|delimiter", "[\\x00-\\x7f&&[^\"\\r\\n]]|\\\\t"),
          Map.entry("quote", "[\"\\x00]?"),
          Map.entry("escape", "[\"\\\\]"),
          Map.entry("comment", "\\x00?"),
          Map.entry("lineSep", "\\n|\\r\\n|\\r"),
          Map.entry("mode", "FAILFAST"),
          Map.entry(
              "header|enforceSchema|multiLine|ignore(Lead|Trail)ingWhiteSpace|recursiveFileLookup",
              "true|false"),
          Map.entry(
              "inferSchema|inferTimestamp|primitivesAsString|prefersDecimal|dropFieldIfAllNull|allow.*",
              "false"),
          Map.entry(
              "encoding|charset|nullValue|basePath|pathGlobFilter|modified(Before|After)|.*\\..*",
              ".*"),
          // These have an effect only with an option that infers types, or are limits of Spark's
          // parser.
          Map.entry(
              "(date|timestamp|timestampNTZ)Format|timeZone|locale|preferDate|samplingRatio|nanValue|(posi|nega)tiveInf"
                  + "|maxColumns|maxCharsPerColumn|inputBufferSize|compression",
              ".*"));

  /** The name that Spark gives to a column whose header field is empty. */
  private static final Pattern GENERATED_NAME = Pattern.compile("_c\\d+");

  /** The options that the messages of Flipstore's readers name, with Spark's equivalents. */
  private static final List<Map.Entry<String, String>> TRANSLATIONS =
      List.of(
          Map.entry("--delimiter", "--option sep=CHARACTER"),
          Map.entry("--encoding", "--option encoding=NAME"),
          Map.entry("--escape backslash", "--option 'escape=\\'"),
          Map.entry("--escape quote", "--option 'escape=\"'"),
          Map.entry("--escape none", "--option 'escape=\"'"),
          Map.entry("--escape postgres", "only in 'flipstore build'"),
          Map.entry("--null", "--option nullValue=TEXT"),
          Map.entry("--no-null", "--option nullValue="),
          Map.entry("--no-quotes", "--option quote="),
          Map.entry(
              "--trim",
              "--option ignoreLeadingWhiteSpace=true --option ignoreTrailingWhiteSpace=true"),
          Map.entry("--skip-lines and --columns", "--option enforceSchema=false"),
          Map.entry("name the columns with --columns", "--option header=false"));

  private final boolean isCsv;
  private final Map<String, String> options;

  /** {@code options} must ignore the case of its keys. Fails on one that the readers lack. */
  TextOptions(boolean isCsv, Map<String, String> options) throws InputException {
    this.isCsv = isCsv;
    this.options = options;
    List<String> unsupported =
        options.entrySet().stream()
            .filter(option -> !isSupported(option.getKey(), option.getValue()))
            .map(option -> option.getKey() + "=" + option.getValue())
            .toList();
    if (!unsupported.isEmpty()) {
      throw new InputException(
          "Flipstore's readers of CSV and JSON Lines do not support --option "
              + String.join(", ", unsupported)
              + ". Omit the option, or "
              + DATA_FRAME_HINT);
    }
    if (isEnabled("ignoreLeadingWhiteSpace") != isEnabled("ignoreTrailingWhiteSpace")) {
      throw new InputException(
          "Flipstore's readers trim both ends of a field or neither. Give ignoreLeadingWhiteSpace and ignoreTrailingWhiteSpace the same value, or "
              + DATA_FRAME_HINT);
    }
  }

  /** Reads the first row of {@code files} if the options name the columns by their position. */
  InputSettings createSettings(
      Iterable<StreamedFile> files, @Nullable KeyDefinition key, List<String> valueColumns)
      throws IOException {
    InputSettings settings = createSettings(key, valueColumns, List.of());
    if (!isCsv || (hasHeader() && !isEnabled("enforceSchema"))) {
      return settings;
    }
    return createSettings(
        key, valueColumns, nameColumns(StreamedInput.readFirstRow(files, settings)));
  }

  /** Returns the names that Spark gives to the columns, which are distinct and not empty. */
  private List<String> nameColumns(List<String> firstRow) {
    List<String> names = new ArrayList<>();
    for (String field : firstRow) {
      if (!hasHeader() || field.isEmpty() || field.equals(options.get("nullValue"))) {
        names.add("_c" + names.size());
      } else {
        boolean isRepeated = firstRow.stream().filter(field::equalsIgnoreCase).count() > 1;
        names.add(isRepeated ? field + names.size() : field);
      }
    }
    return names;
  }

  private boolean isSupported(String name, String value) {
    if (!isCsv && name.equalsIgnoreCase("multiLine")) {
      return value.equalsIgnoreCase("false");
    }
    return EQUIVALENT_VALUES.entrySet().stream()
        .anyMatch(equivalent ->
            name.matches("(?i)" + equivalent.getKey())
                && value.matches("(?is)" + equivalent.getValue()));
  }

  private boolean isEnabled(String name) {
    return Boolean.parseBoolean(options.get(name));
  }

  /** {@code columnNames} is empty unless the columns are positional. */
  private InputSettings createSettings(
      @Nullable KeyDefinition key, List<String> valueColumns, List<String> columnNames) {
    String delimiter = options.getOrDefault("sep", options.getOrDefault("delimiter", ","));
    Character character = delimiter.equals("\\t") ? '\t' : delimiter.charAt(0);
    boolean hasQuoting = options.getOrDefault("quote", "\"").equals("\"");
    CsvEscape escape = null;
    if (options.containsKey("escape")) {
      escape = options.get("escape").equals("\\") ? CsvEscape.BACKSLASH : CsvEscape.QUOTE;
    }
    String nullText = options.get("nullValue");
    // A header without names has only delimiters, which the readers would not count as a row.
    boolean replacesHeader =
        hasHeader() && !columnNames.stream().allMatch(GENERATED_NAME.asMatchPredicate());
    return new InputSettings(
        key,
        valueColumns,
        isCsv ? InputFormat.CSV : InputFormat.JSONL,
        Charset.forName(options.getOrDefault("encoding", options.getOrDefault("charset", "UTF-8"))),
        !columnNames.isEmpty() && hasHeader() && !replacesHeader ? 1 : 0,
        new CsvSettings(
            options.containsKey("sep") || options.containsKey("delimiter") ? character : null,
            hasQuoting,
            isEnabled("ignoreLeadingWhiteSpace"),
            columnNames,
            hasQuoting || escape == null ? escape : CsvEscape.NONE,
            nullText == null ? null : List.of(nullText),
            options.containsKey("enforceSchema"),
            replacesHeader),
        /* zeroPadding= */ null);
  }

  /** Any value of the option nullValue decides whether a name=NULL directory is null. */
  @Nullable List<String> getDirectoryNullTexts() {
    String nullText = options.get("nullValue");
    if (nullText == null) {
      return null;
    }
    return nullText.equals(PartitionPath.DUCKDB_NULL_TEXT) ? List.of(nullText) : List.of();
  }

  /** Adds Spark's equivalent of each option of {@code flipstore build} that a message names. */
  static InputException translateOptions(InputException error) {
    String message = String.valueOf(error.getMessage());
    String translations =
        TRANSLATIONS.stream()
            .filter(translation -> message.contains(translation.getKey()))
            .map(translation ->
                "\nOn Spark, '" + translation.getKey() + "' is " + translation.getValue())
            .collect(Collectors.joining());
    return translations.isEmpty() ? error : new InputException(message + translations, error);
  }

  private boolean hasHeader() {
    return !options.containsKey("header") || isEnabled("header");
  }
}
