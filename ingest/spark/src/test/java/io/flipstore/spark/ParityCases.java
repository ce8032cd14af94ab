package io.flipstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.CsvEscape;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputSettings;
import io.flipstore.input.reader.FileSource;
import io.flipstore.objectstore.BlobStoreSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;

/** The inputs that {@link BuilderParityTest} gives to both builders. */
final class ParityCases {
  /** The expected outcome of a sample: whatever {@code flipstore build} does, or a refusal. */
  static final String SAMPLE = "sample";

  /** Spark must give the files of an input that lacks this key. */
  static final String SUPPRESSED_KEY = "b";

  static final String SUPPRESSED_TABLE = "suppressed";

  /**
   * @param localInput what {@code flipstore build} reads, with the dialect {@code csv}
   * @param expectedError empty if both builders must give the same records
   */
  record Expectation(ParityJob.Case test, Path localInput, CsvSettings csv, String expectedError) {}

  private static final Path PARQUET_RESOURCES =
      StandaloneCluster.PROJECT_DIRECTORY.resolve("ingest/input/src/test/resources");

  private final Path directory;
  private final List<Expectation> expectations = new ArrayList<>();

  ParityCases(Path directory) {
    this.directory = directory;
  }

  List<Expectation> createCases(Path samples) throws IOException {
    addValidText();
    addInvalidText();
    addParquet();
    if (Files.isDirectory(samples)) {
      addSamples(samples);
    }
    return expectations;
  }

  private void addValidText() throws IOException {
    addExpectation(
        SUPPRESSED_TABLE,
        "csv",
        writeText("suppressed/a.csv", "key,value\na,1\n" + SUPPRESSED_KEY + ",2\n"),
        Map.of(),
        writeText("unsuppressed/a.csv", "key,value\na,1\n"),
        CsvSettings.DEFAULTS);
    addText("late_batch", "csv", "", "a.csv", "key,value\na,1\n", "late/c.csv", "key,value\nc,3\n");
    addText("two_depths", "csv", "", "r=eu/a.csv", "key,value\na,1\n", "c.csv", "key,value\nc,3\n");
    addText(
        "long_directory",
        "csv",
        "",
        "key=02134/a.csv",
        "v\n1\n",
        "key=89440434161094012346/a.csv",
        "v\n2\n");
    addText("line_endings", "csv", "", "a.csv", "value,key\n1,a\n2,b\r\n\"x\r\ny\",c\r\n");
    addText(
        "empty_fields",
        "csv",
        "",
        "a [1].csv",
        "key,a,b\nu,,x\nq,\"\",y\n",
        "b.csv",
        "B,key,a\n1,r,2\n",
        "c.csv",
        "");
    addText(
        "numbers",
        "json",
        "",
        "a.json",
        "{\"key\":1,\"z\":9007199254740993,\"a\":{\"y\":1,\"x\":2}}\n{\"key\":2,\"z\":0.50}");
    addCase(
        "zstd",
        "csv",
        writeBytes(
            "zstd/a.csv.zst", com.github.luben.zstd.Zstd.compress("key\na\n".getBytes(UTF_8))),
        Map.of(),
        "");
    addCase("gzip", "csv", writeBytes("gzip/a.csv.gz", compressGzip("key\na\n")), Map.of(), "");
    Path bzip2 = writeBytes("bzip2/a.csv.bz2", new byte[0]);
    try (var output = new BZip2CompressorOutputStream(Files.newOutputStream(bzip2))) {
      output.write("key\na\n".getBytes(UTF_8));
    }
    Path plain = writeText("plain/a.csv", "key\na\n");
    addExpectation("bzip2", "csv", bzip2, Map.of(), plain, CsvSettings.DEFAULTS);
    writeText("plain/b.txt", "not,data");
    addExpectation(
        "filtered",
        "csv",
        plain.getParent(),
        Map.of("pathGlobFilter", "*.csv"),
        plain,
        CsvSettings.DEFAULTS);
    addExpectation(
        "utf16",
        "csv",
        writeBytes("utf16/a.csv", "key\na\n".getBytes(StandardCharsets.UTF_16)),
        Map.of("encoding", "UTF-16"),
        plain,
        CsvSettings.DEFAULTS);
    Path dialect = writeText("dialect/a.csv", "key;a;b\nk;\"x\\\"y\";\\N\n");
    addExpectation(
        "dialect",
        "csv",
        dialect,
        Map.of("sep", ";", "escape", "\\", "nullValue", "\\N"),
        dialect,
        new CsvSettings(';', true, false, List.of(), CsvEscape.BACKSLASH, List.of("\\N")));
    Path headerless = writeText("headerless/a.csv", "a,1\nb,2\n");
    expectations.add(
        new Expectation(
            new ParityJob.Case(
                "headerless",
                headerless.toString(),
                "csv",
                "_c0",
                List.of(),
                Map.of("header", "false"),
                ""),
            headerless,
            new CsvSettings(null, true, false, List.of("_c0", "_c1")),
            ""));
    // The executor is lost after the upload, so another one reads the file again.
    Path large =
        writeText(
            "kill/a.csv",
            IntStream.range(0, 100_000)
                .mapToObj(row -> row + ",v" + row + "\n")
                .collect(Collectors.joining("", "key,value\n", "")));
    expectations.add(
        new Expectation(
            new ParityJob.Case(
                "lost_executor", large.toString(), "csv", "key", List.of(), Map.of(), "kill"),
            large,
            CsvSettings.DEFAULTS,
            ""));
  }

