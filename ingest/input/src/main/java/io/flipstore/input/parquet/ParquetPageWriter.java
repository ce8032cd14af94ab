package io.flipstore.input.parquet;

import dev.hardwood.internal.encoding.LevelEncoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridEncoder;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageLocation;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.commons.io.output.UnsynchronizedByteArrayOutputStream;

/** Writes the entries of one column chunk as uncompressed pages that end with a row. */
final class ParquetPageWriter {
  /** The approximate heap that Hardwood needs for an entry's levels and offsets. */
  private static final int ENTRY_COST_BYTES = 16;

  private final ColumnSchema column;
  private final int pageBytes;
  private final CountingOutputStream output;
  private final List<PageLocation> locations = new ArrayList<>();
  private long writtenRowCount;
  private final RleBitPackingHybridEncoder repetitions;
  private final RleBitPackingHybridEncoder definitions;
  private final UnsynchronizedByteArrayOutputStream values = createBuffer();
  private int entryCount;
  private int nullCount;
  private int rowCount;

  ParquetPageWriter(ColumnSchema column, int pageBytes, CountingOutputStream output) {
    this.column = column;
    this.pageBytes = pageBytes;
    this.output = output;
    repetitions =
        new RleBitPackingHybridEncoder(LevelEncoder.bitWidth(column.maxRepetitionLevel()));
    definitions =
        new RleBitPackingHybridEncoder(LevelEncoder.bitWidth(column.maxDefinitionLevel()));
  }

  /** Takes a value from {@code copier} unless {@code definitionLevel} means null or empty. */
  void addEntry(int repetitionLevel, int definitionLevel, ParquetPageValues.ValueCopier copier)
      throws IOException {
    if (repetitionLevel == 0) {
      if (values.size() + (long) entryCount * ENTRY_COST_BYTES >= pageBytes) {
        finishPage();
      }
      rowCount++;
    }
    entryCount++;
    repetitions.writeInt(repetitionLevel);
    definitions.writeInt(definitionLevel);
    if (definitionLevel == column.maxDefinitionLevel()) {
      copier.copyValue(values);
    } else {
      nullCount++;
    }
  }

  /** Writes the entries that were added since the last page, if there are any. */
  void finishPage() throws IOException {
    if (entryCount == 0) {
      return;
    }
    byte[] repetitionBytes = takeLevels(repetitions, column.maxRepetitionLevel());
    byte[] definitionBytes = takeLevels(definitions, column.maxDefinitionLevel());
    UnsynchronizedByteArrayOutputStream body = createBuffer();
    body.write(repetitionBytes);
    body.write(definitionBytes);
    if (column.type() == PhysicalType.BOOLEAN) {
      body.write(packBooleans(values.toByteArray()));
    } else {
      values.writeTo(body);
    }
    byte[] bytes = body.toByteArray();
    ThriftCompactWriter header = new ThriftCompactWriter();
    PageHeaderWriter.writeDataPageV2(
        header,
        entryCount,
        nullCount,
        rowCount,
        bytes.length,
        bytes.length,
        ParquetPageReader.computeChecksum(bytes),
        Encoding.PLAIN,
        definitionBytes.length,
        repetitionBytes.length,
        /* compressed= */ false);
    long offset = output.getByteCount();
    output.write(header.toByteArray());
    output.write(bytes);
    locations.add(
        new PageLocation(offset, (int) (output.getByteCount() - offset), writtenRowCount));
    writtenRowCount += rowCount;
    values.reset();
    entryCount = 0;
    nullCount = 0;
    rowCount = 0;
  }

  /** Returns the pages that {@link #finishPage} has written. */
  List<PageLocation> getLocations() {
    return locations;
  }

  /** Converts one byte per boolean to PLAIN, which starts at the least significant bit. */
  private static byte[] packBooleans(byte[] booleans) {
    byte[] packed = new byte[(booleans.length + Byte.SIZE - 1) / Byte.SIZE];
    for (int index = 0; index < booleans.length; index++) {
      packed[index / Byte.SIZE] |= (byte) (booleans[index] << (index % Byte.SIZE));
    }
    return packed;
  }

  private static byte[] takeLevels(RleBitPackingHybridEncoder encoder, int maxLevel) {
    byte[] encoded = encoder.toByteArray();
    encoder.reset(LevelEncoder.bitWidth(maxLevel));
    return maxLevel == 0 ? new byte[0] : encoded;
  }

  private static UnsynchronizedByteArrayOutputStream createBuffer() {
    return UnsynchronizedByteArrayOutputStream.builder().get();
  }
}
