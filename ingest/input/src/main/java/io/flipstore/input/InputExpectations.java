package io.flipstore.input;

import org.jspecify.annotations.Nullable;

/**
 * What the user states about the input of one build.
 *
 * @param rowCount the number of input rows, including repeated ones; null if it is unknown
 * @param allowsPartialRewrite whether a directory may have both rewritten and older files
 */
public record InputExpectations(@Nullable Long rowCount, boolean allowsPartialRewrite) {
  public static final InputExpectations DEFAULTS = new InputExpectations(null, false);

  public InputExpectations {
    if (rowCount != null && rowCount < 0) {
      throw new IllegalArgumentException("--expect-rows must not be negative, but is " + rowCount);
    }
  }

  public void checkRowCount(long actualCount) throws InputException {
    if (rowCount != null && rowCount != actualCount) {
      throw new InputException(
          "The input has "
              + actualCount
              + (actualCount == 1 ? " row" : " rows")
              + ", but --expect-rows is "
              + rowCount
              + (actualCount < rowCount
                  ? ". A file may be missing or incomplete"
                  : ". A file may be left from an earlier export"));
    }
  }
}
