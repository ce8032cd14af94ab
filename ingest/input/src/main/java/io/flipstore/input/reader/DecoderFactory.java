package io.flipstore.input.reader;

import dev.hardwood.HardwoodContext;
import io.flipstore.input.InputFormat;
import io.flipstore.input.InputSettings;
import io.flipstore.input.avro.AvroDecoder;
import io.flipstore.input.csv.CsvDecoder;
import io.flipstore.input.csv.CsvSyntax;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.file.Decompression;
import io.flipstore.input.file.FileContent;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.file.RemoteFile;
import io.flipstore.input.json.JsonLinesDecoder;
import io.flipstore.input.parquet.ParquetDecoder;
import io.flipstore.input.text.BufferPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Opens the decoder for each file of one pass, and owns what they share. Thread-safe. */
final class DecoderFactory implements AutoCloseable {
  // A ranged GET has a latency of tens of milliseconds, so it must be larger than a local read.
  private static final int REMOTE_SPLIT_FACTOR = 8;

  private final InputSettings settings;
  private final Path temporaryDirectory;
  private final BufferPool localBuffers;
  private final BufferPool remoteBuffers;
  private @Nullable HardwoodContext parquetContext;

  DecoderFactory(InputSettings settings, int splitBytes) {
    this(settings, splitBytes, Path.of(System.getProperty("java.io.tmpdir")));
  }

  DecoderFactory(InputSettings settings, int splitBytes, Path temporaryDirectory) {
    this.temporaryDirectory = temporaryDirectory;
    this.settings = settings;
    localBuffers = new BufferPool(splitBytes);
    remoteBuffers = new BufferPool(splitBytes * REMOTE_SPLIT_FACTOR);
  }

  int getSplitBytes() {
    return localBuffers.getSplitBytes();
  }

  FileDecoder openDecoder(InputFile file) throws IOException {
    FileContent content = new FileContent(file);
    try {
      return createDecoder(content);
    } catch (IOException | RuntimeException | StackOverflowError e) {
      content.close();
      throw e;
    }
  }

  private FileDecoder createDecoder(FileContent content) throws IOException {
    InputFile file = content.getFile();
    byte[] signature = Decompression.peekSignature(content.getStream());
    UnsupportedFormat.checkSignature(file.name(), signature);
    InputFormat format =
        Objects.requireNonNullElseGet(
            settings.format(), () -> InputFormat.selectFormat(file.name(), signature));
    BufferPool buffers =
        file instanceof RemoteFile && !content.isCompressed() ? remoteBuffers : localBuffers;
    return switch (format) {
      case CSV -> new CsvDecoder(content, settings, new CsvSyntax(settings.csv(), ','), buffers);
      case TSV -> new CsvDecoder(content, settings, new CsvSyntax(settings.csv(), '\t'), buffers);
      case JSONL -> new JsonLinesDecoder(content, settings, buffers);
      case AVRO -> new AvroDecoder(content, localBuffers.getSplitBytes());
      case PARQUET ->
          new ParquetDecoder(
              content,
              getParquetContext(),
              localBuffers.getSplitBytes(),
              temporaryDirectory,
              settings.zeroPadding());
    };
  }

  private synchronized HardwoodContext getParquetContext() {
    if (parquetContext == null) {
      parquetContext = ParquetDecoder.createContext();
    }
    return parquetContext;
  }

  @Override
  public synchronized void close() {
    if (parquetContext != null) {
      parquetContext.close();
    }
  }
}
