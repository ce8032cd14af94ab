package io.flipstore.cli.build;

import io.flipstore.cli.UsageException;
import io.flipstore.input.CharacterEscapes;
import io.flipstore.input.CsvEscape;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputFormat;
import io.flipstore.input.InputSettings;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.RecordSource;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.reader.FileSource;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.lakehouse.LakehouseInputs;
import io.flipstore.lakehouse.SnapshotSelection;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read input files. */
public final class InputOptions {
  @Option(
      names = "--key",
      paramLabel = "COLUMN",
      description =
          "Key column, or column.member. Repeatable; several are joined. Default: the column named 'key', else the live version's key.")
  private List<String> keyNames = new ArrayList<>();

  @Option(
      names = "--key-separator",
      paramLabel = "TEXT",
      description = "Joins several --key columns: text, \\t or \\xHH. Default: a colon.")
  private @Nullable String keySeparator;

  @Option(
      names = "--value",
      paramLabel = "COLUMN",
      description =
          "Value column. Repeatable; several are stored as a JSON object. Default: the column named 'value', else all the others.")
  private List<String> valueColumns = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv, tsv, jsonl, parquet or avro. Default: by file name.")
  private @Nullable InputFormat format;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Encoding of text files, such as windows-1252 or UTF-16. Default: UTF-8.")
  private Charset encoding = InputSettings.DEFAULTS.encoding();

  @Option(
      names = "--skip-lines",
      paramLabel = "COUNT",
      description = "Lines to ignore at the start of each text file, such as a title.")
  private int skippedLineCount;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description =
          "Field delimiter: one character, \\t or \\xHH. Default: a comma, or a tab for TSV.")
  private @Nullable String delimiter;

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      description = "Column names of CSV or TSV files that have no header row.")
  private List<String> columnNames = new ArrayList<>();

  @Option(
      names = "--no-quotes",
      description = "Read double quotes in CSV or TSV as ordinary characters.")
  private boolean isQuotingDisabled;

  @Option(names = "--trim", description = "Remove spaces around CSV or TSV fields.")
  private boolean isTrimming;

  @Option(
      names = "--escape",
      paramLabel = "STYLE",
      description =
          "Escapes in CSV or TSV: quote (RFC 4180), backslash (Spark), postgres (COPY) or none. Default: quote, unless a field is ambiguous.")
  private @Nullable CsvEscape escape;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description =
          "An unquoted CSV or TSV field that means null, such as \\N. NULL also applies to name=NULL directories. Repeatable.")
  private @Nullable List<String> nullTexts;

  @Option(
      names = "--no-null",
      description = "Read \\N in CSV or TSV, and a name=NULL directory, as text.")
  private boolean areNullsDisabled;

  @Option(
      names = "--zero-padding",
      paramLabel = "MODE",
      description =
          "keep or remove the trailing zero bytes in fastparquet's fixed-length binary columns. Default: refuse such a value.")
  private @Nullable ZeroPadding zeroPadding;

  @Option(
      names = "--snapshot",
      paramLabel = "ID",
      description =
          "A Delta Lake version, or an Iceberg snapshot id, branch or tag. Default: the current one.")
  private @Nullable String snapshot;

  @Option(
      names = "--newest-metadata",
      description =
          "Read the directory of an Iceberg table by its highest metadata file, which its catalog may not have committed. Default: require that file as the input.")
  private boolean usesNewestMetadata;

  /** Lists {@code inputs} and reads the first header. The caller closes the source. */
  public RecordSource openSource(
      List<String> inputs, BlobStoreSettings storeSettings, LiveManifestLookup liveManifest)
      throws IOException {
    InputSettings settings = createSettings();
    Optional<RecordSource> table =
        LakehouseInputs.openTable(
            inputs,
            new SnapshotSelection(snapshot, usesNewestMetadata),
            settings,
            bucket -> BlobStore.open(storeSettings.withBucketRoot(bucket)),
            liveManifest);
    return table.isPresent()
        ? table.get()
        : FileSource.open(inputs, settings, storeSettings, liveManifest);
  }

  private InputSettings createSettings() {
    try {
      if (areNullsDisabled && nullTexts != null) {
        throw new IllegalArgumentException("--null cannot be combined with --no-null");
      }
      CsvSettings csv =
          new CsvSettings(
              delimiter == null ? null : parseDelimiter(delimiter),
              !isQuotingDisabled,
              isTrimming,
              columnNames,
              escape,
              areNullsDisabled ? List.of() : nullTexts);
      return new InputSettings(
          KeyDefinition.fromOptions(keyNames, keySeparator),
          valueColumns,
          format,
          encoding,
          skippedLineCount,
          csv,
          zeroPadding);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }

  private static Character parseDelimiter(String text) {
    String character = text.equals("tab") ? "\t" : CharacterEscapes.decodeEscape(text);
    if (character.length() == 1) {
      return character.charAt(0);
    }
    throw new IllegalArgumentException(
        "Invalid --delimiter '" + text + "': expected one character, \\t or \\xHH");
  }
}
