package io.flipstore.runtime;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A number of bytes, written like {@code 4096}, {@code 100MB} (decimal) or {@code 2GiB}. */
public record ByteSize(long bytes) {
  private static final String UNIT_PREFIXES = "KMGTP";
  private static final Pattern FORMAT =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?) ?(?:([KMGTP])(I)?)?B?");

  public static ByteSize parse(String text) {
    Matcher matcher = FORMAT.matcher(text.strip().toUpperCase(Locale.ROOT));
    if (matcher.matches()) {
      int exponent = matcher.group(2) == null ? 0 : UNIT_PREFIXES.indexOf(matcher.group(2)) + 1;
      BigDecimal unit = BigDecimal.valueOf(matcher.group(3) == null ? 1000 : 1024).pow(exponent);
      BigDecimal bytes = new BigDecimal(matcher.group(1)).multiply(unit);
      if (bytes.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0) {
        return new ByteSize(bytes.longValue());
      }
    }
    throw new IllegalArgumentException(
        "Invalid size '" + text + "': expected a value like 4096, 100MB or 2GiB");
  }

  /** Returns {@code bytes} in decimal units, rounded for display, such as {@code 1.5 GB}. */
  public static String format(long bytes) {
    double value = (double) bytes;
    int exponent = 0;
    while (Math.abs(value) >= 999.95 && exponent < UNIT_PREFIXES.length()) {
      value /= 1000;
      exponent++;
    }
    return exponent == 0
        ? bytes + " B"
        : String.format(Locale.ROOT, "%.1f %cB", value, UNIT_PREFIXES.charAt(exponent - 1));
  }

  /** Returns the exact size, in a form that {@link #parse} accepts. */
  @Override
  public String toString() {
    return bytes + "B";
  }
}
