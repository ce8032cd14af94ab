package io.flipstore.cli;

import java.util.Locale;

/** The text form of enum constants in the output of commands. */
public final class EnumNames {
  private EnumNames() {}

  /** Returns lower-case words, such as {@code rolled back} for {@code ROLLED_BACK}. */
  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
