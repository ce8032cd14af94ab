package io.flipstore.reconciler.rollout;

import java.util.List;

/**
 * Relates the versions that only suppressions have made to the version whose data they repeat,
 * their <i>origin</i>. Any other version is its own origin.
 */
final class VersionOrigins {
  private VersionOrigins() {}

  static DatasetVersion findOrigin(DatasetVersion version) {
    List<DatasetVersion> history = version.getDataset().getVersions();
    if (version.isSuppression()) {
      return history.reversed().stream()
          .filter(older -> older.number < version.number)
          .filter(older -> older.wasActivated() && !older.isSuppression())
          .findFirst()
          .map(VersionOrigins::findOrigin)
          .orElse(version);
    }
    return !version.isRenumbered()
        ? version
        : history.stream().filter(version::repeatsRequest).findFirst().orElse(version);
  }

  /** Returns whether version {@code number} has the same origin as {@code version}. */
  static boolean hasSameOrigin(long number, DatasetVersion version) {
    if (number == version.number) {
      return true;
    }
    DatasetVersion origin = findOrigin(version);
    List<DatasetVersion> earlier =
        version.getDataset().getVersions().stream()
            .filter(older -> older.number < version.number)
            .toList();
    if (earlier.stream().anyMatch(older -> older.number == number)) {
      return earlier.stream()
          .anyMatch(older -> older.number == number && findOrigin(older).equals(origin));
    }
    // The history drops old suppressions, but keeps the activated version before them.
    return number < version.number
        && earlier.reversed().stream()
            .filter(older -> older.number < number && older.wasActivated())
            .limit(1)
            .anyMatch(older -> findOrigin(older).equals(origin));
  }
}
