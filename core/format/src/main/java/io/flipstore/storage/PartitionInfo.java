package io.flipstore.storage;

import java.io.Serializable;

/**
 * Describes one finished partition file.
 *
 * @param sizeBytes the file size, a positive multiple of 4096
 * @param recordCount the number of distinct keys
 * @param rawBytes the total length of keys and values before encoding
 * @param crc32c the CRC32C of the whole file, as {@code (int) CRC32C.getValue()}
 */
public record PartitionInfo(long sizeBytes, long recordCount, long rawBytes, int crc32c)
    implements Serializable {
  public PartitionInfo {
    if (sizeBytes <= 0 || sizeBytes % BlockLayout.BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "Partition size is %d bytes, expected a positive multiple of %d"
              .formatted(sizeBytes, BlockLayout.BLOCK_BYTES));
    }
  }
}
