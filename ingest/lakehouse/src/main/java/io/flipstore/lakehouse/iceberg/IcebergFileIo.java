package io.flipstore.lakehouse.iceberg;

import io.flipstore.input.InputException;
import io.flipstore.lakehouse.storage.SeekableFileStream;
import io.flipstore.lakehouse.storage.TableStorage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.UnaryOperator;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * Gives Iceberg read access to {@code storage}.
 *
 * @param relocation maps a location that the metadata records to that of the file
 */
record IcebergFileIo(TableStorage storage, UnaryOperator<String> relocation) implements FileIO {
  private final class File implements InputFile {
    private final String recordedLocation;
    private final long knownSizeBytes;

    File(String recordedLocation, long knownSizeBytes) {
      this.recordedLocation = recordedLocation;
      this.knownSizeBytes = knownSizeBytes;
    }

    @Override
    public String location() {
      return recordedLocation;
    }

    @Override
    public long getLength() {
      return resolveFile().sizeBytes();
    }

    @Override
    public boolean exists() {
      try {
        storage.describeFile(relocation.apply(recordedLocation));
        return true;
      } catch (FileNotFoundException e) {
        return false;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public SeekableInputStream newStream() {
      SeekableFileStream stream = new SeekableFileStream(resolveFile());
      return new SeekableInputStream() {
        @Override
        public long getPos() {
          return stream.getPosition();
        }

        @Override
        public void seek(long position) throws IOException {
          stream.setPosition(position);
        }

        @Override
        public int read() throws IOException {
          return stream.read();
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
          return stream.read(target, offset, length);
        }

        @Override
        public void close() throws IOException {
          stream.close();
        }
      };
    }

    private io.flipstore.input.file.InputFile resolveFile() {
      try {
        return storage.getFile(relocation.apply(recordedLocation), knownSizeBytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns a data or delete file, and fails if it is encrypted or not of {@code format}. */
  io.flipstore.input.file.InputFile getContentFile(ContentFile<?> file, FileFormat format)
      throws IOException {
    String location = relocation.apply(file.location());
    if (file.keyMetadata() != null) {
      throw new InputException(location + ": encrypted Iceberg files are not supported");
    }
    if (file.format() != format) {
      throw new InputException(
          location
              + ": Iceberg files of the format "
              + file.format()
              + " are not supported; rewrite them as Parquet, or build the table on Spark");
    }
    return storage.getFile(location, file.fileSizeInBytes());
  }

  @Override
  public InputFile newInputFile(String path) {
    return new File(path, 0);
  }

  @Override
  public InputFile newInputFile(String path, long length) {
    return new File(path, length);
  }

  @Override
  public OutputFile newOutputFile(String path) {
    throw new UnsupportedOperationException("An input table is read-only");
  }

  @Override
  public void deleteFile(String path) {
    throw new UnsupportedOperationException("An input table is read-only");
  }
}
