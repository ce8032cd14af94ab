package io.flipstore.input;

import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.hardwood.HardwoodContext;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Opens the decoder for each file of one pass, and owns what they share. Thread-safe. */
final class DecoderFactory implements AutoCloseable {
  static final String HEAP_HINT =
      ". Raise the heap with FLIPSTORE_JAVA_OPTIONS=-Xmx, or write smaller pages";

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

  /** Converts a failure while reading {@code file} to an exception that names the file. */
  static IOException describeFailure(InputFile file, Throwable failure) {
    if (failure instanceof RowOutput.SinkException sinkFailure) {
      return sinkFailure.unwrapCause();
    }
    Throwable cause = failure;
    while (!(cause instanceof IOException) && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof InputException described) {
      return described;
    }
    String problem = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (cause instanceof EOFException) {
      problem = "it is truncated";
    } else if (cause instanceof StackOverflowError) {
      // The Avro and Parquet libraries recurse on nested data without a limit.
      problem = "a value or the schema is nested too deeply";
    } else if (getRootCause(cause) instanceof StreamConstraintsException limit) {
      problem = "in the schema, " + JsonLinesParser.describeLimit(limit);
    } else if (problem.contains("maxWorkingSetBytes")) {
      problem = problem.replaceFirst(" \\(hardwood[^)]*\\)", "") + HEAP_HINT;
    } else if (cause instanceof AccessDeniedException) {
      problem = "permission denied";
    } else if (cause instanceof CharacterCodingException) {
      problem = "its text is invalid in the encoding given with --encoding";
    }
    return new InputException(file.name() + ": cannot read the file: " + problem, failure);
  }

  private static Throwable getRootCause(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? failure : getRootCause(cause);
  }

  @Override
  public synchronized void close() {
    if (parquetContext != null) {
      parquetContext.close();
    }
  }
}
