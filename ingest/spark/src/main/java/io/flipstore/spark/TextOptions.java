package io.flipstore.spark;

import io.flipstore.input.CsvEscape;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputException;
import io.flipstore.input.InputFormat;
import io.flipstore.input.InputSettings;
import io.flipstore.input.directory.PartitionPath;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts the options of Spark's CSV and JSON sources to the settings of Flipstore's readers. */
final class TextOptions {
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

  /** The options that change values, but not which rows and fields a file has. */
  private static final Pattern CONVERSION_OPTION =
      Pattern.compile(
          "(?i)inferSchema|inferTimestamp|primitivesAsString|prefersDecimal|dropFieldIfAllNull|emptyValue");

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

  /** {@code options} must ignore the case of its keys. */
  TextOptions(boolean isCsv, Map<String, String> options) {
    this.isCsv = isCsv;
    this.options = options;
  }

  /** Returns whether Flipstore's readers find the rows and fields that the options describe. */
  boolean hasSupportedSyntax() {
    return findSparkOptions().stream().allMatch(CONVERSION_OPTION.asMatchPredicate())
        && (isCsv || !isEnabled("multiLine"))
        && isEnabled("ignoreLeadingWhiteSpace") == isEnabled("ignoreTrailingWhiteSpace");
  }

  /** Returns the names of the options that only Spark's parser implements. */
  List<String> findSparkOptions() {
    return options.entrySet().stream()
        .filter(option ->
            EQUIVALENT_VALUES.entrySet().stream()
                .noneMatch(equivalent ->
                    option.getKey().matches("(?i)" + equivalent.getKey())
                        && option.getValue().matches("(?is)" + equivalent.getValue())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether the columns of CSV files are positional, with the names that Spark gives. */
  boolean hasPositionalColumns() {
    return isCsv && (!hasHeader() || isEnabled("enforceSchema"));
  }

  boolean isEnabled(String name) {
    return Boolean.parseBoolean(options.get(name));
  }

  Charset getEncoding() {
    return Charset.forName(
        options.getOrDefault("encoding", options.getOrDefault("charset", "UTF-8")));
  }

  /** {@code columnNames} is empty unless the columns are positional. */
  InputSettings createSettings(
      @Nullable String keyColumn, List<String> valueColumns, List<String> columnNames) {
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
        keyColumn,
        valueColumns,
        isCsv ? InputFormat.CSV : InputFormat.JSONL,
        getEncoding(),
        hasPositionalColumns() && hasHeader() && !replacesHeader ? 1 : 0,
        new CsvSettings(
            options.containsKey("sep") || options.containsKey("delimiter") ? character : null,
            hasQuoting,
            isEnabled("ignoreLeadingWhiteSpace"),
            columnNames,
            hasQuoting || escape == null ? escape : CsvEscape.NONE,
            nullText == null ? null : List.of(nullText),
            options.containsKey("enforceSchema"),
            replacesHeader));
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
