package io.flipstore.runtime;

import java.util.List;

/** Configures SLF4J's simple logger, which writes to standard error. */
public final class Logging {
  private static final String PREFIX = "org.slf4j.simpleLogger.";

  private Logging() {}

  /**
   * Must run before the first logger is created. The environment variable {@code
   * FLIPSTORE_LOG_LEVEL} overrides {@code defaultLevel}, and system properties override both.
   */
  public static void configure(String defaultLevel) {
    setDefault(
        "log.io.flipstore", System.getenv().getOrDefault("FLIPSTORE_LOG_LEVEL", defaultLevel));
    setDefault("defaultLogLevel", "warn");
    setDefault("dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    for (String flag : List.of("showDateTime", "showShortLogName")) {
      setDefault(flag, "true");
    }
  }

  private static void setDefault(String name, String value) {
    System.getProperties().putIfAbsent(PREFIX + name, value);
  }
}
