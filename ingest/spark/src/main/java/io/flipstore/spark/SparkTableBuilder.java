package io.flipstore.spark;

import io.flipstore.format.DuplicateReport;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionCounts;
import io.flipstore.input.InputException;
import io.flipstore.input.InputExpectations;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.ListedFile;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.history.InputHistory;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import io.flipstore.objectstore.BaseBuild;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.partitioner.DictionaryPlanner;
import io.flipstore.partitioner.PartitionPlan;
import io.flipstore.partitioner.PartitionResult;
import io.flipstore.partitioner.RecordTotals;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/**
 * Builds a table from a DataFrame and stores it in the blob store. Not thread-safe.
 *
 * <pre>{@code
 * String buildId = new SparkTableBuilder("client.yaml").keyColumn("id").build("cookies", rows);
 * }</pre>
 *
 * All parameters are strings and numbers, so that Scala and PySpark can pass them unconverted.
 */
public final class SparkTableBuilder {
  private static final int ESTIMATED_ROW_BYTES = 64;

  private final StoreConnector connector;
  private final List<String> valueColumns = new ArrayList<>();
  private final List<String> keyNames = new ArrayList<>();
  private @Nullable String keySeparator;
  private @Nullable Integer partitionCount;
  private @Nullable Long hashSeed;
  private @Nullable BuildId buildId;
  private @Nullable ZeroPadding zeroPadding;
  private String baseSelector = BaseBuild.LIVE;
  private InputExpectations expectations = InputExpectations.DEFAULTS;

  /** Reads the {@code blob_store} section of a configuration file on the driver. */
  public SparkTableBuilder(String configurationFile) throws IOException {
    connector = StoreConnector.load(Path.of(configurationFile));
  }

  /** Default: the column named "key", else the live version's key column. */
  public SparkTableBuilder keyColumn(String name) {
    keyNames.clear();
    return addKeyColumn(name);
  }

  /** Appends a part to the key. As in {@link #keyColumn}, it can be a path such as {@code a.b}. */
  public SparkTableBuilder addKeyColumn(String name) {
    keyNames.add(name);
    return this;
  }

  /** Joins the parts of the key. Default: a colon. */
  public SparkTableBuilder keySeparator(String separator) {
    keySeparator = separator;
    return this;
  }

  /** Adds a value column. Default: the column named "value", else all the others. */
  public SparkTableBuilder valueColumn(String name) {
    valueColumns.add(name);
    return this;
  }

  /** Default: that of the base, or chosen from the size of the data. */
  public SparkTableBuilder partitionCount(int count) {
    PartitionCounts.checkCount(count);
    partitionCount = count;
    return this;
  }

  /** Default: that of the base, or derived from the build id. */
  public SparkTableBuilder hashSeed(long seed) {
    hashSeed = seed;
    return this;
  }

  /** Selects the build to write patches against: "live" (the default), a build id, or "none". */
  public SparkTableBuilder base(String selector) {
    baseSelector = BaseBuild.checkSelector(selector);
    return this;
  }

  /** Sets an unused build id of 16 hexadecimal digits. Default: random. */
  public SparkTableBuilder buildId(String id) {
    buildId = BuildId.parse(id);
    return this;
  }

  /** Fails the build unless the input has exactly {@code count} rows, including repeated ones. */
  public SparkTableBuilder expectRows(long count) {
    expectations = new InputExpectations(count, expectations.allowsPartialRewrite());
    return this;
  }

  /** Applies only to {@link #buildFromPaths}, because the files of a DataFrame are not checked. */
  void allowPartialRewrite() {
    expectations = new InputExpectations(expectations.rowCount(), true);
  }

  /** Applies only to {@link #buildFromPaths}: the bytes of a DataFrame are stored as they are. */
  void setZeroPadding(ZeroPadding mode) {
    zeroPadding = mode;
  }

  /**
   * Uploads every partition file and then the manifest. A failed build with a random id deletes its
   * objects.
   *
   * @param rows evaluated once. Spark evaluates a part again if it loses an executor, and that part
   *     must then have the same keys
   * @return the build id for {@code flipstore publish}
   * @throws InputException if a column is missing, rows are malformed or a key has different values
   */
  public String build(String table, Dataset<?> rows) throws IOException {
    Header header = new Header("DataFrame", List.of(rows.columns()), "");
    ColumnSelection selection =
        ColumnSelection.selectColumns(
            header,
            KeyDefinition.fromOptions(keyNames, keySeparator),
            valueColumns,
            () -> findLiveManifest(table));
    return runBuild(
        table, EncodedRows.selectRows(rows, selection.mapColumns(header)), selection, null);
  }