  private void addInvalidText() throws IOException {
    addText("two_objects", "json", "exactly one JSON object", "a.json", "{\"key\":1}{\"key\":2}\n");
    addText("open_quote", "csv", "a quote is not closed", "a.csv", "key,value\na,\"1\nb,2\n");
    addCase(
        "comment",
        "csv",
        directory.resolve("open_quote"),
        Map.of("comment", "#"),
        "do not support --option comment=#");
    addText("zero_tail", "csv", "zero byte", "a.csv", "key,value\na,1" + "\0".repeat(999));
    addText("escapes", "csv", "--option 'escape=\\'", "a.csv", "key,value\na,\"x\\\\y\"\n");
    addText(
        "second_header",
        "csv",
        "repeats the header",
        "a.csv",
        "key,a,b\n1,2,3\n\"key\",\"b\",\"a\"\n");
    addText(
        "missing_text_column",
        "csv",
        "'value' is missing",
        "a.csv",
        "key,value\na,1\n",
        "b.csv",
        "key,v\nb,2\n");
    Path changed = writeText("changed/a.csv", "key\na\n").getParent();
    expectations.add(
        new Expectation(
            new ParityJob.Case(
                "changed",
                changed.toString(),
                "csv",
                "key",
                List.of(),
                Map.of(),
                changed.resolve("b.csv").toString()),
            changed,
            CsvSettings.DEFAULTS,
            "b.csv: the file changed or was deleted"));
    addText("gap", "csv", "has no part 1", "part-00000", "key\na\n", "part-00002", "key\nb\n");
    // Java's file API can create such a name only from a URI.
    Files.writeString(
        Path.of(
            URI.create(
                writeText("latin1_name/a.csv", "key\na\n").getParent().toUri() + "M%FCller.csv")),
        "key\nb\n");
    addCase(
        "latin1_name",
        "csv",
        directory.resolve("latin1_name"),
        Map.of(),
        "M%FCller.csv: the name is not valid");
    addCase(
        "latin1_glob",
        "csv",
        directory.resolve("latin1_name/*.csv"),
        Map.of(),
        "M%FCller.csv: the name is not valid");
    addCase(
        "latin1",
        "csv",
        writeBytes("latin1/a.csv", "key\nJos\u00e9\n".getBytes(StandardCharsets.ISO_8859_1)),
        Map.of(),
        "not valid UTF-8");
    addCase(
        "truncated",
        "csv",
        writeBytes("truncated/a.csv.gz", Arrays.copyOf(compressGzip("key\na\n"), 20)),
        Map.of(),
        "a.csv.gz: cannot read");
    Path extraField = writeText("extra_field/a.csv", "key,name,value\nb,Smith, John,20\n");
    addCase(
        "extra_field",
        "csv",
        extraField,
        Map.of("multiLine", "false", "escape", "\"", "nullValue", "", "enforceSchema", "false"),
        "expected 3 fields");
    Files.setLastModifiedTime(writeText("appended/_SUCCESS", ""), FileTime.fromMillis(0));
    writeText("appended/_temporary/0/part-00001", "");
    addCase(
        "appended",
        "csv",
        writeText("appended/day=2/part-00000", "key\na\n").getParent(),
        Map.of(),
        "failed or is still running");
  }

