package io.flipstore.input.file;

import io.flipstore.input.ListedFile;
import io.flipstore.protocol.PrintableText;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/** A file on a local disk. {@code fileKey} identifies its inode, where the platform has one. */
public record LocalFile(Path path, long sizeBytes, FileTime lastModified, @Nullable Object fileKey)
    implements InputFile {
  @Override
  public String name() {
    return PrintableText.escapeControls(path.toString());
  }

  @Override
  public Optional<ListedFile> describeFile() throws IOException {
    return Optional.of(
        new ListedFile(path.toRealPath().toString(), sizeBytes, lastModified.toMillis(), null));
  }

  @Override
  public InputStream openRange(long offset, long length) throws IOException {
    InputStream input = Channels.newInputStream(FileChannel.open(path).position(offset));
    return BoundedInputStream.builder().setInputStream(input).setMaxCount(length).get();
  }
}
