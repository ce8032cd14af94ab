package io.flipstore.spark;

import java.io.IOException;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;

/** Verifies the checksums of version 2 pages, which the Parquet library of Spark 3.5 ignores. */
final class ParquetChecksums {
  private ParquetChecksums() {}

  /** Stops at a page of version 1 or without a checksum, because a writer does not mix them. */
  static void checkPages(HadoopFile file, ParquetMetadata footer) throws IOException {
    try (FSDataInputStream input = file.openStream()) {
      for (BlockMetaData rowGroup : footer.getBlocks()) {
        for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
          if (chunk.isEncrypted() || (rowGroup.getRowCount() > 0 && !checkChunk(input, chunk))) {
            return;
          }
        }
      }
    }
  }

  /** Returns false at the first page that needs no check. */
  private static boolean checkChunk(FSDataInputStream input, ColumnChunkMetaData chunk)
      throws IOException {
    input.seek(chunk.getStartingPos());
    for (long valueCount = 0; valueCount < chunk.getValueCount(); ) {
      long offset = input.getPos();
      PageHeader header = Util.readPageHeader(input);
      if (header.getType() == PageType.DATA_PAGE || !header.isSetCrc()) {
        return false;
      }
      // This stream's skip method reads the bytes.
      CheckedInputStream page = new CheckedInputStream(input, new CRC32());
      page.skipNBytes(header.getCompressed_page_size());
      if ((int) page.getChecksum().getValue() != header.getCrc()) {
        throw new IOException("the page at offset " + offset + " fails its CRC check");
      }
      valueCount +=
          header.isSetData_page_header_v2() ? header.getData_page_header_v2().getNum_values() : 0;
    }
    return true;
  }
}
