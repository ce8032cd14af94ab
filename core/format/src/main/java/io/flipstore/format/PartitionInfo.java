package io.flipstore.format;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * Describes one finished partition file.
 *
 * @param sizeBytes the file size, a positive multiple of 4096
 * @param recordCount the number of distinct keys
 * @param rawBytes the total length of keys and values before encoding
 * @param crc32c the CRC32C of the whole file, as {@code (int) CRC32C.getValue()}
 * @param sha256 the SHA-256 of the whole file; null in a build of release 0.1.0
 * @param contentDigest the sum of the records' digests; null in a build of release 0.1.0
 * @param patchBytes the size of the patch against {@link Manifest#baseBuildId}; 0 if there is none
 */
public record PartitionInfo(
    long sizeBytes,
    long recordCount,
    long rawBytes,
    int crc32c,
    @Nullable Sha256 sha256,
    @Nullable Long contentDigest,
    long patchBytes)
    implements Serializable {
  public PartitionInfo {
    if (sizeBytes <= 0 || sizeBytes % BlockLayout.BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "Partition size is %d bytes, expected a positive multiple of %d"
              .formatted(sizeBytes, BlockLayout.BLOCK_BYTES));
    }
  }

  /** An entry with none of the optional fields. */
  public PartitionInfo(long sizeBytes, long recordCount, long rawBytes, int crc32c) {
    this(sizeBytes, recordCount, rawBytes, crc32c, null, null, 0);
  }

  public PartitionInfo withPatchBytes(long bytes) {
    return new PartitionInfo(
        sizeBytes, recordCount, rawBytes, crc32c, sha256, contentDigest, bytes);
  }

  /** A patch is usable only with the SHA-256 that verifies its result. */
  public boolean hasPatch() {
    return patchBytes > 0 && sha256 != null;
  }

  /** Returns the number of bytes that a server downloads if it holds the base. */
  public long getTransferBytes() {
    return hasPatch() ? patchBytes : sizeBytes;
  }
}
