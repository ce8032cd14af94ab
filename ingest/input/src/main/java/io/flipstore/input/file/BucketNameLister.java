package io.flipstore.input.file;

import io.flipstore.input.directory.AncestorChecks;
import io.flipstore.input.directory.DirectoryEntries;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobListing;
import io.flipstore.objectstore.BlobReader;
import io.flipstore.objectstore.BlobStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Lists the prefixes above an s3:// input. It reads no object other than a manifest. */
record BucketNameLister(BlobStore store) implements AncestorChecks.NameLister {
  @Override
  public DirectoryEntries listEntries(String directory, List<String> namePrefixes)
      throws IOException {
    String prefix = directory.substring(1);
    BlobListing listing = listObjects(prefix, DirectoryEntries.MAX_COUNT, namePrefixes);
    DirectoryEntries entries = DirectoryEntries.createEmpty();
    listing
        .files()
        .forEach(object ->
            entries.addName(object.key().substring(prefix.length()), /* isDirectory= */ false));
    listing
        .directoryKeys()
        .forEach(key ->
            entries.addName(
                key.substring(prefix.length(), key.length() - 1), /* isDirectory= */ true));
    return entries;
  }

  /**
   * Returns the first {@code maxCount} entries of {@code directoryKey} and, if it has more, the
   * first entries with each of {@code namePrefixes}. An entry can occur twice.
   */
  BlobListing listObjects(String directoryKey, int maxCount, List<String> namePrefixes)
      throws IOException {
    BlobListing listing = store.listFirstEntries(directoryKey, maxCount);
    if (!listing.isTruncated()) {
      return listing;
    }
    List<BlobInfo> files = new ArrayList<>(listing.files());
    List<String> directoryKeys = new ArrayList<>(listing.directoryKeys());
    for (String namePrefix : namePrefixes) {
      BlobListing matches =
          store.listFirstEntries(directoryKey + namePrefix, DirectoryEntries.MAX_COUNT);
      files.addAll(matches.files());
      directoryKeys.addAll(matches.directoryKeys());
    }
    return new BlobListing(files, directoryKeys, /* isTruncated= */ true);
  }

  /** Lists, because the user may have no right to read the object. */
  @Override
  public Optional<Instant> findModificationTime(String absolutePath) throws IOException {
    String key = absolutePath.substring(1);
    return store.listFirstEntries(key, 1).files().stream()
        .filter(object -> object.key().equals(key))
        .map(BlobInfo::lastModified)
        .findAny();
  }

  @Override
  public InputStream openFile(String absolutePath) throws IOException {
    return new BlobReader(store, absolutePath.substring(1)).openStream();
  }
}
