package io.flipstore.lakehouse.delta;

import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import io.flipstore.lakehouse.storage.SeekableFileStream;
import io.flipstore.lakehouse.storage.TableStorage;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Optional;

/** Gives Delta Kernel read access to {@code storage}. */
record DeltaFileIo(TableStorage storage) implements FileIO {
  private record File(TableStorage storage, String path, long knownSizeBytes) implements InputFile {
    @Override
    public long length() throws IOException {
      return storage.getFile(path, knownSizeBytes).sizeBytes();
    }

    @Override
    public SeekableInputStream newStream() throws IOException {
      SeekableFileStream stream = new SeekableFileStream(storage.getFile(path, knownSizeBytes));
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
        public void readFully(byte[] target, int offset, int length) throws IOException {
          new DataInputStream(stream).readFully(target, offset, length);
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
  }

  @Override
  public CloseableIterator<FileStatus> listFrom(String filePath) throws IOException {
    String directory = filePath.substring(0, filePath.lastIndexOf('/'));
    String firstName = filePath.substring(directory.length() + 1);
    return Utils.toCloseableIterator(
        storage.listFiles(directory).stream()
            .filter(entry -> entry.name().compareTo(firstName) >= 0)
            .map(entry ->
                FileStatus.of(
                    directory + "/" + entry.name(), entry.sizeBytes(), entry.modifiedMillis()))
            .iterator());
  }

  @Override
  public FileStatus getFileStatus(String path) throws IOException {
    TableStorage.Entry entry = storage.describeFile(path);
    return FileStatus.of(path, entry.sizeBytes(), entry.modifiedMillis());
  }

  @Override
  public String resolvePath(String path) {
    return path;
  }

  @Override
  public InputFile newInputFile(String path, long sizeBytes) {
    return new File(storage, path, sizeBytes);
  }

  @Override
  public Optional<String> getConf(String key) {
    return Optional.empty();
  }

  @Override
  public boolean mkdirs(String path) {
    throw createWriteError();
  }

  @Override
  public OutputFile newOutputFile(String path) {
    throw createWriteError();
  }

  @Override
  public boolean delete(String path) {
    throw createWriteError();
  }

  @Override
  public void copyFileAtomically(String sourcePath, String targetPath, boolean overwrites) {
    throw createWriteError();
  }

  static UnsupportedOperationException createWriteError() {
    return new UnsupportedOperationException("An input table is read-only");
  }
}
