package io.flipstore.runtime;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;

/** Logs each distinct warning at most once a minute, with the number of repeats. Thread-safe. */
public final class RepeatedErrorLog {
  private static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_DISTINCT_WARNINGS = 256;

  private static final class Occurrences {
    long lastLogNanos;
    long countSinceLog;
  }

  private final Consumer<String> output;
  private final LongSupplier nanoClock;
  private final LinkedHashMap<String, Occurrences> occurrencesByKey = new LinkedHashMap<>();

  public RepeatedErrorLog(Logger logger) {
    this(logger::warn, System::nanoTime);
  }

  RepeatedErrorLog(Consumer<String> output, LongSupplier nanoClock) {
    this.output = output;
    this.nanoClock = nanoClock;
  }

  public void warn(String message) {
    log(message, countOccurrence(message));
  }

  /** Warnings are distinct if their {@code message} or the class of their {@code error} differs. */
  public void warn(String message, Throwable error) {
    String type = error.getClass().getSimpleName();
    log(message + ": " + type + ": " + Errors.describe(error), countOccurrence(message + type));
  }

  private void log(String message, long count) {
    if (count > 0) {
      output.accept(count == 1 ? message : message + " (" + count + " times since last logged)");
    }
  }

  /** Returns the number of occurrences to report now, or 0 if the warning is suppressed. */
  private synchronized long countOccurrence(String key) {
    long nowNanos = nanoClock.getAsLong();
    Occurrences occurrences = occurrencesByKey.get(key);
    if (occurrences == null) {
      if (occurrencesByKey.size() == MAX_DISTINCT_WARNINGS) {
        occurrencesByKey.pollFirstEntry();
      }
      occurrences = new Occurrences();
      occurrences.lastLogNanos = nowNanos - INTERVAL_NANOS;
      occurrencesByKey.put(key, occurrences);
    }
    long count = ++occurrences.countSinceLog;
    if (nowNanos - occurrences.lastLogNanos < INTERVAL_NANOS) {
      return 0;
    }
    occurrences.lastLogNanos = nowNanos;
    occurrences.countSinceLog = 0;
    return count;
  }
}
