package io.flipstore.input.directory;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.flipstore.input.InputException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Separates the data files of a warehouse's export from the files that describe it. */
public final class ExportMetadata {
  /** Opens a file by its path relative to the input. */
  @FunctionalInterface
  public interface FileOpener {
    InputStream openFile(String relativePath) throws IOException;
  }

  /** The data files among some selected files, and the manifests that list them. */
  public record Selection(Set<String> dataNames, Set<String> manifestNames) {}

  private static final Pattern ATHENA_FILE =
      Pattern.compile(
          "(\\.(csv|txt)\\.metadata|(^|/)[-\\p{XDigit}]{36}(\\.metadata|-manifest\\.csv))$");
  public static final String MANIFEST_SUFFIX = "manifest";
  private static final int MAX_MANIFEST_BYTES = 64 << 20;
  private static final int MAX_KEY_LENGTH = 1_024;

  private ExportMetadata() {}

  /**
   * Returns the sorted {@code relativePaths} without Athena's metadata files and Redshift's
   * manifests.
   *
   * @throws InputException if there are manifests, and they do not list exactly the data files
   */
  public static Set<String> selectDataFiles(
      String input, Set<String> relativePaths, FileOpener opener) throws IOException {
    Set<String> dataPaths = new TreeSet<>();
    Map<String, List<String>> urlsByManifest = new TreeMap<>();
    for (String path : relativePaths) {
      List<String> urls = path.endsWith(MANIFEST_SUFFIX) ? readUrls(path, opener) : List.of();
      if (!urls.isEmpty()) {
        urlsByManifest.put(path, urls);
      } else if (!ATHENA_FILE.matcher(path).find()) {
        dataPaths.add(path);
      }
    }
    if (!urlsByManifest.isEmpty()) {
      checkManifests(input, urlsByManifest, dataPaths, dataPaths);
    }
    return dataPaths;
  }

  /**
   * Checks the manifests directly in one directory that list any of {@code selectedNames}. Their
   * files must exist, but need not be selected.
   *
   * @param names the relative paths of the files in or below the directory
   */
  public static Selection checkSelectedFiles(
      String input, Set<String> names, Set<String> selectedNames, FileOpener opener)
      throws IOException {
    Set<String> dataNames = new TreeSet<>(selectedNames);
    dataNames.removeIf(ATHENA_FILE.asPredicate());
    Map<String, List<String>> urlsByManifest = new TreeMap<>();
    for (String name : names) {
      List<String> urls =
          name.endsWith(MANIFEST_SUFFIX) && !name.contains("/")
              ? readUrls(name, opener)
              : List.of();
      if (!urls.isEmpty()) {
        dataNames.remove(name);
      }
      if (urls.stream().anyMatch(url -> findListedFile("", url, selectedNames).isPresent())) {
        urlsByManifest.put(name, urls);
      }
    }
    if (!urlsByManifest.isEmpty()) {
      checkManifests(input, urlsByManifest, names, dataNames);
    }
    return new Selection(dataNames, urlsByManifest.keySet());
  }

  /**
   * Returns the manifests and Athena's metadata files among {@code namedPaths}, the inputs that are
   * files, as a shell expands a glob. A manifest must list exactly the input files below it.
   *
   * @param allPaths the paths of the files of all inputs
   */
  public static Set<String> findNamedMetadata(
      Set<String> namedPaths, Set<String> allPaths, FileOpener opener) throws IOException {
    Set<String> metadataPaths = new TreeSet<>();
    Map<String, List<String>> urlsByManifest = new TreeMap<>();
    for (String path : namedPaths) {
      List<String> urls = path.endsWith(MANIFEST_SUFFIX) ? readUrls(path, opener) : List.of();
      if (!urls.isEmpty()) {
        urlsByManifest.put(path, urls);
      }
      if (!urls.isEmpty() || ATHENA_FILE.matcher(path).find()) {
        metadataPaths.add(path);
      }
    }
    if (!urlsByManifest.isEmpty()) {
      Set<String> directories =
          urlsByManifest.keySet().stream()
              .map(ExportMetadata::getDirectory)
              .collect(Collectors.toSet());
      Set<String> dataPaths = new TreeSet<>(allPaths);
      dataPaths.removeIf(
          path -> metadataPaths.contains(path) || directories.stream().noneMatch(path::startsWith));
      checkManifests("The inputs include a manifest", urlsByManifest, dataPaths, dataPaths);
    }
    if (!metadataPaths.isEmpty() && metadataPaths.containsAll(allPaths)) {
      throw new InputException(
          metadataPaths.iterator().next() + ": this metadata file has no rows");
    }
    return metadataPaths;
  }

  private static String getDirectory(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1);
  }

  static InputException createMissingFileError(String input, String manifestPath, String url) {
    return new InputException(
        input
            + ": "
            + manifestPath
            + " lists "
            + url
            + ", which is missing. Copy or write the export again");
  }

  private static void checkManifests(
      String input,
      Map<String, List<String>> urlsByManifest,
      Set<String> dataPaths,
      Set<String> selectedPaths)
      throws InputException {
    Set<String> unlistedPaths = new TreeSet<>(selectedPaths);
    for (Map.Entry<String, List<String>> manifest : urlsByManifest.entrySet()) {
      String directory = getDirectory(manifest.getKey());
      for (String url : manifest.getValue()) {
        unlistedPaths.remove(
            findListedFile(directory, url, dataPaths)
                .orElseThrow(() -> createMissingFileError(input, manifest.getKey(), url)));
      }
    }
    if (!unlistedPaths.isEmpty()) {
      throw createUnlistedFileError(input, unlistedPaths.iterator().next());
    }
  }

  static InputException createUnlistedFileError(String input, String path) {
    return new InputException(
        input
            + ": the export's manifest does not list "
            + path
            + ", which may be left from an earlier export. Delete that file, or name only the data files as inputs");
  }

  /** Matches the longest suffix of {@code url}, because the export may have been copied. */
  private static Optional<String> findListedFile(
      String directory, String url, Set<String> dataPaths) {
    return IntStream.range(Math.max(0, url.length() - MAX_KEY_LENGTH - 1), url.length())
        .filter(index -> url.charAt(index) == '/')
        .mapToObj(index -> directory + url.substring(index + 1))
        .filter(dataPaths::contains)
        .findFirst();
  }

  /** Returns the URLs that a manifest lists, or none if the file is not a manifest. */
  static List<String> readUrls(String path, FileOpener opener) throws IOException {
    JsonFactory factory =
        JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(
                StreamReadConstraints.builder().maxDocumentLength(MAX_MANIFEST_BYTES).build())
            .build();
    try (InputStream content = opener.openFile(path)) {
      return new ObjectMapper(factory).readTree(content).path("entries").findValuesAsText("url");
    } catch (JacksonException e) {
      return List.of();
    }
  }
}
