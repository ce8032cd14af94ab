package io.flipstore.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.RepeatedErrorLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The markers of files that the server cannot delete, such as those in {@code lost+found}. Each is
 * a file in the data directory, and keeps purges pending until an operator deletes it. Thread-safe.
 * The getters do no I/O.
 */
final class UnerasedMarkers {
  private static final Logger LOG = LoggerFactory.getLogger(UnerasedMarkers.class);

  /**
   * The content of one file.
   *
   * @param build null if the files may belong to any build
   * @param instruction where the files are, and how to erase them
   */
  record Marker(@Nullable BuildKey build, String instruction) {}

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final Map<Path, Marker> unstoredMarkers = new TreeMap<>();
  private final Path identityFile;
  private final Path directory;
  private volatile Map<Path, Marker> markers = Map.of();

  /** {@code identityFile} is that of the data directory. */
  UnerasedMarkers(Path identityFile) {
    this.identityFile = identityFile;
    directory = identityFile.toAbsolutePath().normalize().resolveSibling("unerased");
  }

  /** Returns whether the marker is stored. If not, {@link #synchronizeFiles} retries the write. */
  synchronized boolean addMarker(@Nullable BuildKey build, String instruction) {
    Path file = directory.resolve(UUID.nameUUIDFromBytes(instruction.getBytes(UTF_8)) + ".json");
    if (!markers.containsKey(file)) {
      Marker marker = new Marker(build, instruction);
      LOG.warn(describeMarker(file, marker));
      unstoredMarkers.put(file, marker);
      synchronizeFiles();
    }
    return !unstoredMarkers.containsKey(file);
  }

  /** Writes the unstored markers, and forgets those whose file an operator has deleted. */
  synchronized void synchronizeFiles() {
    // Without identity.json, the path may be the empty mount point of the data directory.
    boolean isMounted = Files.exists(identityFile);
    if (isMounted) {
      unstoredMarkers.entrySet().removeIf(entry -> writeMarker(entry.getKey(), entry.getValue()));
    }
    Map<Path, Marker> current = isMounted ? readMarkers() : new TreeMap<>(markers);
    current.putAll(unstoredMarkers);
    markers = current;
  }

  /** Returns whether {@code root} is the data directory. */
  boolean isStoredIn(Path root) {
    return root.toAbsolutePath().normalize().equals(directory.getParent());
  }

  Set<BuildKey> getBuilds() {
    return Set.copyOf(
        markers.values().stream().map(Marker::build).filter(Objects::nonNull).toList());
  }

  boolean hasMarkerForAllBuilds() {
    return markers.values().stream().anyMatch(marker -> marker.build() == null);
  }

  /** Returns the operator's instruction for the first marker, or null if there is none. */
  @Nullable String findProblem() {
    return markers.entrySet().stream()
        .findFirst()
        .map(entry -> describeMarker(entry.getKey(), entry.getValue()))
        .orElse(null);
  }

  private static String describeMarker(Path file, Marker marker) {
    return "%s, and then delete %s. Until then, purges wait".formatted(marker.instruction(), file);
  }

  private boolean writeMarker(Path file, Marker marker) {
    try {
      AtomicFiles.write(file, Json.toBytes(marker));
      AtomicFiles.syncPath(directory.resolve(".."));
      return true;
    } catch (IOException e) {
      errorLog.warn("Cannot write " + file, e);
      return false;
    }
  }

  private Map<Path, Marker> readMarkers() {
    Map<Path, Marker> stored = new TreeMap<>();
    List<Path> files = List.of();
    try {
      files = Files.notExists(directory) ? files : DataDirectory.listEntries(directory);
    } catch (IOException e) {
      stored.put(directory, createUnreadableMarker(e));
    }
    for (Path file : files) {
      try {
        if (file.toString().endsWith(".json")) {
          stored.put(file, Json.parse(Files.readAllBytes(file), Marker.class));
        }
      } catch (NoSuchFileException e) {
        // An operator has deleted it since the listing.
      } catch (IOException e) {
        stored.put(file, createUnreadableMarker(e));
      }
    }
    return stored;
  }

  private static Marker createUnreadableMarker(IOException failure) {
    return new Marker(
        null,
        "A marker of unerased files is unreadable: %s. Empty lost+found on each disk, erase all copies of the disks"
            .formatted(Errors.describe(failure)));
  }
}
