package io.flipstore.input.directory;

import io.flipstore.input.ListedFile;
import io.flipstore.objectstore.BlobAccessDeniedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses an input that is a part of a directory that {@link DirectoryChecks} would refuse. */
public final class AncestorChecks {
  private static final Pattern JOB_OUTPUT_NAME =
      Pattern.compile("part-.*|\\d+_\\d+.*|.+=.*|" + DirectoryChecks.TEMPORARY_NAME);

  private static final List<String> MARKER_PREFIXES =
      Stream.concat(TableFormat.getMarkerPrefixes(), DirectoryChecks.TEMPORARY_PREFIXES.stream())
          .toList();

  /** Lists the directories of one file system. */
  public interface NameLister {
    /**
     * Returns the entries of {@code directory}, an absolute path that ends with a slash, at a
     * bounded cost. Of a large directory, it returns only {@link DirectoryEntries#MAX_COUNT}
     * entries, and as many for each of {@code namePrefixes}. A file system that cannot list by
     * prefix takes them as whole names. A file or a missing directory has no entries.
     */
    DirectoryEntries listEntries(String directory, List<String> namePrefixes) throws IOException;

    /**
     * Returns the modification time of the file at {@code absolutePath}, or empty if it is absent.
     */
    Optional<Instant> findModificationTime(String absolutePath) throws IOException;

    InputStream openFile(String absolutePath) throws IOException;
  }

  /** The temporary name of a job in a directory, and the time of that directory's marker. */
  private record UncommittedOutput(String temporaryName, Optional<Instant> successTime) {}

  private record ListedFile(String manifestPath, String url, String relativePath) {}

  private final String urlPrefix;
  private final NameLister lister;
  private final Map<String, Optional<UncommittedOutput>> outputsByDirectory = new HashMap<>();
  private final Map<String, Map<String, List<String>>> manifestsByDirectory = new HashMap<>();

  /** {@code urlPrefix} precedes the paths in messages. */
  public AncestorChecks(String urlPrefix, NameLister lister) {
    this.urlPrefix = urlPrefix;
    this.lister = lister;
  }

  /**
   * Checks each directory above {@code absolutePath} that the user may list.
   *
   * @param dataTime the modification time of the newest data file at or below {@code absolutePath}
   */
  public void checkAncestors(String input, String absolutePath, Instant dataTime)
      throws IOException {
    boolean isJobOutput = true;
    String path = absolutePath.replaceFirst("/$", "");
    while (!path.isEmpty()) {
      String directory = path.substring(0, path.lastIndexOf('/') + 1);
      isJobOutput &= JOB_OUTPUT_NAME.matcher(path.substring(directory.length())).matches();
      Optional<UncommittedOutput> output = outputsByDirectory.get(directory);
      if (output == null) {
        output = inspectDirectory(input, directory);
        outputsByDirectory.put(directory, output);
      }
      if (isJobOutput
          && output.isPresent()
          && output
              .get()
              .successTime()
              .filter(time -> DirectoryChecks.isCommittedBy(dataTime, time))
              .isEmpty()) {
        throw DirectoryChecks.createUncommittedError(
            input, urlPrefix + directory + output.get().temporaryName());
      }

      path = directory.substring(0, directory.length() - 1);
    }
  }

