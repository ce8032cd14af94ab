package io.flipstore.input.file;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.InputException;
import io.flipstore.input.ListedFile;
import io.flipstore.input.directory.AncestorChecks;
import io.flipstore.input.directory.DirectoryChecks;
import io.flipstore.input.directory.ExportMetadata;
import io.flipstore.input.directory.LocalNames;
import io.flipstore.input.directory.PartPrefix;
import io.flipstore.objectstore.BlobAccessDeniedException;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobListing;
import io.flipstore.objectstore.BlobStore;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Expands files, directories and s3:// prefixes to the data files in them. */
public final class InputLister implements AutoCloseable {
  private static final Pattern S3_URL = Pattern.compile("s3a?://([^/]+)/?(.*)");

  /** How many entries beside the parts of a prefix are listed. */
  private static final int MAX_SIBLING_COUNT = 10_000;

  private static final List<String> JOB_MARKER_PREFIXES = List.of("_", ".");

  private final List<String> inputs;
  private final BucketStores stores;
  private final Map<String, AncestorChecks> ancestorChecksByBucket = new HashMap<>();
  private final AncestorChecks localAncestorChecks = new AncestorChecks("", new LocalNameLister());

  public InputLister(List<String> inputs, BucketStores.BucketOpener bucketOpener) {
    this.inputs = List.copyOf(inputs);
    stores = new BucketStores(bucketOpener);
  }

  /**
   * Returns the distinct files in the order of the inputs, and by name within each input, each with
   * its path relative to its input.
   */
  public synchronized Map<InputFile, String> listFiles() throws IOException {
    Map<InputFile, String> allFiles = new LinkedHashMap<>();
    for (String input : inputs) {
      Matcher url = S3_URL.matcher(input);
      Map<String, InputFile> files =
          url.matches() ? listObjects(input, url.group(1), url.group(2)) : listLocalFiles(input);
      if (files.isEmpty()) {
        throw new InputException(input + ": no input files found");
      }
      files.forEach((relativePath, file) -> allFiles.putIfAbsent(file, relativePath));
    }
    Map<String, InputFile> namedFiles = new HashMap<>();
    allFiles.forEach((file, relativePath) -> {
      if (relativePath.isEmpty()) {
        namedFiles.put(file.name(), file);
      }
    });
    Set<String> allPaths =
        allFiles.keySet().stream().map(InputFile::name).collect(Collectors.toSet());
    ExportMetadata.findNamedMetadata(namedFiles.keySet(), allPaths, createOpener(namedFiles))
        .forEach(path -> allFiles.remove(namedFiles.get(path)));
    stores.useLongRetries();
    return allFiles;
  }

  /** Lists the inputs again and fails if a file was added, removed or modified. */
  public void checkUnchanged(List<InputFile> expectedFiles) throws IOException {
    Set<InputFile> currentFiles = new LinkedHashSet<>(listFiles().keySet());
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
    stores.close();
  }

