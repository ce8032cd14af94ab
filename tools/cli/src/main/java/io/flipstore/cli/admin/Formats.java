package io.flipstore.cli.admin;

import io.flipstore.protocol.Durations;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The text forms of values in the admin commands' output. */
final class Formats {
  private Formats() {}

  /** Rounds up to seconds or, from one hour, down to minutes. Null gives a dash. */
  static String formatMillis(@Nullable Long millis) {
    if (millis == null) {
      return "-";
    }
    Duration duration = Duration.ofSeconds(Math.ceilDiv(Math.max(0, millis), 1000));
    return Durations.format(
        duration.toHours() > 0 ? duration.truncatedTo(ChronoUnit.MINUTES) : duration);
  }

  static String formatTime(@Nullable Long epochMillis) {
    return epochMillis == null
        ? "-"
        : Instant.ofEpochMilli(epochMillis).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }
}
