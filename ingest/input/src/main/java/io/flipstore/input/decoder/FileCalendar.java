package io.flipstore.input.decoder;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts the dates and timestamps of a Parquet or Avro file to the ISO calendar. Spark 2, later
 * releases in LEGACY rebase mode, and Hive count days in the hybrid calendar of {@link
 * GregorianCalendar}, which is Julian before 1582-10-15 and has other zone offsets before 1900.
 *
 * @param zoneId the writer's time zone, if the file records it
 */
public record FileCalendar(boolean isHybrid, boolean isInt96Hybrid, @Nullable String zoneId) {
  private static final LocalDate FIRST_GREGORIAN_DATE = LocalDate.of(1582, 10, 15);
  private static final Instant FIRST_COMMON_INSTANT = Instant.parse("1900-01-01T00:00:00Z");
  private static final String SPARK_PREFIX = "org.apache.spark.";

  /** Returns Spark's rebase mode for a file, or null if Spark finds its calendar in the file. */
  public static @Nullable String findSparkRebaseMode(Function<String, @Nullable String> metadata) {
    if (metadata.apply(SPARK_PREFIX + "version") != null) {
      return null;
    }
    return fromMetadata(metadata).isHybrid ? "LEGACY" : "CORRECTED";
  }

  public static FileCalendar fromMetadata(Function<String, @Nullable String> metadata) {
    String zoneId = metadata.apply(SPARK_PREFIX + "timeZone");
    String version = metadata.apply(SPARK_PREFIX + "version");
    if (version == null) {
      boolean isHybrid =
          "false".equals(metadata.apply("writer.date.proleptic"))
              || "false".equals(metadata.apply("writer.proleptic"))
              || metadata.apply(SPARK_PREFIX + "sql.parquet.row.metadata") != null;
      return new FileCalendar(isHybrid, isHybrid, zoneId);
    }
    return new FileCalendar(
        version.matches("[12]\\..*") || metadata.apply(SPARK_PREFIX + "legacyDateTime") != null,
        version.matches("([12]|3\\.0)\\..*")
            || metadata.apply(SPARK_PREFIX + "legacyINT96") != null,
        zoneId);
  }

  /** Converts a date or an instant, and returns any other value unchanged. */
  public Object convertValue(Object value) {
    if (isHybrid && value instanceof LocalDate date && date.isBefore(FIRST_GREGORIAN_DATE)) {
      return convertToLocalTime(date.atStartOfDay().toInstant(ZoneOffset.UTC), ZoneOffset.UTC)
          .toLocalDate();
    }
    return isHybrid && value instanceof Instant instant ? rebaseInstant(instant) : value;
  }

  public Instant convertInt96(Instant instant) {
    return isInt96Hybrid ? rebaseInstant(instant) : instant;
  }

  private Instant rebaseInstant(Instant instant) {
    if (!instant.isBefore(FIRST_COMMON_INSTANT)) {
      return instant;
    }
    if (zoneId == null) {
      throw new IllegalArgumentException(
          "a timestamp before 1900 is in the legacy calendar, and the file does not record the writer's time zone. Build the table on Spark in that zone, or rewrite the file in the rebase mode CORRECTED");
    }
    ZoneId zone = ZoneId.of(zoneId, ZoneId.SHORT_IDS);
    return convertToLocalTime(instant, zone).atZone(zone).withLaterOffsetAtOverlap().toInstant();
  }

  /** Returns the date and time that the hybrid calendar shows at {@code instant}. */
  private static LocalDateTime convertToLocalTime(Instant instant, ZoneId zone) {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone), Locale.ROOT);
    calendar.setTimeInMillis(instant.toEpochMilli());
    int yearOfEra = calendar.get(Calendar.YEAR);
    // The day is added afterwards, because a Julian leap day may not exist in the ISO calendar.
    return LocalDateTime.of(
            calendar.get(Calendar.ERA) == GregorianCalendar.AD ? yearOfEra : 1 - yearOfEra,
            calendar.get(Calendar.MONTH) + 1,
            1,
            calendar.get(Calendar.HOUR_OF_DAY),
            calendar.get(Calendar.MINUTE),
            calendar.get(Calendar.SECOND),
            instant.get(ChronoField.NANO_OF_SECOND))
        .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1L);
  }
}
