package io.flipstore.input.row;

import static io.flipstore.input.reader.Inputs.SPLIT_BYTES;
import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.openSource;
import static io.flipstore.input.reader.Inputs.readPairs;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputSettings;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyEncoderTest {
  @TempDir Path directory;

  @Test
  void joinsColumnsAndDirectoriesInTheGivenOrder() throws Exception {
    Path file = writeFile("country=US/a.csv", "id,time,score\n7,12:30,x\n");

    assertThat(readPairs(file, selectKey(":", "country", "ID", "time")))
        .containsExactly("US:7:12:30=x");
    assertThat(readPairs(file, selectKey("→", "time", "id"))).containsExactly("12:30→7=x");
    assertRefused(file, selectKey(":", "time", "id"), "'time' contains", "--key-separator");
  }

  @ParameterizedTest
  @ValueSource(strings = {":", "::", ":a:"})
  void differentPartsNeverFormOneKey(String separator) throws IOException {
    Field[] columns = {new Field(), new Field(), new Field()};
    KeyDefinition definition = new KeyDefinition(List.of("x", "y", "z"), separator);
    KeyEncoder encoder =
        new KeyEncoder(
            KeySelection.resolveNames(definition, new Header("", definition.names(), "")), columns);
    List<String> texts = List.of("", ":", "a", "::", ":a", "a:", "aa", ":a:", "a:a");
    Map<String, List<String>> partsByKey = new HashMap<>();
    for (int index = 0; index < 9 * 9 * 9; index++) {
      List<String> parts =
          List.of(texts.get(index % 9), texts.get(index / 9 % 9), texts.get(index / 81));
      for (int part = 0; part < columns.length; part++) {
        columns[part].setObject(parts.get(part));
      }
      if (encoder.encodeKey() == null) {
        Field key = encoder.getKey();
        String text = new String(key.array, key.offset, key.length, UTF_8);
        assertThat(partsByKey.put(text, parts)).as(text).isNull();
      }
    }
    assertThat(partsByKey).containsKey("a" + separator + "aa" + separator + ":a:");
  }

  @Test
  void refusesEmptyPartInCsv() throws IOException {
    assertRefused(
        writeFile("a.csv", "a,b\n1,\n"), selectKey(":", "a", "b"), "key part 'b' is empty");
  }

  @Test
  void countsTheFormsOfEachPart() throws Exception {
    Path file = writeFile("a.csv", "country,id,value\nUS,1001.0,x\nDE,007,y\n");

    try (RecordSource source = openSource(file, selectKey(":", "country", "id"), SPLIT_BYTES);
        SplitReader reader = source.openReader()) {
      while (reader.readNextSplit(
          (key, keyOffset, keyLength, value, valueOffset, valueLength, line) -> {})) {}
      reader.checkComplete();
      assertThat(reader.getStatistics().keyFormCounts())
          .isEqualTo(Map.of("1.text", 2L, "2.integer_as_float", 1L, "2.zero_padded_integer", 1L));
    }
  }

  @Test
  void separatorOptionHasTheEscapesOfTheDelimiter() {
    List<String> names = List.of("a", "b");

    assertThat(KeyDefinition.fromOptions(names, "\\t")).isEqualTo(new KeyDefinition(names, "\t"));
    assertThat(KeyDefinition.fromOptions(names, "\\x1f"))
        .isEqualTo(new KeyDefinition(names, "\037"));
    assertThat(KeyDefinition.fromOptions(names, "\\")).isEqualTo(new KeyDefinition(names, "\\"));
    assertThatThrownBy(() -> KeyDefinition.fromOptions(names, "\\xff"))
        .hasMessageContaining("--key-separator");
  }

  @Test
  void readsMembersOfDynamoDbExportAndKeepsTheItem() throws Exception {
    String item = "{\"n\":{\"N\":\"1\"},\"id\":{\"S\":\"\\u00e9\"}}";
    Path file = writeFile("a.json", "{\"Item\":" + item + "}\n");

    assertThat(readPairs(file, selectKey(":", "Item.id.S"))).containsExactly("é=" + item);
    assertThat(readPairs(file, selectKey(":", "Item.id.S", "Item.n.N")))
        .containsExactly("é:1=" + item);
    assertRefused(file, selectKey(":", "Item.id"), "is an object", "--key 'Item.id.S'");
  }

  @Test
  void refusesObjectIdOfMongoDbAndNamesItsMember() throws Exception {
    Path file = writeFile("a.json", "{\"_id\":{\"$oid\":\"01\"},\"value\":1}\n");

    assertRefused(file, selectKey(":", "_id"), "the key is an object", "--key '_id.$oid'");
    assertThat(readPairs(file, selectKey(":", "_id.$oid"))).containsExactly("01=1");
  }

  @Test
  void namesMayContainDots() throws Exception {
    Path file = writeFile("a.json", "{\"a\":{\"b\":1,\"c.d\":[2, 3]},\"a.b\":4,\"value\":0}\n");

    assertThat(readPairs(file, selectKey(":", "a.b", "a.c.d"))).containsExactly("4:[2,3]=0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"c": 1}         | member 'a.b' is missing
          {"bb": 1}        | member 'a.b' is missing
          null             | member 'a.b' is missing
          "{}"             | member 'a.b' is missing
          {"b": 1, "b": 2} | member 'a.b' appears 2 times
          {"b": null}      | the key is null
          {"b": 1.0}       | floating-point
          {"b": {}}        | the key is an object
          {"b": "\\ud800"} | unpaired surrogate
          """)
  void refusesInvalidMember(String json, String expectedText) throws IOException {
    assertRefused(
        writeFile("a.json", "{\"a\":" + json + "}\n"), selectKey(":", "a.b"), expectedText);
  }

  @Test
  void keyColumnOfManifestRestoresTheDefinition() {
    KeyDefinition composite = new KeyDefinition(List.of("a\"", "b.c", ":"), ",");
    assertThat(composite.formatKeyColumn()).isEqualTo("[\"a\\\"\",\",\",\"b.c\",\",\",\":\"]");
    assertThat(KeyDefinition.parseKeyColumn(composite.formatKeyColumn())).isEqualTo(composite);
    for (String name : List.of("id", "", "7", "[1,2,3]", "[\"a\",\"b\"]", "[\"a\",\"\",\"b\"]")) {
      assertThat(KeyDefinition.parseKeyColumn(name)).isEqualTo(KeyDefinition.ofColumn(name));
    }
  }

  private Path writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text);
  }

  private static InputSettings selectKey(String separator, String... names) {
    KeyDefinition key = new KeyDefinition(List.of(names), separator);
    return new InputSettings(key, List.of(), null, UTF_8, 0, CsvSettings.DEFAULTS, null);
  }
}
