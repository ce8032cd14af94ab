package io.flipstore.input;

import static io.flipstore.input.Inputs.assertRefused;
import static io.flipstore.input.Inputs.readPairs;
import static io.flipstore.input.Inputs.selectColumns;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    assertThat(readPairs(file))
        .containsExactly("007={\"a\":\"x\\\"\\\\\\n\\t\\u0001é\",\"b\":\" 2\"}");
    assertThat(readPairs(file, selectColumns("B", "id"))).containsExactly(" 2=007");
    assertThat(readPairs(file, selectColumns(null, "b", "id")))
        .containsExactly("007={\"b\":\" 2\",\"id\":\"007\"}");
    assertThat(readPairs(writeCsv("id\n1\n"))).containsExactly("1=");
    assertThat(readPairs(writeCsv("id,name\n"))).isEmpty();
  }

  @Test
  void ignoresTrailingDelimiterButNoDataAfterIt() throws Exception {
    assertThat(readPairs(writeCsv("id,name,\n1,a,\n2,\n"))).containsExactly("1=a", "2=");
    assertRefused(writeCsv("id,name,\n1,a,b\n"), "expected 2 fields, found 3");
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
    assertRefused(writeCsv("id,a,a\n1,2,3\n"), "column 'a' appears 2 times");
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
        "a,1\n", "--columns", 0, new CsvSettings(null, true, false, List.of("id", "count")));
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