  /**
   * Fails if the manifests above a name=value directory list files for it, but not exactly its
   * files.
   *
   * @param dataPaths the files below {@code absoluteDirectory}, relative to it
   * @param selectedPaths the {@code dataPaths} that the build reads
   */
  public void checkManifests(
      String input, String absoluteDirectory, Set<String> dataPaths, Set<String> selectedPaths)
      throws IOException {
    List<ListedFile> listedFiles = findListedFiles(absoluteDirectory);
    Set<String> manifestPaths =
        listedFiles.stream()
            .filter(file -> selectedPaths.contains(file.relativePath()))
            .map(ListedFile::manifestPath)
            .collect(Collectors.toSet());
    // A manifest that lists no selected file belongs to another export, if there can be one.
    if (!manifestPaths.isEmpty() || !selectedPaths.containsAll(dataPaths)) {
      listedFiles.removeIf(file -> !manifestPaths.contains(file.manifestPath()));
    }
    Set<String> unlistedPaths = new TreeSet<>(selectedPaths);
    for (ListedFile file : listedFiles) {
      if (!dataPaths.contains(file.relativePath())) {
        throw ExportMetadata.createMissingFileError(
            input, urlPrefix + file.manifestPath(), file.url());
      }
      unlistedPaths.remove(file.relativePath());
    }
    if (!listedFiles.isEmpty() && !unlistedPaths.isEmpty()) {
      throw ExportMetadata.createUnlistedFileError(input, unlistedPaths.iterator().next());
    }
  }

  /** Returns the files that the manifests above a name=value directory list for it. */
  private List<ListedFile> findListedFiles(String absoluteDirectory) throws IOException {
    List<ListedFile> files = new ArrayList<>();
    String path = absoluteDirectory.replaceFirst("/$", "");
    for (String parent = path; parent.substring(parent.lastIndexOf('/') + 1).contains("="); ) {
      parent = parent.substring(0, parent.lastIndexOf('/'));
      String partition = path.substring(parent.length()) + "/";
      for (Map.Entry<String, List<String>> manifest : readManifests(parent + "/").entrySet()) {
        for (String url : manifest.getValue()) {
          int index = url.lastIndexOf(partition);
          if (index >= 0) {
            files.add(
                new ListedFile(manifest.getKey(), url, url.substring(index + partition.length())));
          }
        }
      }
    }
    return files;
  }

  /** Returns the URLs that each manifest in {@code directory} lists, by its path. */
  private Map<String, List<String>> readManifests(String directory) throws IOException {
    Map<String, List<String>> urlsByPath = manifestsByDirectory.get(directory);
    if (urlsByPath != null) {
      return urlsByPath;
    }
    urlsByPath = new HashMap<>();
    try {
      for (String name : listManifestNames(directory)) {
        urlsByPath.put(
            directory + name, ExportMetadata.readUrls(directory + name, lister::openFile));
      }
    } catch (AccessDeniedException | BlobAccessDeniedException e) {
      // Permissions are often limited to the input itself.
    }
    manifestsByDirectory.put(directory, urlsByPath);
    return urlsByPath;
  }

  /** Fails if {@code directory} has a table format, and returns its uncommitted output. */
  private Optional<UncommittedOutput> inspectDirectory(String input, String directory)
      throws IOException {
    Set<String> names = listEntries(directory, MARKER_PREFIXES).getAllNames();
    TableFormat.checkNoMarker(
        input,
        urlPrefix + directory,
        names,
        (name, namePrefixes) -> listEntries(directory + name + "/", namePrefixes).fileNames());
    Optional<String> temporaryName =
        names.stream().filter(DirectoryChecks.TEMPORARY_NAME.asMatchPredicate()).findFirst();
    return temporaryName.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new UncommittedOutput(
                temporaryName.get(),
                lister.findModificationTime(directory + DirectoryChecks.SUCCESS_MARKER)));
  }

  /** Returns the files of {@code directory} whose names a warehouse gives to a manifest. */
  public List<String> listManifestNames(String directory) throws IOException {
    return listEntries(directory, List.of(ExportMetadata.MANIFEST_SUFFIX)).fileNames().stream()
        .filter(name ->
            name.endsWith(ExportMetadata.MANIFEST_SUFFIX) && !DirectoryChecks.isHidden(name))
        .toList();
  }

  private DirectoryEntries listEntries(String directory, List<String> namePrefixes)
      throws IOException {
    try {
      return lister.listEntries(directory, namePrefixes);
    } catch (AccessDeniedException | BlobAccessDeniedException e) {
      // Permissions are often limited to the input itself.
      return DirectoryEntries.createEmpty();
    }
  }
}
