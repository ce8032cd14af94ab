package io.flipstore.protocol;

import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes text from an input, such as a column or file name, safe for a terminal or a log. */
public final class PrintableText {
  // C0 and C1 controls, line and paragraph separators, and bidirectional overrides and isolates.
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\x{2028}-\\x{202e}\\x{2066}-\\x{2069}]");

  private PrintableText() {}

  /** Replaces each control character with its six-character JSON escape sequence. */
  public static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\u" + HexFormat.of().toHexDigits(match.group().charAt(0)));
  }

  /** As {@link #escapeControls}, but keeps line feeds. */
  public static String escapeLines(String text) {
    return Stream.of(text.split("\n", -1))
        .map(PrintableText::escapeControls)
        .collect(Collectors.joining("\n"));
  }
}
