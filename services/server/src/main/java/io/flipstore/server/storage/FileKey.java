package io.flipstore.server.storage;

import io.flipstore.objectstore.BucketLayout;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names one file of a build.
 *
 * @param partition a partition index, or {@link #MANIFEST}
 */
public record FileKey(BuildKey build, int partition) {
  public static final int MANIFEST = -1;

  /** Ends the name of a file whose usual name belongs to a corrupt inode. */
  public static final String REPLACEMENT_SUFFIX = ".replacement";

  private static final Pattern PARTITION_NAME =
      Pattern.compile("([0-9]{5})\\.partition(?:" + Pattern.quote(REPLACEMENT_SUFFIX) + ")?");

  /** Returns the file that is stored as {@code fileName}, or null if there is none. */
  public static @Nullable FileKey parseFileName(BuildKey build, String fileName) {
    Matcher matcher = PARTITION_NAME.matcher(fileName);
    if (matcher.matches()) {
      return new FileKey(build, Integer.parseInt(matcher.group(1)));
    }
    return fileName.equals(BucketLayout.MANIFEST_FILE_NAME) ? new FileKey(build, MANIFEST) : null;
  }

  public boolean isManifest() {
    return partition == MANIFEST;
  }

  public String getFileName() {
    return isManifest()
        ? BucketLayout.MANIFEST_FILE_NAME
        : BucketLayout.getPartitionFileName(partition);
  }

  public String getObjectKey() {
    return BucketLayout.getBuildPrefix(build.table(), build.buildId()) + getFileName();
  }

  @Override
  public String toString() {
    return build + "/" + getFileName();
  }
}
