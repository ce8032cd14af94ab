package io.flipstore.input.directory;

import io.flipstore.objectstore.BlobAccessDeniedException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Refuses an input that is a part of a directory that {@link DirectoryChecks} would refuse. */
public final class AncestorChecks {
  private static final Pattern JOB_OUTPUT_NAME =
      Pattern.compile("part-.*|\\d+_\\d+.*|.+=.*|" + DirectoryChecks.TEMPORARY_NAME);

  /** Lists the directories of one file system. */
  @FunctionalInterface
  public interface NameLister {
    /**
     * Returns the names in {@code directory}, an absolute path that ends with a slash.
     *
     * @param includesFiles if false, the names of subdirectories are sufficient
     */
    List<String> listNames(String directory, boolean includesFiles) throws IOException;
  }

  private final String urlPrefix;
  private final NameLister lister;
  private final Map<String, Optional<String>> temporaryNamesByDirectory = new HashMap<>();

  /** {@code urlPrefix} precedes the paths in messages. */
  public AncestorChecks(String urlPrefix, NameLister lister) {
    this.urlPrefix = urlPrefix;
    this.lister = lister;
  }

  /** Checks each directory above {@code absolutePath} that the user may list. */
  public void checkAncestors(String input, String absolutePath) throws IOException {
    boolean isJobOutput = true;
    String path = absolutePath.replaceFirst("/$", "");
    while (!path.isEmpty()) {
      String directory = path.substring(0, path.lastIndexOf('/') + 1);
      isJobOutput &= JOB_OUTPUT_NAME.matcher(path.substring(directory.length())).matches();
      Optional<String> temporaryName = temporaryNamesByDirectory.get(directory);
      if (temporaryName == null) {
        temporaryName = inspectDirectory(input, directory);
        temporaryNamesByDirectory.put(directory, temporaryName);
      }
      if (isJobOutput && temporaryName.isPresent()) {
        throw DirectoryChecks.createUncommittedError(
            input, urlPrefix + directory + temporaryName.get());
      }
      path = directory.substring(0, directory.length() - 1);
    }
  }

  /**
   * Fails if {@code directory} has a table format, and returns the name of its uncommitted output.
   */
  private Optional<String> inspectDirectory(String input, String directory) throws IOException {
    List<String> names = listNames(directory, false);
    TableFormat.checkNoMarker(
        input, urlPrefix + directory, names, name -> listNames(directory + name + "/", true));
    Optional<String> temporaryName =
        names.stream().filter(DirectoryChecks.TEMPORARY_NAME.asMatchPredicate()).findFirst();
    return temporaryName.isEmpty()
            || listNames(directory, true).contains(DirectoryChecks.SUCCESS_MARKER)
        ? Optional.empty()
        : temporaryName;
  }

  private List<String> listNames(String directory, boolean includesFiles) throws IOException {
    try {
      return lister.listNames(directory, includesFiles);
    } catch (AccessDeniedException | BlobAccessDeniedException e) {
      // Permissions are often limited to the input itself.
      return List.of();
    }
  }
}
