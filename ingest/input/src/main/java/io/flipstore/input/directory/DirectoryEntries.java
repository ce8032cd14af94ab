package io.flipstore.input.directory;

import java.util.Set;
import java.util.TreeSet;

/** Names in a directory that is not part of the input, and can have any number of entries. */
public record DirectoryEntries(Set<String> fileNames, Set<String> directoryNames) {
  /** The most entries that one listing of such a directory reads: one request to S3. */
  public static final int MAX_COUNT = 1_000;

  public static DirectoryEntries createEmpty() {
    return new DirectoryEntries(new TreeSet<>(), new TreeSet<>());
  }

  public void addName(String name, boolean isDirectory) {
    (isDirectory ? directoryNames : fileNames).add(name);
  }

  public int getCount() {
    return fileNames.size() + directoryNames.size();
  }

  Set<String> getAllNames() {
    Set<String> names = new TreeSet<>(fileNames);
    names.addAll(directoryNames);
    return names;
  }
}
