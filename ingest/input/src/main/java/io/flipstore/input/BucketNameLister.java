package io.flipstore.input;

import io.flipstore.input.directory.AncestorChecks;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobReader;
import io.flipstore.objectstore.BlobStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Lists the prefixes above an s3:// input. It reads no object other than a manifest. */
record BucketNameLister(BlobStore store) implements AncestorChecks.NameLister {
  @Override
  public List<String> listNames(String directory, boolean includesFiles) throws IOException {
    String prefix = directory.substring(1);
    return includesFiles
        ? store.list(prefix).stream()
            .map(object -> object.key().substring(prefix.length()))
            .toList()
        : store.listDirectories(prefix);
  }

  @Override
  public Optional<Instant> findModificationTime(String absolutePath) throws IOException {
    String key = absolutePath.substring(1);
    return store.list(key).stream()
        .filter(object -> object.key().equals(key))
        .map(BlobInfo::lastModified)
        .findAny();
  }

  @Override
  public List<String> listFileNames(String directory) throws IOException {
    String prefix = directory.substring(1);
    return store.listFiles(prefix).stream()
        .map(object -> object.key().substring(prefix.length()))
        .toList();
  }

  @Override
  public InputStream openFile(String absolutePath) throws IOException {
    return new BlobReader(store, absolutePath.substring(1)).openStream();
  }
}
