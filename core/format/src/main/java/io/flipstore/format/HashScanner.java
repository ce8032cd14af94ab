package io.flipstore.format;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** Lists the key hashes of a partition file, without decoding a value or reading an extent. */
public final class HashScanner {
  private HashScanner() {}

  /**
   * Passes the hash of every key to {@code consumer}.
   *
   * @param blocks the file from its start, up to at least {@link PartitionIndex#getBlockBytes}
   * @throws CorruptFileException if a block is damaged or missing
   */
  public static void scanHashes(InputStream blocks, PartitionIndex index, LongConsumer consumer)
      throws IOException {
    RecordCursor cursor = new RecordCursor(blocks, index, (data, offset, length) -> {});
    while (cursor.nextBlockRecord()) {
      consumer.accept(cursor.computeHash());
    }
  }
}
