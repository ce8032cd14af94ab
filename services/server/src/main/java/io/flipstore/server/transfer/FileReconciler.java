package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.pacing.ServerPacer;
import io.flipstore.server.plan.TransferPlan;
import io.flipstore.server.plan.TransferPlanner;
import io.flipstore.server.source.FileSources;
import io.flipstore.server.source.TransferStatistics;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that makes the local files match the routing. It owns all state about them, and runs
 * one pass after each event. Transfers run on a {@link TransferPool}. Thread-safe.
 */
public final class FileReconciler implements AutoCloseable {
  private static final long BUSY_INTERVAL_MILLIS = 250;
  private static final long IDLE_INTERVAL_MILLIS = 2_000;

  /** Each new inventory rebuilds the catalog, so the files that complete in this time share one. */
  private static final long INVENTORY_INTERVAL_MILLIS = 50;

  private static final Logger LOG = LoggerFactory.getLogger(FileReconciler.class);

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final Thread thread =
      Thread.ofPlatform().name("file-reconciler").daemon().unstarted(this::runLoop);
  private final TransferPlanner planner = new TransferPlanner();
  private final TransferContext context;
  private final ServingState state;
  private final LongSupplier lookupCount;

  private final LocalFiles files;
  private final TransferPool pool;
  private final VolumeTracker volumes;
  private final DownloadScheduler downloads;
  private final DeletionScheduler deletions;
  private final ScrubScheduler scrubs;
  private final RereadScheduler rereads;
  private Runnable reportListener = () -> {};
  private Set<BuildKey> pendingBuilds = Set.of();
  private long publishedAtNanos = BootClock.readNanos();
  private boolean isInventoryDelayed;
  private @Nullable BuildKey lastCompletedBuild;
  private volatile boolean isClosed;

  public FileReconciler(
      TransferContext context,
      ServingState state,
      FileSources sources,
      PartitionOpener opener,
      LongSupplier lookupCount) {
    this.lookupCount = lookupCount;
    this.context = context;
    this.state = state;

    files = new LocalFiles(context, state, opener);
    pool = new TransferPool(context.settings().transferPriority(), events::add);
    volumes = new VolumeTracker(context.volumes(), files, opener, pool);
    downloads = new DownloadScheduler(context, state, files, sources, opener, pool);
    deletions = new DeletionScheduler(files, pool);
    scrubs = new ScrubScheduler(context, files, pool);
    rereads = new RereadScheduler(files, pool);
  }

  /**
   * Opens the existing files, then starts the thread.
   *
   * @param listener called when the leader should hear of a change at once
   */
  public void start(Runnable listener) throws IOException {
    reportListener = listener;
    volumes.loadPrimaryVolume();
    for (Volume volume : context.volumes().getAll()) {
      volume.getHealth().setListener(() -> events.add(files::requestReport));
    }
    try {
      while (volumes.isLoading()) {
        volumes.checkVolumes(BootClock.readNanos());
        runEvents(events.poll(BUSY_INTERVAL_MILLIS, MILLISECONDS));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    files.publishInventory();
    thread.start();
  }

  public void requestPass() {
    events.add(() -> {});
  }

  /** Rereads or replaces a file that failed a lookup's read. Does not block. */
  public void reportDamage(OpenPartition file, IOException failure) {
    events.add(() -> files.discardDamagedFile(file, failure));
  }

  @Override
  public void close() {
    isClosed = true;
    requestPass();
    try {
      thread.join();
      pool.stopTransfers();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return;
    }
    runEvents(events.poll());
    files.closeAllFiles();
  }

  private void runLoop() {
    while (!isClosed) {
      try {
        boolean isIdle = pendingBuilds.isEmpty() && !deletions.hasPendingDeletions();
        long intervalMillis = isIdle ? IDLE_INTERVAL_MILLIS : BUSY_INTERVAL_MILLIS;
        runEvents(
            events.poll(
                isInventoryDelayed ? INVENTORY_INTERVAL_MILLIS : intervalMillis, MILLISECONDS));
        runPass(state.getView(), BootClock.readNanos());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      } catch (RuntimeException e) {
        errorLog.warn("Cannot reconcile the local files with the routing", e);
      }
    }
  }

  private void runEvents(@Nullable Runnable first) {
    for (Runnable event = first; event != null; event = events.poll()) {
      event.run();
    }
  }

  private void runPass(ClusterView view, long nowNanos) {
    volumes.checkVolumes(nowNanos);
    files.getBuilds().values().forEach(LocalBuild::promoteDuplicates);
    TransferStatistics statistics = context.statistics();
    context
        .downloadCapacity()
        .recordTotals(
            statistics.writtenBytes.sum(),
            statistics.getDownloadMillis(),
            context.getLimitBytesPerSecond());
    TransferPlan plan =
        planner.createPlan(
            view, files.getBuilds(), context.downloadCapacity().getBytesPerSecond(), nowNanos);
    files.discardUnassignedFiles(plan, view.assignment());
    for (BuildKey build : pendingBuilds) {
      if (!plan.pendingBuilds().contains(build)) {
        // Repairs of single files complete the same build many times.
        if (!build.equals(lastCompletedBuild)) {
          LOG.info("No downloads remain for build {}", build);
        }
        lastCompletedBuild = build;
        files.requestReport();
      }
    }
    pendingBuilds = plan.pendingBuilds();
    // This closes the discarded files, so it must precede their truncation.
    publishInventory(nowNanos);

    rereads.scheduleRereads(nowNanos);
    List<Volume> targets = volumes.findTargets();
    downloads.scheduleDownloads(plan, targets, nowNanos);
    context
        .pacer()
        .sampleLookups(lookupCount.getAsLong(), !plan.isScrubPermitted(), System.nanoTime());
    context
        .pacer()
        .updateRates(
            new ServerPacer.Demand(
                plan.deadlineBytesPerSecond(),
                plan.floorBytesPerSecond(),
                downloads.hasUrgentDownload(),
                plan.isDownloadingReplica(),
                targets.size()));
    deletions.scheduleDeletions(plan.hasTurn(), nowNanos);
    scrubs.scheduleScrub(plan.isScrubPermitted(), nowNanos);
  }

  private void publishInventory(long nowNanos) {
    isInventoryDelayed =
        !files.hasUrgentChange()
            && nowNanos - publishedAtNanos < MILLISECONDS.toNanos(INVENTORY_INTERVAL_MILLIS);
    if (!isInventoryDelayed) {
      publishedAtNanos = nowNanos;
      if (files.publishInventory()) {
        reportListener.run();
      }
    }
  }
}
