package io.flipstore.input;

import java.util.HexFormat;

/** The spellings of a character that is hard to type in an option. */
public final class CharacterEscapes {
  private CharacterEscapes() {}

  /** Returns the character that {@code \t} or {@code \xHH} names, and any other text unchanged. */
  public static String decodeEscape(String text) {
    if (text.matches("\\\\x\\p{XDigit}{2}")) {
      return Character.toString(HexFormat.fromHexDigits(text.substring(2)));
    }
    return text.equals("\\t") ? "\t" : text;
  }
}
