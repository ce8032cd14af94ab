package io.flipstore.runtime;

import org.jspecify.annotations.Nullable;

/** A configuration file or setting is missing or invalid. */
public final class ConfigurationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ConfigurationException(String message) {
    super(message);
  }

  public ConfigurationException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
