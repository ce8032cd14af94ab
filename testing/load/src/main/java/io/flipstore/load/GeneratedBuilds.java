package io.flipstore.load;

import io.flipstore.builder.BuildProgress;
import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.load.data.GeneratedRecordSource;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.history.HistoryEvent.Build;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Builds generations into the bucket, and finds those that any machine has built.
 *
 * <p>An empty object {@code bench/TABLE/FINGERPRINT/GENERATION-BUILD_ID} records each build.
 */
public final class GeneratedBuilds implements AutoCloseable {
  private static final Pattern MARKER_NAME = Pattern.compile("([0-9]{1,4})-([0-9a-f]{16})");

  private final BlobStore store;
  private final BuildSettings settings;

  public GeneratedBuilds(Configuration configuration, BuildSettings settings) throws IOException {
    store =
        BlobStore.open(
            configuration.getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS));
    this.settings = settings;
  }

  /**
   * Creates a new build of {@code generation}, whose base is the previous generation if that is
   * built.
   */
  public Build buildGeneration(GeneratedTable table, int generation) throws IOException {
    String base = findGeneration(table, generation - 1).map(Build::buildId).orElse(settings.base());
    BuildId buildId =
        new TableBuilder(store, settings.withBase(base), BuildProgress.NONE)
            .build(table.getName(), new GeneratedRecordSource(table, generation))
            .buildId();
    store.put(getMarkerPrefix(table) + generation + "-" + buildId, new byte[0]);
    return new Build(table.getName(), buildId.toString(), generation);
  }

  /** Returns a build of {@code generation} that is still in the bucket, or else creates one. */
  public Build findOrBuildGeneration(GeneratedTable table, int generation) throws IOException {
    Optional<Build> build = findGeneration(table, generation);
    return build.isPresent() ? build.get() : buildGeneration(table, generation);
  }

  private Optional<Build> findGeneration(GeneratedTable table, int generation) throws IOException {
    BuildRepository repository = new BuildRepository(store);
    for (Build build : listBuilds(table)) {
      if (build.generation() == generation
          && repository.readManifest(table.getName(), BuildId.parse(build.buildId())).isPresent()) {
        return Optional.of(build);
      }
    }
    return Optional.empty();
  }

  /** Returns every build that was ever made of {@code table}, deleted ones included. */
  public List<Build> listBuilds(GeneratedTable table) throws IOException {
    String prefix = getMarkerPrefix(table);
    List<Build> builds = new ArrayList<>();
    for (BlobInfo marker : store.list(prefix)) {
      Matcher name = MARKER_NAME.matcher(marker.key().substring(prefix.length()));
      if (name.matches()) {
        builds.add(new Build(table.getName(), name.group(2), Integer.parseInt(name.group(1))));
      }
    }
    return builds;
  }

  @Override
  public void close() {
    store.close();
  }

  private static String getMarkerPrefix(GeneratedTable table) {
    return "bench/" + table.getName() + "/" + table.getFingerprint() + "/";
  }
}