  /** Builds from the arguments of {@link SparkBuildMain}. */
  String buildFromPaths(
      String table,
      SparkSession session,
      String format,
      Map<String, String> options,
      String... paths)
      throws IOException {
    if (!SparkInput.isFileFormat(format)) {
      return build(table, session.read().format(format).options(options).load(paths));
    }
    try {
      SparkInput input =
          new SparkInput(session, format, options, () -> findLiveManifest(table), paths);
      SparkInput.Selected selected =
          input.selectRecords(
              KeyDefinition.fromOptions(keyNames, keySeparator), valueColumns, zeroPadding);
      return runBuild(table, selected.records(), selected.selection(), input);
    } catch (InputException e) {
      throw TextOptions.translateOptions(e);
    }
  }

  private String runBuild(
      String table, SparkRecords records, ColumnSelection selection, @Nullable SparkInput input)
      throws IOException {
    BuildId id = Objects.requireNonNullElseGet(buildId, BuildId::createRandom);
    try (BlobStore store = connector.openStore()) {
      List<ListedFile> files = input == null ? List.of() : input.describeFiles();
      InputHistory history = new InputHistory(store, table);
      if (!expectations.allowsPartialRewrite()) {
        history.checkFiles(files);
      }
      BuildRepository repository = new BuildRepository(store);
      BaseBuild base = BaseBuild.findBase(repository, table, id, baseSelector, hashSeed);
      repository.runBuild(
          table,
          id,
          /* isIdRandom= */ buildId == null,
          () -> {
            history.recordFiles(id, Instant.now(), files);
            Manifest manifest = uploadPartitions(records, selection, table, id, base, store);
            if (input != null) {
              input.checkUnchanged();
            }
            return base.addToManifest(manifest);
          });
    }
    return id.toString();
  }

  private Optional<Manifest> findLiveManifest(String table) throws IOException {
    try (BlobStore store = connector.openStore()) {
      return new BuildRepository(store).readPublishedManifest(table);
    }
  }

  private Manifest uploadPartitions(
      SparkRecords rows,
      ColumnSelection selection,
      String table,
      BuildId id,
      BaseBuild base,
      BlobStore store)
      throws IOException {
    Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    ChunkShuffle input =
        ChunkShuffle.shuffleRecords(
            rows.openReaders(), base.getHashSeed(), chooseShardCount(rows, base));
    ChunkShuffle.Summary summary = input.readInput(rows);
    RecordTotals expectedTotals = summary.totals();
    expectations.checkRowCount(expectedTotals.getRecordCount());
    int count =
        Objects.requireNonNullElse(
            partitionCount,
            base.choosePartitionCount(
                expectedTotals.getRawBytes(), expectedTotals.getRecordCount()));
    ChunkShuffle shards = input.alignShards(count, expectedTotals.getRawBytes());
    SharedList suppressed =
        new SharedList(
            connector, table, new SuppressionStore(store, table).readCurrentId().digest());
    PartitionPlan plan =
        DictionaryPlanner.addDictionary(
            new PartitionPlan(table, id.value(), base.getHashSeed(), count, base.getFiles()),
            expectedTotals.getRecordCount(),
            store,
            () -> shards.readSample(suppressed));
    PartitionTask task =
        new PartitionTask(
            connector,
            plan,
            shards.shardCount(),
            expectedTotals.getRawBytes() / shards.shardCount(),
            suppressed);
    List<PartitionTask.Result> results =
        TaskResults.collectResults(
            shards.chunks().mapPartitionsWithIndex(task, /* preservesPartitioning= */ false),
            PartitionTask.Result.class);

    RecordTotals actualTotals = new RecordTotals();
    DuplicateReport duplicates = new DuplicateReport();
    for (PartitionTask.Result result : results) {
      actualTotals.addTotals(result.totals());
      duplicates.merge(result.duplicates());
    }
    if (!actualTotals.hasSameKeys(expectedTotals)
        || results.stream().anyMatch(PartitionTask.Result::differsFromStoredFile)) {
      throw new InputException(
          "The DataFrame changed during the build. Its source was modified, or it is not deterministic; checkpoint it first");
    }
    if (duplicates.hasConflicts()) {
      throw new InputException(duplicates.describeConflicts());
    }
    List<PartitionResult> partitions =
        results.stream().flatMap(result -> result.partitions().stream()).toList();
    return new Manifest(
            plan.dictionary().getFormatVersion(),
            table,
            id,
            base.getHashSeed(),
            startTime,
            selection.key().definition().formatKeyColumn(),
            selection.valueColumns(),
            partitions.stream().map(PartitionResult::getInfo).toList())
        .withContent(PartitionResult.summarizeContent(partitions, base.getManifest()))
        .withStatistics(summary.statistics());
  }

  /** Predicts the partition count. A prediction that is too low usually needs no second shuffle. */
  private int chooseShardCount(SparkRecords rows, BaseBuild base) {
    if (partitionCount != null) {
      return partitionCount;
    }
    Manifest manifest = base.getManifest();
    long lowBytes = rows.estimateBytes() / 2;
    return manifest != null
        ? manifest.getPartitionCount()
        : PartitionCounts.chooseCount(lowBytes, lowBytes / ESTIMATED_ROW_BYTES);
  }
}
