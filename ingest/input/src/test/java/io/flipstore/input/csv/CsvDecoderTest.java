package io.flipstore.input.csv;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static io.flipstore.input.reader.Inputs.readRows;
import static io.flipstore.input.reader.Inputs.selectColumns;
import static io.flipstore.input.reader.Inputs.selectDialect;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.input.CsvEscape;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputSettings;
import io.flipstore.input.file.InputLister;
import io.flipstore.input.reader.FileSource;
import io.flipstore.input.reader.Inputs;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvDecoderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\na,1\nb,\n",
        "\ufeffkey,value\r\na,1\r\nb,",
        "\n\nkey,value\n\na,1\n \n,\nb,\"\"\n\n",
        "KEY ,Value\ra,1\rb,\r",
        "value,other,key\n1,x,a\n,y,b\n",
        "\ufeff\"key\",\"value\"\n\"a\",\"1\"\n\"b\",\"\"",
        ",key,value\n0,a,1\n1,b,\n"
      })
  void ordinaryVariantsReadAsCleanFile(String text) throws Exception {
    assertThat(readPairs(writeCsv(text))).containsExactly("a=1", "b=");
  }

  @Test
  void selectsDefaultAndRequestedColumns() throws Exception {
    Path file = writeCsv("id,a,b\n007,\"x\"\"\\\n\t\1é\", 2\n");
    assertThat(readPairs(file, selectColumns("id")))
        .containsExactly("007={\"a\":\"x\\\"\\\\\\n\\t\\u0001é\",\"b\":\" 2\"}");
    assertThat(readPairs(file, selectColumns("B", "id"))).containsExactly(" 2=007");
    assertThat(readPairs(file, selectColumns("id", "b", "id")))
        .containsExactly("007={\"b\":\" 2\",\"id\":\"007\"}");
    assertThat(readPairs(writeCsv("key\n1\n"))).containsExactly("1=");
    assertThat(readPairs(writeCsv("key,name\n"))).isEmpty();
  }

  @Test
  void ignoresTrailingDelimiterButNoDataAfterIt() throws Exception {
    assertThat(readPairs(writeCsv("key,name,\n1,a,\n2,\n"))).containsExactly("1=a", "2=");
    assertRefused(writeCsv("key,name,\n1,a,b\n"), "expected 2 fields, found 3");
  }

  @Test
  void reportsCountAndFirstMalformedRows() throws Exception {
    assertRefused(
        writeCsv(
            "key,value\na\n\"b\nb\",1\n,2\nc,\"3\"x\n"
                + "k".repeat(4097)
                + ",1\n"
                + "d,4,5\n".repeat(1000)),
        "1004 malformed rows",
        ":2: expected 2 fields, found 1",
        ":5: the key is empty",
        ":6: text follows a closing quote",
        ":7: the key has 4097 bytes",
        "and 999 more");
    assertRefused(writeCsv("key,value\na,\"1\nb,2\n"), ":2: a quote is not closed");
  }

  @Test
  void refusesMissingAndAmbiguousColumns() throws Exception {
    assertRefused(
        writeCsv("a,b\n1,2\n"), selectColumns("id"), "column 'id' is missing", "'a', 'b'");
    assertRefused(writeCsv("key,a,a\n1,2,3\n"), "column 'a' appears 2 times");
    assertRefused(writeCsv(""), "the file is empty");
  }

  @Test
  void otherDialectsNameTheirOptionAndReadWithIt() throws Exception {
    assertOptionRequired(
        "key;value\na;1\n", "--delimiter ';'", 0, new CsvSettings(';', true, false, List.of()));
    assertOptionRequired(
        "key\tvalue\na\t1\n",
        "--delimiter '\\t'",
        0,
        new CsvSettings('\t', true, false, List.of()));
    assertOptionRequired(
        "key, value\na , \"1\" \n", "--trim", 0, new CsvSettings(null, true, true, List.of()));
    assertOptionRequired(
        "a,1\n", "--columns", 0, new CsvSettings(null, true, false, List.of("key", "count")));
    assertOptionRequired(
        "key,value,size\na,1,\"5\n",
        "--no-quotes",
        0,
        new CsvSettings(null, false, false, List.of()));
    for (String title : List.of("Report", "Report,", "\"Report", "Report, March", "sep=,")) {
      assertOptionRequired(
          title + "\r\nkey,value\r\na,1\r\n", "--skip-lines", 1, CsvSettings.DEFAULTS);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "UTF-16", "UTF-16LE"})
  void otherEncodingsNameTheirOptionAndReadWithIt(Charset encoding) throws Exception {
    Path file = Files.writeString(directory.resolve("text.tsv"), "key\tvalue\né\t€\n", encoding);
    assertRefused(file, "--encoding");
    assertThat(
            readPairs(
                file, new InputSettings(null, List.of(), null, encoding, 0, CsvSettings.DEFAULTS)))
        .containsExactly("é=€");
  }

  @Test
  void neverGuessesKeyColumn() throws Exception {
    assertRefused(writeCsv("alice,gold\nbob,silver\n"), "--key", "--columns");
    InputLister lister =
        new InputLister(List.of(writeCsv("tier,ID\ngold,a\n").toString()), bucket -> null);
    assertThat(
            readRows(
                new FileSource(
                    lister, InputSettings.DEFAULTS, createLiveLookup("id"), Inputs.SPLIT_BYTES)))
        .extracting(Inputs.Row::key)
        .containsExactly("a");
    assertThatThrownBy(() ->
            new FileSource(
                lister, InputSettings.DEFAULTS, createLiveLookup("user"), Inputs.SPLIT_BYTES))
        .hasMessageContainingAll("'user' (the live version's key)", "--key");
  }

  @Test
  void refusesHeaderWhenColumnsAreNamed() throws Exception {
    assertRefused(
        writeCsv("key,value\na,1\n"),
        new InputSettings(
            null,
            List.of(),
            null,
            UTF_8,
            0,
            new CsvSettings(null, true, false, List.of("key", "value"))),
        "Omit --columns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Unnamed: 0", "__index_level_0__", "_hoodie_commit_time"})
  void producerMetadataIsValueOnlyOnRequest(String name) throws Exception {
    Path file = writeCsv(name + ",key,score\n0,a,10\n");
    assertThat(readPairs(file)).containsExactly("a=10");
    assertThat(readPairs(file, selectColumns("key", name))).containsExactly("a=0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"C:\\dir, x", "{\"x\":1}", "a\",b", "\"", "a,\\", "\\\n\\\\"})
  void sparkEscapesNameTheirOptionAndReadWithIt(String value) throws Exception {
    Path file =
        writeCsv(
            "key,value\na,\""
                + value.replace("\\", "\\\\").replace("\"", "\\\"")
                + "\"\nb,\\\\x\n");
    assertRefused(file, ":2: ", "--escape backslash");
    assertThat(readPairs(file, selectDialect(CsvEscape.BACKSLASH, null)))
        .containsExactly("a=" + value, "b=\\\\x");
  }

  @Test
  void backslashIsLiteralInRfc4180() throws Exception {
    assertThat(readPairs(writeCsv("key,value\na,\"\\\\host\\dir\\\"\nb,\"\"\"\\\\\"\"\"\n")))
        .containsExactly("a=\\\\host\\dir\\", "b=\"\\\\\"");
    assertThat(readPairs(writeCsv("key,value\na,\"\\\\\"\n"), selectDialect(CsvEscape.QUOTE, null)))
        .containsExactly("a=\\\\");
  }

  @Test
  void nullTextNamesItsOptionAndReadsWithIt() throws Exception {
    Path file = writeCsv("key,x,y\na,\\N,\"\\N\"\n");
    InputSettings withNulls = selectDialect(null, List.of("\\N"));
    assertRefused(file, ":2: ", "--null '\\N'", "--no-null");
    assertThat(readPairs(file, withNulls)).containsExactly("a={\"x\":null,\"y\":\"\\\\N\"}");
    assertThat(readPairs(writeCsv("key,x\na,\\N\n"), withNulls)).containsExactly("a=");
    assertThat(readPairs(file, selectDialect(null, List.of()))).containsExactly("a=\\N");
    assertRefused(writeCsv("key,x\n\\N,1\n"), withNulls, ":2: the key is null");
  }

  @Test
  void readsPostgresTextFormat() throws Exception {
    InputSettings settings = selectDialect(CsvEscape.POSTGRES, null);
    Path file =
        Files.writeString(
            directory.resolve("copy.tsv"), "key\tvalue\na\t\"x\\ty\\n\nb\t\\N\nc\t\\\\N\n");
    assertThat(readPairs(file, settings)).containsExactly("a=\"x\ty\n", "b=", "c=\\N");
    assertRefused(
        Files.writeString(file, "key\tvalue\na\tx\\\n"),
        settings,
        ":2: a field has a backslash sequence");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,age,income",
        "key,income,age",
        "AGE,Key,income",
        "\ufeffkey,income,age",
        "key,salary,age"
      })
  void refusesHeaderOfConcatenatedFile(String secondHeader) throws Exception {
    assertRefused(
        writeCsv("key,age,income\n" + "a,30,500\n".repeat(200) + secondHeader + "\nb,720,41\n"),
        ":202: the row repeats the header",
        "--columns");
  }

  @Test
  void readsDataThatResemblesHeader() throws Exception {
    assertThat(readPairs(writeCsv("key,value\nkey,1\nvalue,value\n")))
        .containsExactly("key=1", "value=value");
    assertThat(readPairs(writeCsv("key\nkey\n"))).containsExactly("key=");
    CsvSettings namedColumns = new CsvSettings(null, true, false, List.of("key", "value"));
    assertThat(
            readPairs(
                writeCsv("key,value\na,1\nvalue,key\n"),
                new InputSettings(null, List.of(), null, UTF_8, 1, namedColumns)))
        .containsExactly("a=1", "value=key");
  }

  @Test
  void postgresEscapesNeedTheirOptionWhateverTheNullText() throws Exception {
    Path file =
        Files.writeString(directory.resolve("copy.tsv"), "key\tvalue\na\tCORP\\\\ann\nb\tx\\ny\n");
    assertRefused(file, "2 malformed rows", "--escape postgres", "--escape none");
    assertRefused(file, selectDialect(null, List.of("\\N")), "--escape postgres");
    assertRefused(file, selectDialect(null, List.of()), "--escape postgres");
    assertRefused(
        writeCsv("key,value\nb,x\\ny\n"), selectDialect(null, List.of("\\N")), "--escape postgres");
    assertThat(readPairs(file, selectDialect(CsvEscape.POSTGRES, null)))
        .containsExactly("a=CORP\\ann", "b=x\ny");
    assertThat(readPairs(file, selectDialect(CsvEscape.NONE, null)))
        .containsExactly("a=CORP\\\\ann", "b=x\\ny");
    assertThat(readPairs(Files.writeString(file, "key\tvalue\na\tC:\\temp\\dir\n")))
        .containsExactly("a=C:\\temp\\dir");
    assertThat(readPairs(writeCsv("key,value\na,C:\\temp\n"))).containsExactly("a=C:\\temp");
  }

  @Test
  void readsDelimiterThatPostgresEscaped() throws Exception {
    Path file = writeCsv("key,value\na,x\\,y\nb\\\\,\\\\\\,\n");
    assertRefused(file, ":2: ", "--escape postgres");
    assertThat(readPairs(file, selectDialect(CsvEscape.POSTGRES, null)))
        .containsExactly("a=x,y", "b\\=\\,");
  }

  @Test
  void quoteInTsvFieldCannotHideRows() throws Exception {
    Path file =
        Files.writeString(directory.resolve("input.tsv"), "key\tvalue\na\t\"x\nb\t2\nc\t5\"\n");
    assertRefused(file, ":2: ", "--no-quotes", "--escape quote");
    assertThat(readPairs(file, selectDialect(CsvEscape.QUOTE, null)))
        .containsExactly("a=x\nb\t2\nc\t5");
    assertThat(readPairs(Files.writeString(file, "key\tvalue\na\t\"x\ny\"\n")))
        .containsExactly("a=x\ny");
  }

  private static LiveManifestLookup createLiveLookup(String keyColumn) {
    return () ->
        Optional.of(
            new Manifest(
                Manifest.FORMAT_VERSION,
                "table",
                new BuildId(1),
                0,
                Instant.EPOCH,
                keyColumn,
                List.of(),
                List.of(new PartitionInfo(8192, 0, 0, 0))));
  }

  private void assertOptionRequired(
      String text, String option, int skippedLineCount, CsvSettings csv) throws Exception {
    Path file = writeCsv(text);
    assertRefused(file, option);
    assertThat(
            readPairs(file, new InputSettings(null, List.of(), null, UTF_8, skippedLineCount, csv)))
        .containsExactly("a=1");
  }

  private Path writeCsv(String text) throws IOException {
    return Files.writeString(directory.resolve("input.csv"), text);
  }
}
