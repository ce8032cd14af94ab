package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.slf4j.LoggerFactory;

/**
 * The object by which the coordinators tell builders that the cluster's feature level allows file
 * format 2. Builders find it in a listing, for which they need no further permission.
 */
public final class FileFormatMarker {
  private static final String KEY = "features/file-format-2.json";
  private static final byte[] CONTENT = "{\"format_version\": 1}\n".getBytes(UTF_8);

  private FileFormatMarker() {}

  /** Call it only after the level has been committed. */
  public static void writeMarker(BlobStore store) throws IOException {
    if (store.head(KEY).isEmpty()) {
      store.put(KEY, CONTENT);
    }
  }

  public static boolean hasMarker(BlobStore store) throws IOException {
    try {
      return store.withLongRetries().list(KEY).stream()
          .anyMatch(object -> object.key().equals(KEY));
    } catch (BlobAccessDeniedException e) {
      LoggerFactory.getLogger(FileFormatMarker.class)
          .warn("Writing file format 1, because {} cannot be listed: {}", KEY, e.getMessage());
      return false;
    }
  }
}
