package io.flipstore.server;

import io.flipstore.blobstore.BucketLayout;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names one file of a build.
 *
 * @param partition a partition index, or {@link #MANIFEST}
 */
record FileKey(BuildKey build, int partition) {
  static final int MANIFEST = -1;

  private static final String MANIFEST_NAME = "manifest.json";
  private static final Pattern PARTITION_NAME = Pattern.compile("([0-9]{5})\\.partition");

  /**
   * Returns the file whose {@link #getFileName()} is {@code fileName}, or null if there is none.
   */
  static @Nullable FileKey parseFileName(BuildKey build, String fileName) {
    Matcher matcher = PARTITION_NAME.matcher(fileName);
    if (matcher.matches()) {
      return new FileKey(build, Integer.parseInt(matcher.group(1)));
    }
    return fileName.equals(MANIFEST_NAME) ? new FileKey(build, MANIFEST) : null;
  }

  boolean isManifest() {
    return partition == MANIFEST;
  }

  String getFileName() {
    return isManifest() ? MANIFEST_NAME : String.format(Locale.ROOT, "%05d.partition", partition);
  }

  String getObjectKey() {
    return isManifest()
        ? BucketLayout.getManifestKey(build.table(), build.buildId())
        : BucketLayout.getPartitionKey(build.table(), build.buildId(), partition);
  }

  @Override
  public String toString() {
    return build + "/" + getFileName();
  }
}
