package io.flipstore.protocol;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of durations: {@code 500ms}, {@code 30m}, {@code 1h30m}, {@code 7d}. */
public final class Durations {
  private record Unit(String suffix, Duration length) {}

  private static final List<Unit> UNITS =
      List.of(
          new Unit("d", Duration.ofDays(1)),
          new Unit("h", Duration.ofHours(1)),
          new Unit("m", Duration.ofMinutes(1)),
          new Unit("s", Duration.ofSeconds(1)),
          new Unit("ms", Duration.ofMillis(1)),
          new Unit("us", Duration.ofNanos(1000)),
          new Unit("ns", Duration.ofNanos(1)));
  private static final Pattern TERM =
      Pattern.compile("(\\d{1,18}(?:\\.\\d{1,9})?)(ns|us|ms|s|m|h|d)");
  private static final Pattern FORMAT = Pattern.compile("0|-?(?:" + TERM.pattern() + "){1,7}");

  private Durations() {}

  public static Duration parse(String text) {
    if (!FORMAT.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "Invalid duration '" + text + "': expected a value like 500ms, 10s, 30m, 1h30m or 7d");
    }
    BigDecimal nanos = BigDecimal.ZERO;
    for (Matcher term = TERM.matcher(text); term.find(); ) {
      for (Unit unit : UNITS) {
        if (unit.suffix().equals(term.group(2))) {
          BigDecimal unitNanos = BigDecimal.valueOf(unit.length().toNanos());
          nanos = nanos.add(new BigDecimal(term.group(1)).multiply(unitNanos));
        }
      }
    }
    if (nanos.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new IllegalArgumentException("Duration '" + text + "' exceeds the limit of 292 years");
    }
    return Duration.ofNanos(text.startsWith("-") ? -nanos.longValue() : nanos.longValue());
  }

  /** Like {@link #parse}, for options and settings, where a negative value is an error. */
  public static Duration parseNonNegative(String text) {
    Duration duration = parse(text);
    if (duration.isNegative()) {
      throw new IllegalArgumentException("Invalid duration '" + text + "': must not be negative");
    }
    return duration;
  }

  /** Returns the exact duration, in a form that {@link #parse} accepts. */
  public static String format(Duration duration) {
    if (duration.isZero()) {
      return "0s";
    }
    StringBuilder text = new StringBuilder(duration.isNegative() ? "-" : "");
    Duration remainder = duration.abs();
    for (Unit unit : UNITS) {
      long count = remainder.dividedBy(unit.length());
      if (count > 0) {
        text.append(count).append(unit.suffix());
        remainder = remainder.minus(unit.length().multipliedBy(count));
      }
    }
    return text.toString();
  }
}