  private Map<String, InputFile> listObjects(String input, String bucket, String key)
      throws IOException {
    BlobStore store = stores.getStore(bucket);
    AncestorChecks ancestorChecks =
        ancestorChecksByBucket.computeIfAbsent(
            bucket, unused -> new AncestorChecks("s3://" + bucket, new BucketNameLister(store)));
    boolean isDirectory = key.isEmpty() || key.endsWith("/");
    Optional<BlobInfo> exactMatch = isDirectory ? Optional.empty() : store.head(key);
    if (exactMatch.isPresent() && exactMatch.get().sizeBytes() > 0) {
      ancestorChecks.checkAncestors(input, "/" + key, exactMatch.get().lastModified());
      return Map.of("", createRemoteFile(store, bucket, exactMatch.get()));
    }
    String prefix = isDirectory ? key : key + "/";
    List<BlobInfo> objects = store.list(prefix);
    boolean isPartPrefix = objects.isEmpty() && !isDirectory && exactMatch.isEmpty();
    if (isPartPrefix) {
      prefix = key.substring(0, key.lastIndexOf('/') + 1);
      objects = listPartFiles(input, store, key);
      for (BlobInfo object : objects) {
        ancestorChecks.checkAncestors(input, "/" + object.key(), object.lastModified());
      }
    }
    Map<String, InputFile> files = new TreeMap<>();
    DirectoryChecks checks =
        new DirectoryChecks(isPartPrefix ? "s3://" + bucket + "/" + prefix : input);
    if (isPartPrefix) {
      // The marker is beside the parts, but does not start with their prefix.
      store
          .listFirstEntries(prefix + DirectoryChecks.SUCCESS_MARKER, 1)
          .files()
          .forEach(marker ->
              checks.addEntry(
                  marker.key().substring(key.lastIndexOf('/') + 1), marker.lastModified()));
    }
    for (BlobInfo object : objects) {
      String relativePath = object.key().substring(prefix.length()).replace("_$folder$", "/");
      if (checks.addEntry(relativePath, object.lastModified())
          && !relativePath.isEmpty()
          && !relativePath.endsWith("/")) {
        files.put(relativePath, createRemoteFile(store, bucket, object));
      }
    }
    ancestorChecks.checkAncestors(input, "/" + key, checks.getDataTime());
    retainDataFiles(input, files);
    checks.checkEntries();
    if (isPartPrefix && !files.isEmpty()) {
      Map<String, BlobInfo> selectedFiles = new TreeMap<>();
      objects.forEach(
          object -> selectedFiles.put(object.key().substring(key.lastIndexOf('/') + 1), object));
      selectedFiles.keySet().retainAll(files.keySet());
      checkSiblings(input, bucket, key, selectedFiles, ancestorChecks);
    } else if (!files.isEmpty()) {
      ancestorChecks.checkManifests(input, "/" + key, files.keySet(), files.keySet());
    }
    return files;
  }

  /**
   * A job's markers and its manifest are beside its parts, but need not start with their prefix.
   */
  private void checkSiblings(
      String input,
      String bucket,
      String keyPrefix,
      Map<String, BlobInfo> selectedFiles,
      AncestorChecks ancestorChecks)
      throws IOException {
    BlobStore store = stores.getStore(bucket);
    Set<String> selectedNames = selectedFiles.keySet();
    String directory = keyPrefix.substring(0, keyPrefix.lastIndexOf('/') + 1);
    BlobListing siblings;
    try {
      siblings =
          new BucketNameLister(store)
              .listObjects(
                  directory, selectedFiles.size() + MAX_SIBLING_COUNT, JOB_MARKER_PREFIXES);
    } catch (BlobAccessDeniedException e) {
      return; // Permissions are often limited to the input itself.
    }
    DirectoryChecks checks = new DirectoryChecks("s3://" + bucket + "/" + directory);
    siblings.directoryKeys().stream()
        .map(key -> key.substring(directory.length(), key.length() - 1))
        .filter(DirectoryChecks::isHidden)
        .forEach(name -> checks.addEntry(name, Instant.MIN));
    Map<String, InputFile> files = new TreeMap<>();
    for (BlobInfo object : siblings.files()) {
      String name = object.key().substring(directory.length());
      // Redshift appends this suffix to the prefix of its parts. Other manifests may be unreadable.
      boolean isForeignManifest =
          name.endsWith(ExportMetadata.MANIFEST_SUFFIX)
              && !keyPrefix.startsWith(
                  object
                      .key()
                      .substring(
                          0, object.key().length() - ExportMetadata.MANIFEST_SUFFIX.length()));
      if (checks.addEntry(name, object.lastModified()) && !isForeignManifest) {
        files.put(name, createRemoteFile(store, bucket, object));
      }
    }
    if (siblings.isTruncated()) {
      // A manifest may list a file that the listing has not reached.
      selectedFiles.forEach((name, object) -> checks.addEntry(name, object.lastModified()));
      checks.checkCommittedFiles(selectedNames, /* manifestNames= */ Set.of());
      return;
    }
    ExportMetadata.Selection selection =
        ExportMetadata.checkSelectedFiles(
            input, files.keySet(), selectedNames, createOpener(files));
    checks.checkCommittedFiles(selectedNames, selection.manifestNames());
    ancestorChecks.checkManifests(input, "/" + directory, files.keySet(), selectedNames);
  }

