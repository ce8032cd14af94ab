package io.flipstore.input;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * An input file as a build listed it.
 *
 * @param path the real path of a local file, or a URL
 * @param modifiedMillis the modification time since the epoch
 * @param entityTag null if the file system has none
 */
public record ListedFile(
    String path, long sizeBytes, long modifiedMillis, @Nullable String entityTag) {

  /** Truncates {@code lastModified}, because a reply to HEAD has only seconds, unlike a listing. */
  public static ListedFile fromObject(
      String url, long sizeBytes, Instant lastModified, String entityTag) {
    return new ListedFile(
        url, sizeBytes, lastModified.truncatedTo(ChronoUnit.SECONDS).toEpochMilli(), entityTag);
  }

  /** Returns the path up to and including its last slash. */
  public String getDirectory() {
    return path.substring(0, path.lastIndexOf('/') + 1);
  }

  public String getFileName() {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
