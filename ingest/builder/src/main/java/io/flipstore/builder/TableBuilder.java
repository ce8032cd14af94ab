package io.flipstore.builder;

import io.flipstore.format.DuplicateReport;
import io.flipstore.format.Manifest;
import io.flipstore.input.InputException;
import io.flipstore.input.ListedFile;
import io.flipstore.input.RecordSource;
import io.flipstore.input.history.InputHistory;
import io.flipstore.objectstore.BaseBuild;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.partitioner.BucketSet;
import io.flipstore.partitioner.DictionaryPlanner;
import io.flipstore.partitioner.HashRange;
import io.flipstore.partitioner.PartitionPlan;
import io.flipstore.partitioner.PartitionProducer;
import io.flipstore.partitioner.PartitionResult;
import io.flipstore.partitioner.TemporaryDirectory;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;

/** Builds a table on one machine, in bounded memory, and stores it in the blob store. */
public final class TableBuilder {
  /** 1,024 buckets: one pass sorts up to 1,024 times a thread's memory. */
  static final int BUCKET_INDEX_BITS = 10;

  /** One connection to a cloud store is several times slower than one sorting thread. */
  private static final int MIN_UPLOAD_COUNT = 8;

  private final BlobStore store;
  private final BuildSettings settings;
  private final BuildProgress progress;

  public TableBuilder(BlobStore store, BuildSettings settings, BuildProgress progress) {
    this.store = store;
    this.settings = settings;
    this.progress = progress;
  }

  /**
   * Uploads every partition file, and then the manifest that makes the build publishable. A failed
   * build with a random id deletes its objects.
   *
   * @throws InputException if a directory is partly rewritten, rows are malformed or not as many as
   *     expected, or a key has different values
   */
  public Manifest build(String table, RecordSource source) throws IOException {
    return build(table, source, BuildId.createRandom());
  }

  /**
   * Like {@link #build(String, RecordSource)}, with {@code randomId} unless the settings have an
   * id.
   */
  public Manifest build(String table, RecordSource source, BuildId randomId) throws IOException {
    BuildId buildId = Objects.requireNonNullElse(settings.buildId(), randomId);
    List<ListedFile> files = source.describeFiles();
    InputHistory history = new InputHistory(store, table);
    if (!settings.expectations().allowsPartialRewrite()) {
      history.checkFiles(files);
    }
    BaseBuild base =
        BaseBuild.findBase(
            new BuildRepository(store), table, buildId, settings.base(), settings.hashSeed());
    try (TemporaryDirectory directory = new TemporaryDirectory(settings.temporaryDirectory())) {
      BuildContext context = new BuildContext(table, buildId, base, settings, directory, progress);
      return new BuildRepository(store)
          .runBuild(
              table,
              buildId,
              /* isIdRandom= */ settings.buildId() == null,
              () -> {
                history.recordFiles(buildId, Instant.now(), files);
                return base.addToManifest(runBuild(context, source));
              });
    }
  }

  private Manifest runBuild(BuildContext context, RecordSource source) throws IOException {
    Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    try (BucketSet buckets = new BucketSet(HashRange.ALL, BUCKET_INDEX_BITS, context.directory());
        PartitionUploader uploader =
            new PartitionUploader(store, Math.max(MIN_UPLOAD_COUNT, settings.getWorkerCount()))) {
      InputDistributor.Summary input =
          InputDistributor.distributeRecords(
              context,
              source,
              buckets,
              new SuppressionStore(store, context.table()).readCurrentList());
      settings.expectations().checkRowCount(input.rowCount());
      BuildContext sizedContext = context.reserveRecordMemory(input.maxRecordBytes());
      int partitionCount =
          Objects.requireNonNullElse(
              settings.partitionCount(),
              context.base().choosePartitionCount(buckets.getRawBytes(), buckets.getRecordCount()));
      PartitionPlan plan =
          DictionaryPlanner.addDictionary(
              new PartitionPlan(
                  context.table(),
                  context.buildId().value(),
                  context.hashSeed(),
                  partitionCount,
                  context.base().getFiles()),
              buckets.getRecordCount(),
              store,
              () -> buckets.readSample(context.hashSeed()));
      PartitionScheduler scheduler =
          new PartitionScheduler(
              sizedContext,
              new PartitionProducer(
                  plan,
                  buckets,
                  input.samples(),
                  context.directory(),
                  store,
                  uploader::startUpload),
              partitionCount);
      DuplicateReport duplicates = scheduler.producePartitions();
      uploader.awaitUploads();
      if (duplicates.hasConflicts()) {
        throw new InputException(
            DuplicateLocator.describeConflicts(sizedContext, source, duplicates)
                + "\nThe key column is '"
                + source.getKeyColumn()
                + "'; --key selects another.");
      }
      return new Manifest(
              plan.dictionary().getFormatVersion(),
              context.table(),
              context.buildId(),
              context.hashSeed(),
              startTime,
              source.getKeyColumn(),
              source.getValueColumns(),
              scheduler.getResults().stream().map(PartitionResult::getInfo).toList())
          .withContent(
              PartitionResult.summarizeContent(
                  scheduler.getResults(), context.base().getManifest()))
          .withStatistics(input.statistics());
    }
  }
}
