package io.flipstore.builder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.Manifest;
import io.flipstore.input.InputExpectations;
import io.flipstore.input.InputSettings;
import io.flipstore.input.reader.FileSource;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialRewriteTest {
  private static final String TABLE = "users";

  @TempDir Path directory;
  @TempDir Path temporaryDirectory;
  private final InMemoryBlobStore store = new InMemoryBlobStore();
  private Manifest firstBuild;

  @BeforeEach
  void buildAndRewriteFirstPart() throws IOException {
    Files.writeString(directory.resolve("data_0.csv"), "key,value\na,1\n");
    Files.writeString(directory.resolve("data_1.csv"), "key,value\ndeleted,1\n");
    firstBuild = buildTable(InputExpectations.DEFAULTS, directory.toString());
    Files.writeString(directory.resolve("data_0.csv"), "key,value\na,22\n");
  }

  @Test
  void everyRetryIsRefusedUntilStalePartIsDeleted() throws IOException {
    assertRefused(directory.toString());
    assertRefused(directory + "/../" + directory.getFileName());
    assertRefused(directory + "/data_0.csv", directory + "/data_1.csv");

    Files.delete(directory.resolve("data_1.csv"));
    assertThat(buildTable(InputExpectations.DEFAULTS, directory.toString()).getRecordCount())
        .isEqualTo(1);
  }

  @Test
  void optionIsNeededOncePerRewrite() throws IOException {
    buildTable(new InputExpectations(null, true), directory.toString());

    assertThat(buildTable(InputExpectations.DEFAULTS, directory.toString()).getRecordCount())
        .isEqualTo(2);
  }

  @Test
  void listIsDeletedWithItsBuild() throws IOException {
    new BuildRepository(store).deleteBuild(TABLE, firstBuild.buildId());

    assertThat(store.list("")).isEmpty();
  }

  private void assertRefused(String... inputs) {
    assertThatThrownBy(() -> buildTable(InputExpectations.DEFAULTS, inputs))
        .hasMessageContainingAll("Unchanged: data_1.csv", "Rewritten: data_0.csv");
  }

  private Manifest buildTable(InputExpectations expectations, String... inputs) throws IOException {
    BuildSettings settings =
        BuildSettings.DEFAULTS
            .withTemporaryDirectory(temporaryDirectory)
            .withExpectations(expectations);
    try (FileSource source =
        FileSource.open(List.of(inputs), InputSettings.DEFAULTS, BlobStoreSettings.DEFAULTS)) {
      return new TableBuilder(store, settings, BuildProgress.NONE).build(TABLE, source);
    }
  }
}
