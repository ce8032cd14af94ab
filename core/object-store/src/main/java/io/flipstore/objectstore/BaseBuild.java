package io.flipstore.objectstore;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionCounts;
import io.flipstore.format.PartitionInfo;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The earlier build, if any, from which a new build inherits its layout and against which it writes
 * patches. A base that is missing or unreadable costs only the patches.
 */
public final class BaseBuild {
  /** Selects the build of the table's highest version, or else its newest finished build. */
  public static final String LIVE = "live";

  /** Selects no base, which gives the build a new seed. */
  public static final String NONE = "none";

  private static final Logger LOG = LoggerFactory.getLogger(BaseBuild.class);

  private final @Nullable Manifest manifest;
  private final long hashSeed;

  private BaseBuild(@Nullable Manifest manifest, long hashSeed) {
    this.manifest = manifest;
    this.hashSeed = hashSeed;
  }

  /**
   * Returns {@code selector}, or throws unless it is {@link #LIVE}, {@link #NONE} or a build id.
   */
  public static String checkSelector(String selector) {
    if (!selector.matches(LIVE + "|" + NONE + "|[0-9a-fA-F]{16}")) {
      throw new IllegalArgumentException(
          "Invalid base '" + selector + "': expected live, none or a build id");
    }
    return selector;
  }

  /**
   * Finds the base of the new build {@code buildId}.
   *
   * @param requestedSeed the seed that the user asked for; a build with another one is no base
   * @throws IOException if {@code selector} is the id of a build that cannot be read
   */
  public static BaseBuild findBase(
      BuildRepository repository,
      String table,
      BuildId buildId,
      String selector,
      @Nullable Long requestedSeed)
      throws IOException {
    Manifest manifest = null;
    try {
      manifest = readManifest(repository, table, selector).orElse(null);
    } catch (IOException e) {
      if (!selector.equals(LIVE)) {
        throw e;
      }
      LOG.warn("Building table {} without patches: {}", table, e.getMessage());
    }
    return manifest != null && (requestedSeed == null || requestedSeed == manifest.hashSeed())
        ? new BaseBuild(manifest, manifest.hashSeed())
        : new BaseBuild(null, Objects.requireNonNullElse(requestedSeed, buildId.value()));
  }

  /** Returns the seed of the new build. */
  public long getHashSeed() {
    return hashSeed;
  }

  public int choosePartitionCount(long rawBytes, long rowCount) {
    return manifest == null
        ? PartitionCounts.chooseCount(rawBytes, rowCount)
        : PartitionCounts.inheritCount(rawBytes, rowCount, manifest);
  }

  /** Returns null without a base. */
  public @Nullable Manifest getManifest() {
    return manifest;
  }

  public BaseFiles getFiles() {
    return manifest == null ? BaseFiles.NONE : new BaseFiles(manifest);
  }

  /** Names the base in the new build's manifest, if that lists a patch. */
  public Manifest addToManifest(Manifest target) {
    return manifest != null && target.partitions().stream().anyMatch(PartitionInfo::hasPatch)
        ? target.withBaseBuildId(manifest.buildId())
        : target;
  }

  private static Optional<Manifest> readManifest(
      BuildRepository repository, String table, String selector) throws IOException {
    if (selector.equals(NONE)) {
      return Optional.empty();
    }
    if (!selector.equals(LIVE)) {
      return Optional.of(
          repository
              .readManifest(table, BuildId.parse(selector))
              .orElseThrow(() ->
                  new IOException(
                      "Invalid base: table " + table + " has no finished build " + selector)));
    }
    try {
      Optional<Manifest> published = repository.readPublishedManifest(table);
      if (published.isPresent()) {
        return published;
      }
    } catch (IOException e) {
      LOG.warn(
          "Using the newest build of table {} as the base of patches: {}", table, e.getMessage());
    }
    Optional<StoredBuild> newest =
        repository.listBuilds(table).stream()
            .filter(StoredBuild::hasManifest)
            .max(Comparator.comparing(StoredBuild::lastModified));
    return newest.isEmpty()
        ? Optional.empty()
        : repository.readManifest(table, newest.get().buildId());
  }
}
