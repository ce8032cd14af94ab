package io.flipstore.input.json;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static io.flipstore.input.reader.Inputs.selectColumns;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class JsonLinesDecoderTest {
  @TempDir Path directory;

  @Test
  void keepsNumbersExactAndNestedValuesAsJson() throws Exception {
    Path file =
        writeLines(
            """
            {"key": 18446744073709551615, "value": 1.10}\r

              {"value": {"a b": [1, null, "x \\" \\\\"], "c": 1e400}, "key": "\\u00e9\\ud83d\\ude00", "other": {}}
            {"key": "", "value": null}
            {"key": true, "value": "a\\nb"}\
            """);
    assertThat(readPairs(file))
        .containsExactly(
            "18446744073709551615=1.10",
            "é😀={\"a b\":[1,null,\"x \\\" \\\\\"],\"c\":1e400}",
            "=",
            "true=a\nb");
  }

  @Test
  void omittedMemberIsNullUnlessNoRowHasIt() throws Exception {
    Path file = writeLines("{\"id\":1,\"a\":\"x\"}\n{\"b\":2,\"id\":2}\n");
    assertThat(readPairs(file, selectColumns("id")))
        .containsExactly("1={\"a\":\"x\",\"b\":null}", "2={\"a\":null,\"b\":2}");
    assertRefused(file, selectColumns("id", "a", "c"), "column 'c' is missing from every row");
  }

  @Test
  void lateMemberMatchesInAnotherLetterCase() throws Exception {
    Files.writeString(directory.resolve("0.jsonl"), "{\"key\":\"a\",\"value\":1}");
    Files.writeString(
        directory.resolve("1.jsonl"),
        "{\"key\":\"b\"}\n".repeat(2000) + "{\"key\":\"c\",\"Value\":2}");

    assertThat(readPairs(directory)).contains("a=1", "c=2");
    assertThat(readPairs(directory, selectColumns("key", "VALUE"))).contains("a=1", "c=2");
  }

  @Test
  void refusesLateMemberWithTwoSpellings() throws Exception {
    String filler = "{\"key\":\"a\"}\n".repeat(2000);
    Path file =
        writeLines(filler + "{\"key\":\"c\",\"e\":1}\n" + filler + "{\"key\":\"d\",\"E\":2}\n");

    assertRefused(file, selectColumns("key", "e"), "differ only in letter case");
  }

  @Test
  @ExpectedToFail("A split cannot know whether another split has the exact name")
  void exactNameSelectsOneOfTwoLateMembers() throws Exception {
    Path file = writeLines("{\"key\":\"a\"}\n".repeat(2000) + "{\"key\":\"c\",\"e\":1,\"E\":2}\n");

    assertThat(readPairs(file, selectColumns("key", "e"))).contains("c=1");
  }

  @Test
  void lateMemberIsNeverDropped() throws Exception {
    Path file = writeLines("{\"id\":1,\"a\":1}\n".repeat(2000) + "{\"id\":2,\"a\":1,\"late\":3}\n");
    assertRefused(file, selectColumns("id"), ":2001: column 'late'", "--value");
    assertThat(readPairs(file, selectColumns("id", "a", "late")))
        .endsWith("2={\"a\":1,\"late\":3}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"key": null, "value": 1}                | the key is null
          {"value": 1}                             | column 'key' is missing
          {"key": 1.0, "value": 1}                 | the key is a floating-point number
          {"key": 1, "key": 2, "value": 1}         | column 'key' appears twice
          {"key": secret, "value": 1}              | invalid JSON
          {"key": 1, "value":                      | invalid JSON
          {"key": 1, "value": NaN}                 | invalid JSON: NaN and Infinity
          {"key": 1, "value": "\\ud83d"}           | a string has an unpaired surrogate
          {"key": 1, "value": 1} {"key": 2}        | expected exactly one JSON object
          [1]                                      | expected a JSON object
          """)
  void malformedLineDoesNotAffectOthers(String line, String problem) throws Exception {
    String validLines = "{\"key\":\"a\",\"value\":1}\n".repeat(50);
    assertRefused(
        writeLines(validLines + line + "\n" + validLines), "1 malformed row:", ":51: " + problem);
  }

  @Test
  void omittedOnlyValueIsEmptyEvenThroughoutOneFile() throws Exception {
    writeLines("{\"key\":\"a\",\"v\":\"x\"}\n{\"key\":\"b\"}\n");
    Files.writeString(directory.resolve("part-1.json"), "{\"key\":\"c\"}\n");
    assertThat(readPairs(directory)).containsExactly("a=x", "b=", "c=");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void namesExceededLimitOnAnyLine(int validLineCount) throws Exception {
    String prefix = "{\"key\":1,\"value\":1}\n".repeat(validLineCount) + "{\"key\":2,\"value\":";
    String location = ":" + (validLineCount + 1) + ": ";
    assertRefused(
        writeLines(prefix + "[".repeat(5_000) + "]".repeat(5_000) + "}\n"),
        location + "a value is nested too deeply");
    assertRefused(
        writeLines(prefix + "1".repeat(2_000) + "}\n"),
        location + "Number value length (2000) exceeds");
    assertRefused(
        writeLines(
            prefix
                + IntStream.range(0, 20_000)
                    .mapToObj(index -> ",\"m" + index + "\":1")
                    .collect(Collectors.joining("", "1", "}\n"))),
        location + "the row exceeds the limit of 16384 members");
  }

  @Test
  void refusesJsonDocument() throws Exception {
    assertRefused(writeLines("[\n{\n\"key\": 1\n}\n]\n"), "expected JSON Lines");
  }

  private Path writeLines(String text) throws IOException {
    return Files.writeString(directory.resolve("input.jsonl"), text);
  }
}
