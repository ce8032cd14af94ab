package io.flipstore.input.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.flipstore.input.InputException;
import io.flipstore.input.ListedFile;
import io.flipstore.input.history.InputListStore.InputList;
import io.flipstore.objectstore.BlobAccessDeniedException;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.PrintableText;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the files that each build of a table reads, and refuses a partly rewritten directory.
 *
 * <p>An export that overwrites one with more parts, or that fails midway, rewrites some files of a
 * directory and leaves others. Each directory is compared with the newest finished build that read
 * at least two of its files, published or not. Files that were added or deleted since do not count,
 * and a subdirectory is compared by itself. A refused build has no manifest, so its retry is
 * refused too. For files that no build has read in their present state, {@link PartAgeCheck}
 * decides.
 */
public final class InputHistory {
  private static final Logger LOG = LoggerFactory.getLogger(InputHistory.class);

  /** Bounds the cost of a table that has many unpublished builds. */
  static final int MAX_BUILD_COUNT = 8;

  static final String REMEDY =
      "Write the export to an empty directory, or delete the files of the earlier one. If all files belong to the table, add --allow-partial-rewrite";

  private static final int MIN_COMPARED_FILE_COUNT = 2;
  private static final int MAX_PRINTED_NAME_COUNT = 10;

  private final BlobStore store;
  private final String table;
  private final InputListStore listStore;

  public InputHistory(BlobStore store, String table) {
    this.store = store;
    this.table = table;
    listStore = new InputListStore(store, table);
  }

  /** The list counts once the build has a manifest. */
  public void recordFiles(BuildId buildId, Instant createdAt, List<ListedFile> files)
      throws IOException {
    if (!files.isEmpty()) {
      listStore.writeList(new InputList(buildId, createdAt, files));
    }
  }

  /** Fails if a directory of {@code files} has been partly rewritten. */
  public void checkFiles(List<ListedFile> files) throws IOException {
    if (files.size() < MIN_COMPARED_FILE_COUNT) {
      return;
    }
    Map<String, ListedFile> filesByPath = new HashMap<>();
    files.forEach(file -> filesByPath.put(file.path(), file));
    Set<ListedFile> recordedFiles = new HashSet<>();
    for (InputList earlier : findEarlierLists(filesByPath).values()) {
      Map<Boolean, List<ListedFile>> filesByIsUnchanged =
          earlier.files().stream()
              .collect(groupingBy(file -> file.equals(filesByPath.get(file.path()))));
      List<ListedFile> unchangedFiles = filesByIsUnchanged.getOrDefault(true, List.of());
      List<ListedFile> rewrittenFiles = filesByIsUnchanged.getOrDefault(false, List.of());
      if (!unchangedFiles.isEmpty() && !rewrittenFiles.isEmpty()) {
        throw createError(earlier.buildId(), unchangedFiles, rewrittenFiles);
      }
      recordedFiles.addAll(unchangedFiles);
    }
    for (List<ListedFile> newFiles :
        files.stream()
            .filter(file -> !recordedFiles.contains(file))
            .collect(groupingBy(ListedFile::getDirectory, TreeMap::new, toList()))
            .values()) {
      PartAgeCheck.checkFiles(newFiles);
    }
  }

  /** Returns, by directory, the earlier state of those of its files that are still inputs. */
  private Map<String, InputList> findEarlierLists(Map<String, ListedFile> filesByPath)
      throws IOException {
    List<BuildId> buildIds =
        new BuildRepository(store)
            .listBuilds(table).stream()
                .filter(StoredBuild::hasManifest)
                .sorted(Comparator.comparing(StoredBuild::lastModified).reversed())
                .limit(MAX_BUILD_COUNT)
                .map(StoredBuild::buildId)
                .toList();
    Map<String, InputList> listsByDirectory = new TreeMap<>();
    for (BuildId buildId : buildIds) {
      readCommonFiles(buildId, filesByPath)
          .ifPresent(list -> mergeDirectories(list, listsByDirectory));
    }
    return listsByDirectory;
  }

  private static void mergeDirectories(InputList list, Map<String, InputList> listsByDirectory) {
    list.files().stream()
        .collect(groupingBy(ListedFile::getDirectory))
        .forEach((directory, files) -> {
          if (files.size() >= MIN_COMPARED_FILE_COUNT) {
            listsByDirectory.merge(
                directory,
                new InputList(list.buildId(), list.createdAt(), files),
                BinaryOperator.maxBy(Comparator.comparing(InputList::createdAt)));
          }
        });
  }

  /** A permanent error must not block every later build of the table. */
  private Optional<InputList> readCommonFiles(BuildId buildId, Map<String, ListedFile> filesByPath)
      throws IOException {
    try {
      return listStore.readList(buildId, file -> filesByPath.containsKey(file.path()));
    } catch (UnreadableRecordException | BlobAccessDeniedException e) {
      LOG.warn("Not comparing the input with that of build {}: {}", buildId, e.getMessage());
      return Optional.empty();
    }
  }

  private static InputException createError(
      BuildId buildId, List<ListedFile> unchangedFiles, List<ListedFile> rewrittenFiles) {
    return new InputException(
        PrintableText.escapeControls(unchangedFiles.get(0).getDirectory())
            + ": only some files have been rewritten since build "
            + buildId
            + ", so the others may be left from an earlier export.\n  Unchanged: "
            + formatNames(unchangedFiles)
            + "\n  Rewritten: "
            + formatNames(rewrittenFiles)
            + "\n"
            + REMEDY);
  }

  private static String formatNames(List<ListedFile> files) {
    int omittedCount = files.size() - MAX_PRINTED_NAME_COUNT;
    return files.stream()
            .limit(MAX_PRINTED_NAME_COUNT)
            .map(file -> PrintableText.escapeControls(file.getFileName()))
            .collect(joining(", "))
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }
}
