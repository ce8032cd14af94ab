package io.flipstore.builder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.flipstore.format.Manifest;
import io.flipstore.input.InputSettings;
import io.flipstore.input.reader.FileSource;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two builders use one build id, as the attempts of one idempotency key do. */
class PausedBuilderTest {
  private static final String TABLE = "table";
  private static final BuildId BUILD_ID = new BuildId(7);

  @TempDir Path directory;

  /**
   * Before each request in turn, the first attempt's build is cleaned up and its retry finishes.
   */
  @ParameterizedTest
  @ValueSource(strings = {"a,late\n", "a,late\na,conflict\n", "malformed\n"})
  void pauseBeforeAnyRequestLeavesTheRetryUnchanged(String lateRows) throws IOException {
    for (int pauseIndex = 0; ; pauseIndex++) {
      BlobStore store = new InMemoryBlobStore();
      AtomicReference<List<BlobInfo>> finishedObjects = new AtomicReference<>();
      BlobStore pausingStore =
          createPausingStore(
              store,
              pauseIndex,
              () -> {
                new BuildRepository(store).deleteBuild(TABLE, BUILD_ID);
                buildTable(store, "a,published\n");
                finishedObjects.set(store.list(""));
                return null;
              });
      Throwable failure = catchThrowable(() -> buildTable(pausingStore, lateRows));
      if (finishedObjects.get() == null) {
        assertThat(pauseIndex).isGreaterThan(5);
        return;
      }
      // The late attempt may leave its marker, which expires.
      assertThat(store.list(""))
          .filteredOn(object -> !object.key().equals(BucketLayout.getMarkerKey(TABLE, BUILD_ID)))
          .as("pause %d: %s", pauseIndex, failure)
          .isEqualTo(finishedObjects.get());
    }
  }

  /** With equal input, no conditional upload of a file would stop the late attempt. */
  @Test
  void buildThatFinishesBeforeTheClaimStopsTheLateAttempt() {
    AtomicInteger claimCount = new AtomicInteger();
    BlobStore store =
        new InMemoryBlobStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) throws IOException {
            if (claimCount.getAndIncrement() == 0) {
              buildTable(this, "a,1\n");
            }
            return super.putIfAbsent(key, content);
          }
        };

    assertThat(catchThrowable(() -> buildTable(store, "a,1\n")))
        .hasMessageContaining("already has a build with id");
  }

  @Test
  void builderWhoseFilesWereCleanedUpWritesNoManifest() throws IOException {
    BlobStore store =
        new InMemoryBlobStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) throws IOException {
            boolean isCreated = super.putIfAbsent(key, content);
            if (key.endsWith(".partition")) {
              new BuildRepository(this).deleteBuild(TABLE, BUILD_ID);
            }
            return isCreated;
          }
        };

    assertThat(catchThrowable(() -> buildTable(store, "a,1\n"))).hasMessageContaining("abandoned");
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void verificationReportsManifestThatWasNotPublished() throws IOException {
    BlobStore store = new InMemoryBlobStore();
    Manifest published = buildTable(store, "a,published\n");
    Manifest other = buildTable(new InMemoryBlobStore(), "a,late\n");
    assertThat(new BuildInspector(store, published).verifyManifest()).isEmpty();
    new BuildRepository(store).bindBuildId(published);

    assertThat(new BuildInspector(store, published).verifyManifest()).isEmpty();
    Optional<String> problem = new BuildInspector(store, other).verifyManifest();
    assertThat(problem.orElseThrow()).contains("is not the manifest that was published");
  }

  private static BlobStore createPausingStore(BlobStore store, int pauseIndex, Callable<?> action) {
    AtomicInteger requestCount = new AtomicInteger();
    return (BlobStore)
        Proxy.newProxyInstance(
            BlobStore.class.getClassLoader(),
            new Class<?>[] {BlobStore.class},
            (proxy, method, arguments) -> {
              if (requestCount.getAndIncrement() == pauseIndex) {
                action.call();
              }
              try {
                return method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private Manifest buildTable(BlobStore store, String rows) throws IOException {
    Path input = Files.createTempFile(directory, "input", ".csv");
    Files.writeString(input, "key,value\n" + rows, UTF_8);
    BuildSettings settings = BuildSettings.DEFAULTS.withThreadCount(1).withBuildId(BUILD_ID);
    try (FileSource source =
        FileSource.open(
            List.of(input.toString()), InputSettings.DEFAULTS, BlobStoreSettings.DEFAULTS)) {
      return new TableBuilder(store, settings, BuildProgress.NONE).build(TABLE, source);
    }
  }
}