  private void addParquet() throws IOException {
    byte[] valid = Files.readAllBytes(PARQUET_RESOURCES.resolve("gzip.parquet"));
    writeBytes("nested/late/b.parquet", valid);
    writeBytes("nested/_common_metadata", valid);
    addCase("nested", "parquet", directory.resolve("nested"), Map.of(), "");
    writeBytes("shadowed/value=other/day=7/city=Z%C3%BCrich/a.parquet", valid);
    addCase("shadowed", "parquet", directory.resolve("shadowed"), Map.of(), "");
    writeBytes("depths/r=eu/a.parquet", valid);
    addCase(
        "depths",
        "parquet",
        writeBytes("depths/b.parquet", valid).getParent(),
        Map.of(),
        "different name=value directories");
    writeBytes("empty_part/a.parquet", valid);
    addCase(
        "empty_part",
        "parquet",
        writeText("empty_part/b.parquet", "").getParent(),
        Map.of(),
        "b.parquet: cannot read");
    writeBytes("missing_column/a.parquet", valid);
    byte[] renamed =
        new String(valid, StandardCharsets.ISO_8859_1)
            .replace("value", "other")
            .getBytes(StandardCharsets.ISO_8859_1);
    addCase(
        "missing_column",
        "parquet",
        writeBytes("missing_column/b.parquet", renamed).getParent(),
        Map.of(),
        "b.parquet: column 'value' is missing");
    byte[] damaged = valid.clone();
    damaged[133] ^= 1 << 6;
    addCase(
        "damaged_gzip",
        "parquet",
        writeBytes("damaged_gzip/a.parquet", damaged),
        Map.of(),
        "a.parquet");
    addCase(
        "damaged_page",
        "parquet",
        PARQUET_RESOURCES.resolve("damaged-page.parquet"),
        Map.of(),
        "damaged-page.parquet");
    Path typed =
        writeBytes(
            "typed/v=1.10/n=089440434161094012346/t=2027-01-08 10%3A00%3A00/d=Z%C3%BCrich %FC/a.parquet",
            valid);
    Path root = typed.getParent().getParent().getParent().getParent().getParent();
    expectations.add(
        new Expectation(
            new ParityJob.Case(
                "typed",
                root.toString(),
                "parquet",
                "key",
                List.of("v", "n", "t", "d"),
                Map.of(),
                ""),
            root,
            CsvSettings.DEFAULTS,
            ""));
  }

  /** Spark has no Avro source without a further package, and only Spark reads ORC. */
  private void addSamples(Path samples) throws IOException {
    for (String group : List.of("exports", "more-exports", "csv-spectrum", "parquet", "tables")) {
      try (Stream<Path> children = Files.list(samples.resolve(group))) {
        for (Path sample : children.sorted().toList()) {
          String format = findFormat(sample);
          if (!format.isEmpty() && !(group.equals("csv-spectrum") && format.equals("json"))) {
            String table = "sample_" + expectations.size();
            boolean isTabSeparated = sample.toString().endsWith(".tsv");
            expectations.add(
                new Expectation(
                    new ParityJob.Case(
                        table,
                        sample.toString(),
                        format,
                        findKeyColumn(sample),
                        List.of(),
                        isTabSeparated ? Map.of("sep", "\t") : Map.of(),
                        ""),
                    sample,
                    CsvSettings.DEFAULTS,
                    SAMPLE));
          }
        }
      }
    }
  }

  private static String findFormat(Path sample) throws IOException {
    try (Stream<Path> files = Files.walk(sample)) {
      return files
          .map(file -> file.toString().replaceFirst(".*\\.", "").replaceFirst("^(tsv|txt)$", "csv"))
          .filter(List.of("csv", "json", "parquet")::contains)
          .max(String::compareTo)
          .orElse("");
    }
  }

  /** Returns the first column that is named like an id, else the first column. */
  private static String findKeyColumn(Path sample) {
    InputSettings settings =
        new InputSettings("?", List.of(), null, UTF_8, 0, CsvSettings.DEFAULTS);
    try {
      FileSource.open(List.of(sample.toString()), settings, BlobStoreSettings.DEFAULTS).close();
      return "?";
    } catch (IOException e) {
      String columns = e.getMessage().replaceFirst("(?s).*The columns are ", "");
      List<String> names =
          Pattern.compile("'([^']*)'")
              .matcher(columns)
              .results()
              .map(match -> match.group(1))
              .toList();
      return Stream.concat(names.stream().filter(name -> name.endsWith("id")), names.stream())
          .findFirst()
          .orElse("id");
    }
  }

  private void addText(String name, String format, String expectedError, String... namesAndTexts)
      throws IOException {
    for (int index = 0; index < namesAndTexts.length; index += 2) {
      writeText(name + "/" + namesAndTexts[index], namesAndTexts[index + 1]);
    }
    addCase(name, format, directory.resolve(name), Map.of(), expectedError);
  }

  private void addCase(
      String name, String format, Path input, Map<String, String> options, String expectedError) {
    expectations.add(
        new Expectation(
            new ParityJob.Case(name, input.toString(), format, "key", List.of(), options, ""),
            input,
            CsvSettings.DEFAULTS,
            expectedError));
  }

  private void addExpectation(
      String name,
      String format,
      Path input,
      Map<String, String> options,
      Path localInput,
      CsvSettings csv) {
    expectations.add(
        new Expectation(
            new ParityJob.Case(name, input.toString(), format, "key", List.of(), options, ""),
            localInput,
            csv,
            ""));
  }

  private Path writeText(String name, String text) throws IOException {
    return writeBytes(name, text.getBytes(UTF_8));
  }

  private Path writeBytes(String name, byte[] content) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.write(directory.resolve(name), content);
  }

  private static byte[] compressGzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
