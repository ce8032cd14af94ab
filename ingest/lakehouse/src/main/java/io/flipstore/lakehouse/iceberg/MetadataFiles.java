package io.flipstore.lakehouse.iceberg;

import io.flipstore.input.InputException;
import io.flipstore.lakehouse.storage.TableStorage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the metadata file of an Iceberg table. A file-system table commits by creating {@code
 * vN.metadata.json}, so its highest is current. Any other table commits in its catalog, after it
 * has written {@code N-UUID.metadata.json}, so its highest file may never have been committed.
 */
public final class MetadataFiles {
  static final String DIRECTORY = "/metadata";

  private static final String SUFFIX = "\\.metadata\\.json(\\.gz)?";
  private static final Pattern ANY_FILE = Pattern.compile(".*" + SUFFIX);
  private static final Pattern NUMBERED_FILE =
      Pattern.compile("(v?)([0-9]{1,18})(-.*|\\.gz)?" + SUFFIX);

  private MetadataFiles() {}

  /** Returns empty if {@code location} is neither a metadata file nor a table's directory. */
  public static Optional<String> findCurrentFile(
      TableStorage storage, String location, boolean usesNewest) throws IOException {
    if (ANY_FILE.matcher(location).matches()) {
      return Optional.of(location);
    }
    List<Matcher> files =
        storage.listFiles(location + DIRECTORY).stream()
            .map(entry -> NUMBERED_FILE.matcher(entry.name()))
            .filter(Matcher::matches)
            .toList();
    if (files.isEmpty()) {
      return Optional.empty();
    }
    long highestNumber = files.stream().mapToLong(MetadataFiles::getNumber).max().orElseThrow();
    List<String> newestFiles =
        files.stream()
            .filter(file -> getNumber(file) == highestNumber)
            .map(file -> location + DIRECTORY + "/" + file.group())
            .toList();
    boolean isFileSystemTable = files.stream().noneMatch(file -> file.group(1).isEmpty());
    // A table that was created again in one directory numbers its files from 0 again.
    long firstFileCount = files.stream().filter(file -> getNumber(file) == 0).count();
    boolean isUnambiguous = newestFiles.size() == 1 && firstFileCount <= 1;
    if (isUnambiguous && (isFileSystemTable || usesNewest)) {
      return Optional.of(newestFiles.getFirst());
    }
    throw new InputException(
        location
            + ": only the catalog of this Iceberg table knows which metadata file is committed. Pass its metadata_location as the input, such as "
            + newestFiles.getFirst()
            + (isUnambiguous
                ? ". If the last writer has succeeded and none is running, --newest-metadata reads that file"
                : ". Several files there have one number"));
  }

  private static long getNumber(Matcher file) {
    return Long.parseLong(file.group(2));
  }
}
