package io.flipstore.input.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Forms the key of one row after another from its parts. Not thread-safe.
 *
 * <p>Different parts never form one key: in each part but the last, followed by the separator, the
 * first occurrence of the separator must be that one. Splitting the key from its start therefore
 * restores the parts.
 */
final class KeyEncoder {
  private final List<String> names;
  private final @Nullable String[] memberPaths;
  private final Field[] columns;
  private final Field[] parts;
  private final byte[] separator;
  private final ByteBuilder joinedBytes = new ByteBuilder();
  private final Field key;

  /** {@code columns} has the field of each part's column. */
  KeyEncoder(KeySelection selection, Field[] columns) {
    this.columns = columns;
    names = selection.definition().names();
    separator = selection.definition().separator().getBytes(UTF_8);
    memberPaths = new String[columns.length];
    parts = new Field[columns.length];
    for (int index = 0; index < parts.length; index++) {
      memberPaths[index] = selection.parts().get(index).memberPath();
      parts[index] = memberPaths[index] == null ? columns[index] : new Field();
    }
    key = parts.length == 1 ? parts[0] : new Field();
  }

  /** Returns the field that {@link #encodeKey} sets. */
  Field getKey() {
    return key;
  }

  /** Returns the fields that {@link #encodeKey} joins. */
  Field[] getParts() {
    return parts;
  }

  /** Returns null, or why the row has no valid key. */
  @Nullable String encodeKey() throws IOException {
    String problem = null;
    for (int index = 0; problem == null && index < parts.length; index++) {
      problem = readPart(index);
    }
    if (problem == null && parts.length > 1) {
      problem = joinParts();
    }
    if (problem != null || key.length <= Limits.MAX_KEY_BYTES) {
      return problem;
    }
    return "the key has "
        + key.length
        + " bytes; the limit is "
        + Limits.MAX_KEY_BYTES
        + (ValueForm.classifyField(key) == ValueForm.NESTED
            ? "; " + RowStatistics.COLUMN_ORIENTED_HINT
            : "");
  }

  private @Nullable String readPart(int index) throws IOException {
    String memberPath = memberPaths[index];
    String problem = memberPath == null ? null : readMember(index, memberPath);
    if (problem != null) {
      return problem;
    }
    Field part = parts[index];
    if (part.type == Field.Type.NULL) {
      return describePart(index) + " is null";
    }
    if (part.type == Field.Type.FLOATING_POINT) {
      return describePart(index)
          + " is a floating-point number, which has no exact text; convert it to an integer or a string";
    }
    return JsonMembers.isObject(part) ? describeObject(index) : null;
  }

  private @Nullable String readMember(int index, String memberPath) throws IOException {
    int matchCount;
    try {
      matchCount = JsonMembers.copyMember(columns[index], memberPath, parts[index]);
    } catch (CharacterCodingException e) {
      return "a string has an unpaired surrogate, which UTF-8 cannot encode";
    }
    return matchCount == 1
        ? null
        : "member "
            + Header.quoteName(names.get(index))
            + (matchCount == 0 ? " is missing" : " appears " + matchCount + " times");
  }

  private String describeObject(int index) throws IOException {
    String path = JsonMembers.findFirstPath(parts[index]);
    String problem = describePart(index) + " is an object";
    if (path == null) {
      return problem;
    }
    // pandas names the members of a whole column by its row index.
    return path.equals("0")
        ? problem + ", so " + RowStatistics.COLUMN_ORIENTED_HINT
        : problem
            + "; name one of its members, such as --key "
            + Header.quoteName(names.get(index) + "." + path);
  }

  private String describePart(int index) {
    return parts.length == 1 ? "the key" : "key part " + Header.quoteName(names.get(index));
  }

  private @Nullable String joinParts() {
    joinedBytes.clear();
    for (int index = 0; index < parts.length; index++) {
      int start = joinedBytes.getLength();
      joinedBytes.appendBytes(parts[index].array, parts[index].offset, parts[index].length);
      if (index < parts.length - 1) {
        joinedBytes.appendBytes(separator);
        if (startsSeparator(start, start + parts[index].length)) {
          return describePart(index)
              + " contains the separator, so other parts could form the same key; choose another with --key-separator";
        }
      }
    }
    key.setBinary(joinedBytes.getArray(), 0, joinedBytes.getLength());
    return null;
  }

  /** Returns whether an occurrence of the separator starts in that range of the joined bytes. */
  private boolean startsSeparator(int start, int end) {
    byte[] bytes = joinedBytes.getArray();
    for (int index = start; index < end; index++) {
      if (bytes[index] == separator[0]
          && Arrays.equals(
              bytes, index, index + separator.length, separator, 0, separator.length)) {
        return true;
      }
    }
    return false;
  }
}
