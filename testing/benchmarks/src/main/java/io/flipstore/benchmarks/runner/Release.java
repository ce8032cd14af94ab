package io.flipstore.benchmarks.runner;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** An installation of this release or the previous one. */
record Release(Path directory) {
  /** Finds the installation at {@code path}, which may also be a built checkout. */
  static Release findRelease(Path path) {
    return Stream.of("tools/distribution/target/flipstore", "distribution/target/flipstore", "")
        .map(path::resolve)
        .filter(candidate -> Files.isDirectory(candidate.resolve("lib/client")))
        .findFirst()
        .map(candidate -> new Release(candidate.toAbsolutePath().normalize()))
        .orElseThrow(() ->
            new IllegalArgumentException(
                path + " is neither an installation nor a built checkout"));
  }

  Path getLauncher() {
    return directory.resolve("bin/flipstore");
  }

  /** Returns whether its manual has {@code client.cache_size}, which older releases refuse. */
  boolean hasClientCache() {
    Path page = directory.resolve("docs/reference/client.md");
    try {
      return Files.exists(page) && Files.readString(page).contains("client.cache_size");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
