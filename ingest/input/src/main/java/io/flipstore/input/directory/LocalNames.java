package io.flipstore.input.directory;

import io.flipstore.input.InputException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;

/** Refuses local names that change when they are converted to text. */
public final class LocalNames {
  private LocalNames() {}

  /** Two such names can have the same text, and a lookup by that text finds neither file. */
  public static void checkName(Path path) throws InputException {
    Path name = path.getFileName();
    boolean isDecodable;
    try {
      isDecodable = name.equals(Path.of(name.toString()));
    } catch (InvalidPathException e) {
      isDecodable = false;
    }
    if (!isDecodable) {
      throw new InputException(
          path.toUri().getRawPath()
              + ": the name is not valid in the locale's encoding, "
              + System.getProperty("sun.jnu.encoding")
              + ". Rename it in UTF-8, and run Spark with LC_ALL=C.UTF-8");
    }
  }
}
