package io.flipstore.input;

import io.flipstore.blobstore.BlobInfo;
import io.flipstore.blobstore.BlobStore;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Expands files, directories and s3:// prefixes to the data files in them. */
final class InputLister implements AutoCloseable {
  private static final Pattern S3_URL = Pattern.compile("s3a?://([^/]+)/?(.*)");
  private static final Set<String> TABLE_LOG_DIRECTORIES = Set.of("_delta_log", ".hoodie");

  /** Opens the root of a bucket. */
  @FunctionalInterface
  interface BucketOpener {
    BlobStore openBucket(String bucket) throws IOException;
  }

  private final List<String> inputs;
  private final BucketOpener bucketOpener;
  private final Map<String, BlobStore> storesByBucket = new HashMap<>();

  InputLister(List<String> inputs, BucketOpener bucketOpener) {
    this.inputs = List.copyOf(inputs);
    this.bucketOpener = bucketOpener;
  }

  /** Returns the distinct files in the order of the inputs, and by name within each input. */
  synchronized List<InputFile> listFiles() throws IOException {
    Set<InputFile> allFiles = new LinkedHashSet<>();
    for (String input : inputs) {
      Matcher url = S3_URL.matcher(input);
      List<InputFile> files =
          url.matches() ? listObjects(input, url.group(1), url.group(2)) : listLocalFiles(input);
      if (files.isEmpty()) {
        throw new InputException(input + ": no input files found");
      }
      files.stream().sorted(Comparator.comparing(InputFile::name)).forEach(allFiles::add);
    }
    return List.copyOf(allFiles);
  }

  /** Lists the inputs again and fails if a file was added, removed or modified. */
  void checkUnchanged(List<InputFile> expectedFiles) throws IOException {
    Set<InputFile> currentFiles = new LinkedHashSet<>(listFiles());
    for (InputFile file : expectedFiles) {
      if (!currentFiles.remove(file)) {
        throw new InputException(
            file.name() + ": the file changed or was deleted during the build");
      }
    }
    if (!currentFiles.isEmpty()) {
      throw new InputException(
          currentFiles.iterator().next().name()
              + ": the input changed: this file was added during the build");
    }
  }

  @Override
  public synchronized void close() {
    storesByBucket.values().forEach(BlobStore::close);
  }

  private List<InputFile> listObjects(String input, String bucket, String key) throws IOException {
    BlobStore store = storesByBucket.get(bucket);
    if (store == null) {
      store = bucketOpener.openBucket(bucket);
      storesByBucket.put(bucket, store);
    }
    boolean isDirectory = key.isEmpty() || key.endsWith("/");
    Optional<BlobInfo> exactMatch = isDirectory ? Optional.empty() : store.head(key);
    if (exactMatch.isPresent() && exactMatch.get().sizeBytes() > 0) {
      return List.of(createRemoteFile(store, bucket, exactMatch.get()));
    }
    String prefix = isDirectory ? key : key + "/";
    List<InputFile> files = new ArrayList<>();
    for (BlobInfo object : store.list(prefix)) {
      boolean isSkipped = object.key().endsWith("/") || object.key().endsWith("_$folder$");
      for (String name : object.key().substring(prefix.length()).split("/", -1)) {
        isSkipped = isSkipped || isHidden(input, name);
      }
      if (!isSkipped) {
        files.add(createRemoteFile(store, bucket, object));
      }
    }
    return files;
  }

  private static InputFile createRemoteFile(BlobStore store, String bucket, BlobInfo object) {
    return new RemoteFile(
        store,
        "s3://" + bucket + "/" + object.key(),
        object.key(),
        object.sizeBytes(),
        object.entityTag());
  }

  private static List<InputFile> listLocalFiles(String input) throws IOException {
    if (input.isEmpty()) {
      throw new InputException("An input path is empty");
    }
    List<InputFile> files = new ArrayList<>();
    try {
      addLocalFiles(input, Path.of(input), files);
    } catch (NoSuchFileException e) {
      throw new InputException(e.getFile() + ": no such file or directory", e);
    }
    return files;
  }

  private static void addLocalFiles(String input, Path path, List<InputFile> files)
      throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    if (attributes.isRegularFile()) {
      files.add(
          new LocalFile(
              path, attributes.size(), attributes.lastModifiedTime(), attributes.fileKey()));
      return;
    }
    if (!attributes.isDirectory()) {
      throw new InputException(
          path
              + ": not a regular file. A build reads its input more than once, so write it to a file first");
    }
    try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
      for (Path child : children) {
        if (!isHidden(input, child.getFileName().toString())) {
          addLocalFiles(input, child, files);
        }
      }
    }
  }

  private static boolean isHidden(String input, String name) throws InputException {
    if (TABLE_LOG_DIRECTORIES.contains(name)) {
      throw new InputException(
          input
              + ": contains "
              + name
              + ", so its data files may hold deleted rows. Export the table, or build it with Spark");
    }
    return name.startsWith("_") || name.startsWith(".");
  }
}
