package io.flipstore.input.file;

import io.flipstore.input.ListedFile;
import io.flipstore.objectstore.BlobReader;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.protocol.PrintableText;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** An object in a bucket. Its streams resume after a broken or stalled connection. */
public record RemoteFile(BlobStore store, String key, ListedFile listedFile) implements InputFile {

  @Override
  public String name() {
    return PrintableText.escapeControls(listedFile.path());
  }

  @Override
  public long sizeBytes() {
    return listedFile.sizeBytes();
  }

  @Override
  public Optional<ListedFile> describeFile() {
    return Optional.of(listedFile);
  }

  @Override
  public InputStream openRange(long offset, long length) throws IOException {
    return new BlobReader(store, key).openRange(offset, Math.min(length, sizeBytes() - offset));
  }
}
