package io.flipstore.input.csv;

import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.Header;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses a header that shows that the file would be misread with the current options. */
final class CsvHeaderChecks {
  static final String HINT =
      ". If a title precedes the header, pass --skip-lines; if there is no header, name the columns with --columns";

  private static final List<String> COMMON_DELIMITERS = List.of(",", ";", "\t", "|", "\1");
  // Numbers, dates, hashes, UUIDs and email addresses.
  private static final Pattern DATA =
      Pattern.compile("[-+]?\\d[-+\\d.:/]*|[-\\p{XDigit}]{16,}|[^@\\s]+@[^@\\s]+\\.\\w+");

  private CsvHeaderChecks() {}

  static void checkDialect(Header header, CsvSettings settings, CsvSyntax syntax)
      throws InputException {
    List<String> names = header.getColumnNames();
    String joinedNames = String.join("", names);
    if (joinedNames.indexOf('\0') >= 0) {
      throw header.createError(
          "the header contains NUL characters. Name the file's encoding with --encoding, such as UTF-16LE");
    }
    for (String delimiter : settings.delimiter() == null ? COMMON_DELIMITERS : List.<String>of()) {
      char character = delimiter.charAt(0);
      if (character != syntax.delimiter()
          && joinedNames.chars().filter(other -> other == character).count() >= names.size()) {
        String option = character == '\1' ? "'\\x01'" : Header.quoteName(delimiter);
        throw header.createError(
            "the delimiter in the header seems to be "
                + option
                + ". Pass --delimiter "
                + option
                + ", or the correct one");
      }
    }
    if (!settings.isTrimming()
        && names.size() > 1
        && names.stream().skip(1).allMatch(name -> name.startsWith(" "))) {
      throw header.createError(
          "the header has a space after each delimiter. Pass --trim to remove spaces around fields"
              + HINT);
    }
  }

  /** Checks the first row of a file whose columns the user named. */
  static void checkNotHeader(Header header, List<String> firstRow) throws InputException {
    if (firstRow.stream().filter(header::hasColumn).distinct().count()
        == header.getColumnNames().size()) {
      throw header.createError(
          "the first row repeats the names given with --columns, so it is a header. Omit --columns");
    }
  }

  /** Checks the selected columns that the user did not name. */
  static void checkDefaultColumns(Header header, ColumnMapping mapping, InputSettings settings)
      throws InputException {
    // A name that the user gave, or the name "key", proves that the row is the header.
    boolean isConfirmed = !settings.getRequestedNames().isEmpty() || header.hasColumn("key");
    for (int index : mapping.getSelectedIndexes(header)) {
      String name = header.getColumnNames().get(index);
      if (name.isEmpty() && !settings.getRequestedNames().contains(name)) {
        throw header.createError(
            "column "
                + (index + 1)
                + " of the header has no name. Select other columns with --key and --value"
                + HINT);
      }
      if (!isConfirmed && DATA.matcher(name).matches()) {
        throw header.createError(
            "column "
                + (index + 1)
                + " of the header looks like data. If it is a name, confirm the header with --key"
                + HINT);
      }
    }
  }
}
