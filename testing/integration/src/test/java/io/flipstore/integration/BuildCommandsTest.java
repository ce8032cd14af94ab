package io.flipstore.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdOutputStream;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class BuildCommandsTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});
  private static final BuildId BUILD_ID = new BuildId(7);

  @TempDir Path directory;
  @AutoClose private BlobStore store;
  private Path input;

  @BeforeEach
  void openStore() throws IOException {
    store = CLUSTER.openBlobStore();
    input = CLUSTER.writeCsv(Map.of("a", "1", "b", "22", "c", ""));
  }

  @Test
  void inspectDescribesABuildAndVerifyFindsDamage() throws Exception {
    JsonNode built =
        CLUSTER
            .runCommand("build", "intact", input, "--partitions", 3, "--json")
            .assertSuccess()
            .parseJson();
    BuildId buildId = BuildId.parse(built.required("build_id").asText());

    JsonNode inspection =
        CLUSTER.runCommand("inspect", "intact", "--json").assertSuccess().parseJson();
    assertThat(inspection.required("record_count").asLong()).isEqualTo(3);
    assertThat(inspection.required("raw_bytes").asLong()).isEqualTo(6);
    assertThat(inspection.required("partitions")).hasSize(3);
    assertThat(CLUSTER.runCommand("verify", "intact", buildId).assertSuccess().stdout())
        .contains("intact: 3 of 3");

    String key = BucketLayout.getPartitionKey("intact", buildId, 1);
    byte[] damaged = store.get(key, /* maxBytes= */ 1 << 30).orElseThrow();
    damaged[2000] ^= 1;
    store.put(key, damaged);
    assertThat(CLUSTER.runCommand("verify", "intact", buildId).assertExitCode(1).stdout())
        .contains(key, "damaged: 2 of 3");
  }

  @Test
  void diffComparesABuildWithTheLiveOne() throws Exception {
    Path newInput = CLUSTER.writeCsv(Map.of("a", "1", "b", "\u001b[2J", "d", "4", "e", "5"));
    String buildId =
        CLUSTER
            .runCommand("build", "compared", newInput, "--json")
            .assertSuccess()
            .parseJson()
            .required("build_id")
            .asText();
    assertThat(CLUSTER.runCommand("diff", "compared", buildId).assertExitCode(1).stderr())
        .contains("no live build");
    CLUSTER.runCommand("push", "compared", input).assertSuccess();

    JsonNode diff =
        CLUSTER.runCommand("diff", "compared", buildId, "--json").assertSuccess().parseJson();

    assertThat(List.of("added_count", "removed_count", "changed_count", "unchanged_count"))
        .map(name -> diff.required(name).asLong())
        .containsExactly(2L, 1L, 1L, 1L);
    assertThat(CLUSTER.runCommand("diff", "compared", buildId, "--sample").assertSuccess().stdout())
        .contains("Added     2", "value: 1 (50.00%", "changed b (value)\n  - 22\n  + \\u001b[2J");
  }

  @Test
  void exportWritesTheLiveBuild() throws Exception {
    CLUSTER.runCommand("push", "exported", input).assertSuccess();
    Path csv = directory.resolve("rows.csv");
    Path parquet = directory.resolve("rows.parquet");

    CLUSTER.runCommand("export", "exported", "--output", csv).assertSuccess();
    CLUSTER.runCommand("export", "exported", "--output", parquet).assertSuccess();

    assertThat(Files.readAllLines(csv))
        .startsWith("key,value")
        .containsExactlyInAnyOrder("key,value", "a,1", "b,22", "c,");
    assertThat(parquet).isNotEmptyFile();
    CLUSTER.runCommand("build", "imported", parquet).assertSuccess();
    assertThat(
            CLUSTER
                .runCommand("inspect", "imported", "--json")
                .parseJson()
                .required("content_digest")
                .asText())
        .hasSize(16)
        .isEqualTo(
            CLUSTER
                .runCommand("inspect", "exported", "--json")
                .parseJson()
                .required("content_digest")
                .asText());
    CLUSTER
        .runCommand("export", "exported", "--output", directory.resolve("rows.txt"))
        .assertExitCode(2);
  }

  @Test
  void installedLibrariesDecompressGzipAndZstd() throws Exception {
    try (OutputStream gzip =
            new GZIPOutputStream(Files.newOutputStream(directory.resolve("a.csv.gz")));
        OutputStream zstd =
            new ZstdOutputStream(Files.newOutputStream(directory.resolve("b.jsonl.zst")))) {
      gzip.write("key,value\na,1\n".getBytes(UTF_8));
      zstd.write("{\"key\": \"b\", \"value\": \"2\"}\n".getBytes(UTF_8));
    }

    assertThat(CLUSTER.runCommand("build", "compressed", directory).assertSuccess().stdout())
        .contains("records: 2;");
  }

  @Test
  void conflictingDuplicatesFailWithFileAndLines() throws Exception {
    Path rows = Files.writeString(directory.resolve("rows.csv"), "key,value\na,1\nb,2\nb,2\na,3\n");

    CommandResult result = CLUSTER.runCommand("build", "conflict", rows).assertExitCode(1);

    assertThat(result.stderr())
        .contains("1 key has", "rows.csv line 2", "rows.csv line 5")
        .doesNotContain("'a'");
    assertThat(store.list(BucketLayout.getBuildsPrefix("conflict"))).isEmpty();
  }

  @Test
  void pushRefusesStalePartOfUnpublishedBuild() throws Exception {
    Path rewritten = Files.writeString(directory.resolve("data_0.csv"), "key,value\na,1\n");
    Files.writeString(directory.resolve("data_1.csv"), "key,value\ndeleted,1\n");
    CLUSTER.runCommand("build", "stale", directory).assertSuccess();
    Files.writeString(rewritten, "key,value\na,22\n");

    assertThat(CLUSTER.runCommand("push", "stale", directory).assertExitCode(1).stderr())
        .contains("Unchanged: data_1.csv", "Rewritten: data_0.csv");
    assertThat(
            CLUSTER
                .runCommand(
                    "push", "stale", directory, "--allow-partial-rewrite", "--expect-rows", 1)
                .assertExitCode(1)
                .stderr())
        .contains("The input has 2 rows, but --expect-rows is 1");
  }

  @Test
  void failedPushPrintsJsonAndStatusNamesTheBuild() throws Exception {
    CLUSTER.runCommand("push", "missing", input).assertSuccess();

    JsonNode report =
        CLUSTER
            .runCommand("push", "missing", directory.resolve("missing.csv"), "--json")
            .assertExitCode(1)
            .parseJson();

    assertThat(report.required("outcome").asText()).isEqualTo("rejected");
    assertThat(report.required("reason").asText()).contains("missing.csv: no such file");
    assertThat(CLUSTER.runCommand("status").stdout()).contains("the build of a push failed");
  }

  @Test
  void laterPushInheritsJoinedKeyAndRefusesAnotherSeparator() throws Exception {
    Path rows = Files.writeString(directory.resolve("rows.csv"), "country,id,score\nUS,7,x\n");
    CLUSTER.runInProcess("push joined " + rows + " --key country --key id --wait").assertSuccess();

    assertThat(CLUSTER.runInProcess("get joined US:7").assertSuccess().stdout()).contains("x");
    assertThat(CLUSTER.runInProcess("build joined " + rows).assertSuccess().stdout())
        .contains("[\"country\",\":\",\"id\"]");
    assertThat(
            CLUSTER
                .runInProcess("push joined " + rows + " --key country --key id --key-separator /")
                .assertExitCode(1)
                .stderr())
        .contains("the key column changed");
  }

  @Test
  void readsPartitionedPrefixUnlessTableLogIsAboveIt() throws Exception {
    BlobStoreSettings settings =
        CLUSTER
            .getLocalCluster()
            .loadConfiguration()
            .getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS);
    String url = "s3://" + settings.bucket() + "/" + settings.prefix() + "export/day=1";
    store.put("export/day=1/country=US/part-0.tsv", "key\tv\na\t\\N\n".getBytes(UTF_8));
    assertThat(CLUSTER.runCommand("build", "remote", url, "--null", "\\N").assertSuccess().stdout())
        .contains("value: v, country)");
    store.put("export/_delta_log/0.json", "{}".getBytes(UTF_8));
    assertThat(CLUSTER.runCommand("build", "remote", url).assertExitCode(1).stderr())
        .contains("Delta Lake");
  }

  @Test
  void keyDefaultsToColumnOfLiveVersionOnly() throws Exception {
    Path first = Files.writeString(directory.resolve("1.csv"), "id,tier\na,gold\n");
    Path reordered = Files.writeString(directory.resolve("2.csv"), "tier,id\nsilver,a\n");
    assertThat(CLUSTER.runCommand("build", "tiers", first).assertExitCode(1).stderr())
        .contains("--key");
    CLUSTER.runCommand("push", "tiers", first, "--key=id", "--wait").assertSuccess();
    assertThat(CLUSTER.runCommand("build", "tiers", reordered).assertSuccess().stdout())
        .contains("key: id; value: tier");
    CLUSTER.runCommand("drop", "tiers", "--yes").assertSuccess();
    assertThat(CLUSTER.runCommand("build", "tiers", reordered).assertExitCode(1).stderr())
        .contains("--key");
  }

  @Test
  void columnNamesCarryNoEscapeCodesToTerminalOrLogs() throws Exception {
    Path rows =
        Files.writeString(directory.resolve("rows.csv"), "key,\033[2J\233x\na,1\nb,2\nc,\n");
    CLUSTER.runCommand("push", "escapes", input, "--wait").assertSuccess();
    for (CommandResult result :
        List.of(
            CLUSTER.runCommand("push", "escapes", rows).assertExitCode(1),
            CLUSTER.runCommand("inspect", "escapes"),
            CLUSTER.runCommand("inspect", "escapes", "--json"))) {
      assertThat(result.stdout() + result.stderr())
          .contains("[2J\\u009bx")
          .doesNotContain("\033", "\233");
    }
    for (LocalNode node : CLUSTER.getLocalCluster().getNodes()) {
      assertThat(Files.readString(CLUSTER.getLocalCluster().getLogFile(node.id())))
          .doesNotContain("\033", "\233");
    }
  }

  @Test
  void invalidPartitionCountIsAUsageError() throws Exception {
    assertThat(
            CLUSTER
                .runCommand("build", "usage", input, "--partitions", 0)
                .assertExitCode(2)
                .stderr())
        .contains("expected 1 to 65536");
  }

  @Test
  void killedBuildCannotBePublished() throws Exception {
    try (RunningCommand build = startLongBuild("killed")) {
      build.getProcess().destroyForcibly().waitFor();
    }

    assertThat(CLUSTER.runCommand("verify", "killed").assertExitCode(1).stderr())
        .contains("no finished build");
    CLUSTER.runCommand("publish", "killed", BUILD_ID, "--force").assertExitCode(1);
  }

  @Test
  void terminatedBuildDeletesItsTemporaryFiles() throws Exception {
    try (RunningCommand build = startLongBuild("terminated")) {
      build.getProcess().toHandle().destroy();
      assertThat(build.waitForResult().exitCode()).isNotZero();
    }

    assertThat(directory).isEmptyDirectory();
    assertThat(store.head(BucketLayout.getManifestKey("terminated", BUILD_ID))).isEmpty();
  }

  /** Returns once the first of 65,536 partitions is uploaded. */
  private RunningCommand startLongBuild(String table) throws IOException {
    RunningCommand build =
        CLUSTER.startCommand(
            "build",
            table,
            input,
            "--partitions=65536",
            "--threads=1",
            "--build-id=" + BUILD_ID,
            "--temp-dir=" + directory);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> store.head(BucketLayout.getPartitionKey(table, BUILD_ID, 0)).isPresent());
    return build;
  }
}
