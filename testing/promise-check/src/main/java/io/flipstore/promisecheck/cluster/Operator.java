package io.flipstore.promisecheck.cluster;

import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.IdentityGraph.DATASET;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.history.Event.Membership;
import io.flipstore.promisecheck.history.Event.Publication;
import io.flipstore.promisecheck.history.Event.Submission;
import io.flipstore.promisecheck.history.Event.Suppression;
import io.flipstore.promisecheck.history.History;
import io.flipstore.promisecheck.history.IdentityGraph;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs {@code flipstore} commands, and records what they publish. */
public final class Operator {
  /** A build option that leaves the partition count to the product. */
  public static final String INHERITED_LAYOUT = "--base=live";

  private static final String DEFAULT_PARTITIONS = "--partitions=8";

  private final Cluster cluster;
  private final History history;
  private final Map<Content, String> buildIds = new HashMap<>();
  private final Map<Content, Path> inputFiles = new HashMap<>();

  public Operator(Cluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
  }

  /** Starts a command with the admin configuration and {@code --json}. It is not recorded. */
  public Command startCommand(String... arguments) {
    return startCommand(List.of(arguments));
  }

  private Command startCommand(List<String> arguments) {
    return startTextCommand(appendOptions(arguments, "--json"));
  }

  /** Like {@link #startCommand}, without {@code --json}. */
  public Command startTextCommand(List<String> arguments) {
    History.logStep("flipstore " + String.join(" ", arguments));
    return new Command(
        cluster
            .getInstallation()
            .createCommandLine(
                appendOptions(arguments, "--config=" + cluster.getConfiguration().getAdminFile())));
  }

  /** Runs a command that must succeed, and returns its result. */
  public JsonNode runCommand(String... arguments) {
    return getResult(startCommand(arguments));
  }

  /** Runs a command that takes no configuration and must succeed. */
  public void runLocalCommand(String... arguments) {
    History.logStep("flipstore " + String.join(" ", arguments));
    new Command(cluster.getInstallation().createCommandLine(List.of(arguments))).expectSuccess();
  }

  /** Starts a build that is not published. */
  public Command startBuild(Content content, String... options) {
    return startCommand(createBuildArguments("build", content, options));
  }

  /** Builds {@code content} without publishing it, and returns the build id. */
  public String buildContent(Content content, String... options) {
    buildIds.put(content, getResult(startBuild(content, options)).required("build_id").asText());
    return getBuildId(content);
  }

  /** Builds {@code contents} concurrently without publishing them, and returns them. */
  public List<Content> buildContents(List<Content> contents) {
    contents.stream()
        .collect(Collectors.toMap(content -> content, content -> startBuild(content)))
        .forEach((content, build) ->
            setBuildId(content, getResult(build).required("build_id").asText()));
    return contents;
  }

  public void setBuildId(Content content, String buildId) {
    buildIds.put(content, buildId);
  }

  /** Records a version that was published before the scenario began. */
  public void recordExistingVersion(Content content, long version) {
    history.addEvent(new Submission(content, 0));
    history.addEvent(new Publication(content, version, 0, 0));
  }

  /** Returns the id of the latest build of {@code content}. */
  public String getBuildId(Content content) {
    return requireNonNull(buildIds.get(content), content + " has no build");
  }

  /** Runs {@code publish} on the latest build of {@code content}. The command may fail. */
  public Command tryPublish(Content content, String... options) {
    return recordCommand(
        content, appendOptions(List.of("publish", content.table(), getBuildId(content)), options));
  }

  /** Runs {@code push}. The command may fail. */
  public Command tryPush(Content content, String... options) {
    return recordCommand(content, createBuildArguments("push", content, options));
  }

  /** Pushes {@code content}, and returns its version as soon as that is acknowledged. */
  public long startSwap(Content content, String... options) {
    return getResult(tryPush(content, options)).required("version").asLong();
  }

  /** Pushes {@code content} and waits until it is live. */
  public void completeSwap(Content content, String... options) {
    tryPush(content, appendOptions(List.of("--wait"), options).toArray(String[]::new))
        .expectSuccess();
  }

  /** Starts a {@code wait} for the outcome of a version of {@link Content#TABLE}. */
  public Command watchVersion(long version) {
    return startCommand("wait", TABLE, Long.toString(version));
  }

  /** Runs a {@code rollback} whose version must hold {@code expected}. */
  public void rollBackTo(Content expected, String... options) {
    recordCommand(expected, appendOptions(List.of("rollback", expected.table()), options))
        .expectSuccess();
  }

  /** Runs {@code suppress} on the first {@code keyCount} keys. The command may fail. */
  public Command trySuppress(String table, int keyCount, String... options) {
    history.addEvent(new Suppression(table, keyCount, false, History.getTimeNanos()));
    Command command =
        startCommand(appendOptions(createKeyArguments("suppress", table, keyCount), options));
    if (command.isSuccessful() && List.of(options).contains("--wait")) {
      history.addEvent(new Suppression(table, keyCount, true, History.getTimeNanos()));
    }
    return command;
  }

