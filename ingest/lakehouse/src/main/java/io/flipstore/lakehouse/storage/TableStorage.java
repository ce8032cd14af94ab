package io.flipstore.lakehouse.storage;

import dev.hardwood.HardwoodContext;
import io.flipstore.input.InputException;
import io.flipstore.input.ListedFile;
import io.flipstore.input.file.BucketStores;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.file.LocalFile;
import io.flipstore.input.file.RemoteFile;
import io.flipstore.input.parquet.ParquetDecoder;
import io.flipstore.input.parquet.ParquetRows;
import io.flipstore.input.table.TableFile;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobListing;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files of one table. A location is a local path, or a URL of the scheme file, s3, s3a or
 * s3n without percent-encoding, as Hadoop writes them. Thread-safe.
 */
public final class TableStorage implements AutoCloseable {
  /** A file in a directory. */
  public record Entry(String name, long sizeBytes, long modifiedMillis) {}

  private static final Pattern S3_URL = Pattern.compile("s3[an]?://([^/]+)/?(.*)", Pattern.DOTALL);
  private static final Pattern FILE_SCHEME = Pattern.compile("^file:(//(localhost)?(?=/))?");

  private final String inputLocation;
  private final BucketStores stores;
  private @Nullable HardwoodContext parquetContext;

  /** {@code input} is the path or URL that the user named. */
  public TableStorage(String input, BucketStores.BucketOpener bucketOpener) {
    stores = new BucketStores(bucketOpener);
    inputLocation =
        S3_URL.matcher(input).matches()
            ? input.replaceFirst("/$", "")
            : Path.of(normalizeLocation(input))
                .toAbsolutePath()
                .toString()
                .replaceAll("/\\.(?=/|$)", "");
  }

  /** Returns {@code location} as a path or an s3:// URL, so that two spellings are equal. */
  public static String normalizeLocation(String location) {
    return FILE_SCHEME.matcher(location).replaceFirst("").replaceFirst("^s3[an]:", "s3:");
  }

  /** Returns the input as an absolute path or a URL, without a final slash. */
  public String getInputLocation() {
    return inputLocation;
  }

  /** See {@link BucketStores#useLongRetries}. */
  public void useLongRetries() {
    stores.useLongRetries();
  }

  public boolean hasEntries(String directory) throws IOException {
    Matcher url = S3_URL.matcher(directory);
    if (!url.matches()) {
      return Files.isDirectory(toLocalPath(directory));
    }
    BlobListing listing = stores.getStore(url.group(1)).listFirstEntries(url.group(2) + "/", 1);
    return !listing.files().isEmpty() || !listing.directoryKeys().isEmpty();
  }

  /** Returns the files directly in {@code directory} by name, or none if it does not exist. */
  public List<Entry> listFiles(String directory) throws IOException {
    List<Entry> entries = new ArrayList<>();
    Matcher url = S3_URL.matcher(directory);
    if (url.matches()) {
      String prefix = url.group(2) + "/";
      for (BlobInfo object : stores.getStore(url.group(1)).listFiles(prefix)) {
        entries.add(describeObject(object, object.key().substring(prefix.length())));
      }
    } else if (hasEntries(directory)) {
      try (Stream<Path> children = Files.list(toLocalPath(directory))) {
        for (Path child : children.filter(Files::isRegularFile).toList()) {
          try {
            entries.add(describeLocalFile(child));
          } catch (NoSuchFileException e) {
            // A writer has renamed its temporary file.
          }
        }
      }
    }
    entries.sort(Comparator.comparing(Entry::name));
    return entries;
  }

  /** Throws {@link FileNotFoundException}, as both libraries expect, if there is no such file. */
  public Entry describeFile(String location) throws IOException {
    Matcher url = S3_URL.matcher(location);
    if (url.matches()) {
      return describeObject(
          stores
              .getStore(url.group(1))
              .head(url.group(2))
              .orElseThrow(() -> createMissingError(location)),
          location.substring(location.lastIndexOf('/') + 1));
    }
    try {
      return describeLocalFile(toLocalPath(location));
    } catch (NoSuchFileException e) {
      throw createMissingError(location);
    }
  }

  /**
   * Returns a file whose size the table's metadata gives, or is looked up if it is not positive.
   */
  public InputFile getFile(String location, long knownSizeBytes) throws IOException {
    Matcher url = S3_URL.matcher(location);
    if (!url.matches()) {
      long sizeBytes = describeFile(location).sizeBytes();
      if (knownSizeBytes > 0 && sizeBytes != knownSizeBytes) {
        throw new InputException(
            "%s: the file has %d bytes, but its table records %d"
                .formatted(location, sizeBytes, knownSizeBytes));
      }
      return new LocalFile(toLocalPath(location), sizeBytes, FileTime.fromMillis(0), null);
    }
    long sizeBytes = knownSizeBytes > 0 ? knownSizeBytes : describeFile(location).sizeBytes();
    return new RemoteFile(
        stores.getStore(url.group(1)), url.group(2), new ListedFile(location, sizeBytes, 0, null));
  }

  /** Opens a checkpoint or a delete file, or a data file to evaluate deletes. */
  public ParquetRows openRows(TableFile file) throws IOException {
    return new ParquetRows(file, getParquetContext());
  }

  @Override
  public synchronized void close() {
    stores.close();
    if (parquetContext != null) {
      parquetContext.close();
    }
  }

  private synchronized HardwoodContext getParquetContext() {
    if (parquetContext == null) {
      parquetContext = ParquetDecoder.createContext();
    }
    return parquetContext;
  }

  /** Whoever can write to a bucket must not be able to make the builder publish a local file. */
  private Path toLocalPath(String location) throws InputException {
    String path = normalizeLocation(location);
    if (!path.startsWith("/")) {
      throw new InputException(location + ": only local paths and s3:// URLs are supported");
    }
    if (S3_URL.matcher(inputLocation).matches()) {
      throw new InputException(
          inputLocation + ": a table in a bucket names the local file " + path);
    }
    return Path.of(path);
  }

  private static Entry describeObject(BlobInfo object, String name) {
    return new Entry(name, object.sizeBytes(), object.lastModified().toEpochMilli());
  }

  private static Entry describeLocalFile(Path path) throws IOException {
    return new Entry(
        path.getFileName().toString(),
        Files.size(path),
        Files.getLastModifiedTime(path).toMillis());
  }

  private static FileNotFoundException createMissingError(String location) {
    return new FileNotFoundException("the file " + location + " does not exist");
  }
}