  private static void retainDataFiles(String input, Map<String, InputFile> files)
      throws IOException {
    files
        .keySet()
        .retainAll(ExportMetadata.selectDataFiles(input, files.keySet(), createOpener(files)));
  }

  private static ExportMetadata.FileOpener createOpener(Map<String, InputFile> files) {
    return path -> {
      InputFile file = requireNonNull(files.get(path));
      return file.openRange(0, file.sizeBytes());
    };
  }

  /**
   * Lists the files whose names extend {@code keyPrefix}, as Redshift and Snowflake write them.
   * Other matches, such as {@code export-old/} or {@code export.bak}, must not replace a missing
   * input.
   */
  private static List<BlobInfo> listPartFiles(String input, BlobStore store, String keyPrefix)
      throws IOException {
    List<BlobInfo> objects = store.listFiles(keyPrefix);
    PartPrefix.checkKeys(input, keyPrefix, objects.stream().map(BlobInfo::key).toList());

    return objects;
  }

  private static InputFile createRemoteFile(BlobStore store, String bucket, BlobInfo object) {
    return new RemoteFile(
        store.withLongRetries(),
        object.key(),
        ListedFile.fromObject(
            "s3://" + bucket + "/" + object.key(),
            object.sizeBytes(),
            object.lastModified(),
            object.entityTag()));
  }

  private Map<String, InputFile> listLocalFiles(String input) throws IOException {
    if (input.isEmpty()) {
      throw new InputException("An input path is empty");
    }
    Map<String, InputFile> files = new TreeMap<>();
    DirectoryChecks checks = new DirectoryChecks(input);
    try {
      Path root = Path.of(input);
      addLocalFiles(root, root, checks, files);
      retainDataFiles(input, files);
      checks.checkEntries();
      localAncestorChecks.checkAncestors(input, root.toRealPath().toString(), checks.getDataTime());
      if (Files.isDirectory(root)) {
        localAncestorChecks.checkManifests(
            input, root.toRealPath().toString(), files.keySet(), files.keySet());
      }
    } catch (NoSuchFileException e) {
      throw new InputException(e.getFile() + ": no such file or directory", e);
    }
    return files;
  }

  /** Returns the modification time of the newest data file at or below {@code path}. */
  private Instant addLocalFiles(
      Path root, Path path, DirectoryChecks checks, Map<String, InputFile> files)
      throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    if (attributes.isRegularFile()) {
      String relativePath = root.relativize(path).toString();
      checks.addEntry(relativePath, attributes.lastModifiedTime().toInstant());
      files.put(
          relativePath,
          new LocalFile(
              path, attributes.size(), attributes.lastModifiedTime(), attributes.fileKey()));
      return attributes.lastModifiedTime().toInstant();
    }
    if (!attributes.isDirectory()) {
      throw new InputException(
          path
              + ": not a regular file. A build reads its input more than once, so write it to a file first");
    }
    Instant dataTime = Instant.MIN;
    try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
      for (Path child : children) {
        if (DirectoryChecks.isHidden(child.getFileName().toString())) {
          // Unlike Files.getLastModifiedTime, this call accepts a dangling link.
          checks.addEntry(
              root.relativize(child).toString(),
              Instant.ofEpochMilli(child.toFile().lastModified()));
        } else {
          LocalNames.checkName(child);
          Instant childTime = addLocalFiles(root, child, checks, files);
          dataTime = childTime.isAfter(dataTime) ? childTime : dataTime;
          if (Files.isSymbolicLink(child)) {
            localAncestorChecks.checkAncestors(
                child.toString(), child.toRealPath().toString(), childTime);
          }
        }
      }
    }
    return dataTime;
  }
}