  /** Unsuppresses the first {@code keyCount} keys, which must be all that are suppressed. */
  public void unsuppressKeys(String table, int keyCount) {
    history.addEvent(new Suppression(table, 0, false, History.getTimeNanos()));
    startCommand(appendOptions(createKeyArguments("unsuppress", table, keyCount), "--wait"))
        .expectSuccess();
  }

  /** Makes the tables of the identity graph a dataset. */
  public void createDataset() {
    runCommand("dataset", "create", DATASET, IdentityGraph.PERSON_IDS, IdentityGraph.SEGMENTS);
    history.addEvent(new Membership(DATASET, IdentityGraph.TABLES, History.getTimeNanos()));
  }

  /**
   * Runs {@code dataset publish} on the latest builds of {@code contents}. The command may fail.
   */
  public Command tryPublishDataset(List<Content> contents, String... options) {
    List<String> arguments = new ArrayList<>(List.of("dataset", "publish", DATASET));
    contents.forEach(content -> arguments.add(content.table() + "=" + getBuildId(content)));
    return recordCommand(contents, appendOptions(arguments, options));
  }

  /** Builds and publishes a generation of the identity graph, and returns its version. */
  public long refreshDataset(int generation, String... options) {
    return getResult(
            tryPublishDataset(buildContents(IdentityGraph.listContents(generation)), options))
        .required("version")
        .asLong();
  }

  /** Runs a {@code dataset rollback} whose version must hold {@code expectedGeneration}. */
  public void rollBackDatasetTo(int expectedGeneration, String... options) {
    recordCommand(
            IdentityGraph.listContents(expectedGeneration),
            appendOptions(List.of("dataset", "rollback", DATASET), options))
        .expectSuccess();
  }

  /** Returns the entry of one table in {@code status}, or a missing node. */
  public JsonNode getTableStatus(String table) {
    return findElement(startCommand("status").getJson().path("tables"), "name", table);
  }

  /** Returns the entry of one server in {@code status}. */
  public JsonNode getServerStatus(String id) {
    return findElement(runCommand("status", "--servers").required("servers"), "id", id);
  }

  /**
   * Returns the reported fewest replicas of a partition of {@link Content#TABLE}, or -1 if unknown.
   */
  public int getReplicaCount(String zone) {
    return findElement(getTableStatus(TABLE).path("coverage"), "zone", zone)
        .path("min_replica_count")
        .asInt(-1);
  }

  /** Returns whether a warning or an error of {@code doctor} contains a match of each regex. */
  public boolean hasDoctorWarning(String... regexes) {
    return startCommand("doctor")
        .getJson()
        .required("findings")
        .valueStream()
        .filter(finding -> !finding.required("severity").asText().equals("ok"))
        .anyMatch(finding ->
            Stream.of(regexes)
                .allMatch(regex -> Pattern.compile(regex).matcher(finding.toString()).find()));
  }

  /** Returns the path of a CSV file with the rows of {@code content}. */
  public String writeInput(Content content) {
    Path newFile =
        cluster
            .getDirectory()
            .resolve(
                "%s-%d-%d.csv".formatted(content.table(), content.generation(), inputFiles.size()));
    return inputFiles
        .computeIfAbsent(
            content,
            _ -> {
              try {
                content.writeCsv(newFile);
                return newFile;
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            })
        .toString();
  }

  private Command recordCommand(Content content, List<String> arguments) {
    return recordCommand(List.of(content), arguments);
  }

  private Command recordCommand(List<Content> contents, List<String> arguments) {
    long startNanos = History.getTimeNanos();
    contents.forEach(content -> history.addEvent(new Submission(content, startNanos)));
    Command command = startCommand(arguments);
    JsonNode result = command.getJson();
    History.logStep("  " + result);
    if (result.hasNonNull("version") && !result.path("outcome").asText().equals("rejected")) {
      for (Content content : contents) {
        history.addEvent(
            new Publication(
                content, result.required("version").asLong(), startNanos, History.getTimeNanos()));
        JsonNode buildId =
            contents.size() == 1
                ? result.required("build_id")
                : result.required("builds").required(content.table());
        setBuildId(content, buildId.asText());
      }
    }
    return command;
  }

  private List<String> createBuildArguments(String command, Content content, String... options) {
    List<String> arguments =
        appendOptions(
            List.of(command, content.table(), writeInput(content), "--temp-dir=."), options);
    boolean hasPartitionCount =
        Stream.of(options)
            .anyMatch(
                option -> option.startsWith("--partitions") || option.equals(INHERITED_LAYOUT));
    return hasPartitionCount ? arguments : appendOptions(arguments, DEFAULT_PARTITIONS);
  }

  private List<String> createKeyArguments(String command, String table, int keyCount) {
    Path file = cluster.getDirectory().resolve("keys-" + keyCount + ".txt");
    try {
      Files.write(file, IntStream.range(0, keyCount).mapToObj(Content::getKey).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return List.of(command, table, "--keys-file=" + file);
  }

  private static JsonNode getResult(Command command) {
    command.expectSuccess();
    return command.getJson();
  }

  private static JsonNode findElement(JsonNode array, String field, String value) {
    return array
        .valueStream()
        .filter(element -> element.path(field).asText().equals(value))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  private static List<String> appendOptions(List<String> arguments, String... options) {
    return Stream.concat(arguments.stream(), Stream.of(options)).toList();
  }
}
