package io.flipstore.protocol.fields;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FieldSelectionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"é":1,"b":2,"a":"x"}                     | {"é":1,"a":"x"}
          {"b":{"a":1},"c":["a",{"a":"}"}]}         | {}
          {"b":"\\",\\"a\\":\\\\","a":[{"]":[]},2]} | {"a":[{"]":[]},2]}
          { "b" : -1.5e+3 , "a" : null }            | {"a" : null}
          {"\\u00e9":true,"\\u0061":false,"A":0}    | {"\\u00e9":true,"\\u0061":false}
          {"a":1,"aa":2,"":3,"a":4}                 | {"a":1,"a":4}
          {}                                        | {}
          """)
  void projectionHasTheSelectedTopLevelMembers(String value, String expected) {
    assertThat(projectText(selectFields("a", "é"), value)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "text",
        "[{\"a\":1}]",
        "{\"a\":1",
        "{\"a\":1}x",
        "{\"a\":1,}",
        "{\"a\":}",
        "{\"a\":\"x}",
        "{\"a\":[1}",
        "{\"a\":1 \"b\":2}",
        "{a:1}",
        "{\"a\\"
      })
  void projectionOfAnyOtherValueIsEmpty(String value) {
    assertThat(projectText(selectFields("a"), value)).isEmpty();
    assertThat(selectFields("a").extractFields(value.getBytes(UTF_8))).isNull();
  }

  @Test
  void extractedFieldsAreUnquotedAndInTheOrderOfTheNames() {
    String value =
        "{\"s\":\"\\\"\\n\\/\\ud83d\\ude00\\ud83d\\u00e9\",\"n\":null,\"o\":{\"k\":\"\\n\"}}";

    byte[][] texts =
        requireNonNull(selectFields("o", "x", "s", "n", "o").extractFields(value.getBytes(UTF_8)));

    assertThat(Stream.of(texts).map(text -> text == null ? "(null)" : new String(text, UTF_8)))
        .containsExactly(
            "{\"k\":\"\\n\"}", "(null)", "\"\n/😀\ufffdé", "(null)", "{\"k\":\"\\n\"}");
  }

  @Test
  void findsEachOfTheMostFields() {
    List<String> names =
        IntStream.range(0, FieldSelection.MAX_FIELD_COUNT).mapToObj(index -> "f" + index).toList();
    String value =
        names.stream().map(name -> "\"" + name + "\":1").collect(Collectors.joining(",", "{", "}"));

    assertThat(projectText(selectFields(names.toArray(String[]::new)), value)).isEqualTo(value);
  }

  @Test
  void projectionOfDamagedValueIsItsOwnProjection() {
    SplittableRandom random = new SplittableRandom(1);
    FieldSelection selection = selectFields("a", "c");
    byte[] syntax = "{}[]\",:\\u 0a".getBytes(UTF_8);
    Set<Boolean> outcomes = new HashSet<>();
    for (int count = 0; count < 50_000; count++) {
      byte[] value = "{\"a\":\"\\u0041\", \"b\":[1,{\"c\":2}],\"\\u0063\":{}}".getBytes(UTF_8);
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        value[random.nextInt(value.length)] = syntax[random.nextInt(syntax.length)];
      }
      byte[] projection = selection.projectValue(value.clone());

      assertThat(selection.projectValue(projection.clone())).isEqualTo(projection);
      assertThat(selection.extractFields(projection)).isEqualTo(selection.extractFields(value));
      outcomes.add(projection.length == 0);
    }
    assertThat(outcomes).containsOnly(true, false);
  }

  @Test
  void refusesSelectionsPastTheLimits() {
    assertThatThrownBy(() -> selectFields()).hasMessageContaining("0 fields, expected 1 to 4096");
    assertThatThrownBy(() -> FieldSelection.of(Collections.nCopies(4097, new byte[1])))
        .hasMessageContaining("4097 fields");
    assertThatThrownBy(() -> selectFields("n".repeat(4097))).hasMessageContaining("4097 bytes");
  }

  @Test
  void frameCarriesTheSelectionBetweenKeyAndOrigin() {
    FieldSelection selection = selectFields("a", "bc");
    ByteBuf frame = Unpooled.buffer();
    Frames.writeTimedLookup(frame, 1, 2, 3, new byte[5], 4000, 5000, Lane.BATCH);
    Frames.addLookupFields(frame, 0, selection);
    Frames.addLookupOrigin(frame, 0, 6, 7);
    int length = Frames.getLookupFieldsLength(frame, 0);

    assertThat(Frames.getLookupKeyLength(frame, 0)).isEqualTo(5);
    assertThat(Frames.getLookupTimeoutNanos(frame, 0)).isEqualTo(4000);
    assertThat(Frames.getLookupLane(frame, 0)).isEqualTo(Lane.BATCH);
    assertThat(Frames.getLookupCallerId(frame, 0)).isEqualTo(6);
    int offset = Frames.LOOKUP_KEY_OFFSET + 5;
    assertThat(FieldSelection.decode(frame.array(), offset, length)).isEqualTo(selection);
    for (int otherLength : new int[] {0, 1, length - 1, length + 1}) {
      assertThatThrownBy(() -> FieldSelection.decode(frame.array(), offset, otherLength))
          .isInstanceOf(ProtocolException.class);
    }
    frame.setShort(offset + length, length + 6);
    assertThatThrownBy(() -> Frames.getLookupKeyLength(frame, 0))
        .isInstanceOf(ProtocolException.class);
  }

  private static FieldSelection selectFields(String... names) {
    return FieldSelection.of(Stream.of(names).map(name -> name.getBytes(UTF_8)).toList());
  }

  private static String projectText(FieldSelection selection, String value) {
    return new String(selection.projectValue(value.getBytes(UTF_8)), UTF_8);
  }
}
