package io.flipstore.cli.plan;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses counts such as {@code 500000}, {@code 500k}, {@code 2.5M} and {@code 400B}. */
final class CountConverter implements ITypeConverter<Long> {
  private static final String SUFFIXES = "KMBT";
  private static final Pattern FORMAT = Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?)([KMBT])?");

  @Override
  public Long convert(String text) {
    Matcher matcher = FORMAT.matcher(text.replace("_", "").toUpperCase(Locale.ROOT));
    if (matcher.matches()) {
      int exponent = matcher.group(2) == null ? 0 : 3 * (SUFFIXES.indexOf(matcher.group(2)) + 1);
      BigDecimal count = new BigDecimal(matcher.group(1)).scaleByPowerOfTen(exponent);
      if (count.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0) {
        return count.longValue();
      }
    }
    throw new TypeConversionException(
        "'" + text + "' is not a count like 500000, 500k, 2.5M or 400B");
  }
}
