package io.flipstore.input.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueFormTest {
  @ParameterizedTest
  @CsvSource({
    "MISSING, NaN nan None NULL <NA> []",
    "INTEGER, 0 -7 9007199254740993",
    "ZERO_PADDED_INTEGER, 007",
    "FRACTIONAL, '1001.0 -0.5 1e+05 9.0E15 1,23E+15'",
    "DATE, 2027-01-08",
    "TIMESTAMP, 2027-01-08T00:00:00",
    "TEXT, '- 12e4 1,2 10.0.0.1 u1 Nancy 1234-'"
  })
  void classifiesText(ValueForm expected, String texts) {
    assertThat(texts.split(" ", -1))
        .extracting(ValueFormTest::classifyValue)
        .containsOnly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "INTEGER_AS_FLOAT, '1001.0 -7.00 1e+05 9.0E15 1.23457E+15 1,23E+15'",
    "FRACTIONAL, 1.5 1.10 1. 1e-05",
    "TEXT, 1e4 1.0.0"
  })
  void classifiesKeys(ValueForm expected, String texts) {
    for (String text : texts.split(" ", -1)) {
      Field key = new Field();
      key.setObject(text);
      assertThat(ValueForm.classifyKey(key)).as(text).isEqualTo(expected);
    }
  }

  @Test
  void classifiesTypedValuesByTheirStoredText() {
    assertThat(new Object[] {null, "", Double.NaN, Float.NaN, List.of()})
        .extracting(ValueFormTest::classifyValue)
        .containsOnly(ValueForm.MISSING);
    assertThat(new Object[] {7L, new byte[] {'7'}, 7.0, new byte[] {'7', 0}, List.of(7)})
        .extracting(ValueFormTest::classifyValue)
        .containsExactly(
            ValueForm.INTEGER,
            ValueForm.INTEGER,
            ValueForm.FRACTIONAL,
            ValueForm.BINARY,
            ValueForm.NESTED);
  }

  private static ValueForm classifyValue(Object value) {
    Field field = new Field();
    field.setObject(value);
    return ValueForm.classifyField(field);
  }
}
