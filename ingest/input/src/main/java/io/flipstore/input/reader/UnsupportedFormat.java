package io.flipstore.input.reader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.flipstore.input.InputException;
import java.util.regex.Pattern;

/** Binary formats that are refused by name, because as text they would get a misleading error. */
enum UnsupportedFormat {
  // The control byte distinguishes the format from a header such as "ORCID,name".
  ORC("ORC", "ORC.*[\\x00\\x02-\\x08]"),
  ARROW("Arrow IPC (Feather)", "ARROW1\\x00|FEA1\\x00|\\xff{4}"),
  SEQUENCE_FILE("Hadoop SequenceFile", "SEQ[\\x04-\\x06]"),
  RC_FILE("Hive RCFile", "RCF\\x01[\\x00\\x01]"),
  ZIP("ZIP or Excel", "PK\\x03\\x04"),
  XLS("Excel", "\\xd0\\xcf\\x11\\xe0"),
  SQLITE("SQLite", "SQLite format 3\\x00"),
  XZ("xz", "\\xfd7zXZ\\x00"),
  BZIP2("bzip2", "BZh[1-9]1AY&SY");

  private final String displayName;
  private final Pattern signaturePattern;

  UnsupportedFormat(String displayName, String signatureRegex) {
    this.displayName = displayName;
    signaturePattern = Pattern.compile(signatureRegex, Pattern.DOTALL);
  }

  static void checkSignature(String fileName, byte[] firstBytes) throws InputException {
    String start = new String(firstBytes, ISO_8859_1);
    for (UnsupportedFormat format : values()) {
      if (format.signaturePattern.matcher(start).lookingAt()) {
        throw new InputException(
            fileName
                + ": the "
                + format.displayName
                + " format is not supported. Convert the file to Parquet, Avro, CSV or JSON Lines"
                + (format == ORC ? ", or build it on Spark with --format orc" : ""));
      }
    }
  }
}
