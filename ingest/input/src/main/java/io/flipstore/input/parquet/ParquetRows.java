package io.flipstore.input.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.HardwoodContext;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.decoder.ReadFailures;
import io.flipstore.input.file.FileContent;
import io.flipstore.input.row.Field;
import io.flipstore.input.table.TableFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads the rows of a table's checkpoint or delete file as JSON objects, in their order. Equal rows
 * give equal texts. Not thread-safe.
 */
public final class ParquetRows implements Closeable {
  private final TableFile file;
  private final ParquetDecoder decoder;
  private final List<byte[]> names;
  private final Field row = new Field();

  public ParquetRows(TableFile file, HardwoodContext context) throws IOException {
    this.file = file;
    names = file.schema().getColumnNames().stream().map(name -> name.getBytes(UTF_8)).toList();
    try {
      decoder =
          new ParquetDecoder(
              new FileContent(file),
              context,
              FileDecoder.SPLIT_BYTES,
              Path.of(System.getProperty("java.io.tmpdir")),
              ZeroPadding.KEEP);
      decoder.selectColumns(IntStream.range(0, names.size()).boxed().toList());
    } catch (IOException | RuntimeException e) {
      throw ReadFailures.describeFailure(file, e);
    }
  }

  /** Returns the next rows, or an empty list after the last one. */
  public List<String> readBatch() throws IOException {
    try {
      List<String> texts = new ArrayList<>();
      ParquetDecoder.Split split = decoder.readSplit();
      if (split != null) {
        for (int index = split.firstIndex(); index < split.batch().rowCount(); index++) {
          texts.add(formatRow(split.batch().columns(), index));
        }
      }
      return texts;
    } catch (IOException | RuntimeException e) {
      throw ReadFailures.describeFailure(file, e);
    }
  }

  @Override
  public void close() throws IOException {
    decoder.close();
  }

  private String formatRow(List<ParquetColumn> columns, int index) {
    row.startObject();
    for (int column = 0; column < columns.size(); column++) {
      columns.get(column).copyValue(index, row.getChild());
      row.appendChildAsMember(names.get(column));
    }
    row.endObject();
    return row.formatAsMapKey();
  }
}
