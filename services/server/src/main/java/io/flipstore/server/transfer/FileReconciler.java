package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.heartbeat.ResourceMonitor;
import io.flipstore.server.lookup.BootClock;
import io.flipstore.server.lookup.OpenPartition;
import io.flipstore.server.source.FileSources;
import io.flipstore.server.storage.TransferPacer;
import io.flipstore.server.transfer.DownloadOrder.PendingBuild;
import io.flipstore.service.RepeatedErrorLog;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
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
  private static final Logger LOG = LoggerFactory.getLogger(FileReconciler.class);

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final Thread thread =
      Thread.ofPlatform().name("file-reconciler").daemon().unstarted(this::runLoop);
  private final TransferTurns turns = new TransferTurns();
  private final TransferContext context;
  private final ServingState state;
  private final ResourceMonitor resources;
  private final PartitionOpener opener;
  private final LocalFiles files;
  private final TransferPool pool;
  private final TransferPacer pacer;
  private final DownloadScheduler downloads;
  private final DeletionScheduler deletions;
  private final ScrubScheduler scrubs;
  private Runnable reportListener = () -> {};
  private List<PendingBuild> pendingBuilds = List.of();
  private long pacedAtNanos;
  private volatile boolean isClosed;

  public FileReconciler(
      TransferContext context,
      ServingState state,
      ResourceMonitor resources,
      FileSources sources,
      PartitionOpener opener) {
    this.context = context;
    this.state = state;
    this.resources = resources;
    this.opener = opener;
    files = new LocalFiles(context, state);
    pool = new TransferPool(context.settings().transferPriority(), events::add);
    pacer = new TransferPacer(context.settings());
    downloads = new DownloadScheduler(context, files, sources, opener, pool);
    deletions = new DeletionScheduler(files, pool);
    scrubs = new ScrubScheduler(context, files, pool);
  }

  /**
   * Opens the existing files, then starts the thread.
   *
   * @param listener called when the leader should hear of a change at once
   */
  public void start(Runnable listener) throws IOException {
    reportListener = listener;
    files.loadBuilds(opener, BootClock.readNanos());
    thread.start();
  }

  public void requestPass() {
    events.add(() -> {});
  }

  /** Replaces a file that failed a lookup's read. Does not block. */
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
        runEvents(events.poll(isIdle ? IDLE_INTERVAL_MILLIS : BUSY_INTERVAL_MILLIS, MILLISECONDS));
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
    if (view.isCurrent(nowNanos)) {
      files.discardUnassignedFiles(view.assignment());
    }
    updatePendingBuilds(view, nowNanos);
    // This closes the discarded files, so it must precede their truncation.
    if (files.publishInventory()) {
      reportListener.run();
    }

    TransferTurns.Permission permission = turns.updatePermission(view, nowNanos);
    boolean hasTurn = permission == TransferTurns.Permission.ALL;
    updateRate(view, hasTurn, nowNanos);
    downloads.scheduleDownloads(
        hasTurn ? pendingBuilds : pendingBuilds.stream().filter(PendingBuild::isSmall).toList(),
        view.assignment(),
        nowNanos);
    deletions.scheduleDeletion(hasTurn, nowNanos);
    scrubs.scheduleScrub(permission != TransferTurns.Permission.NONE, nowNanos);
  }

  private void updatePendingBuilds(ClusterView view, long nowNanos) {
    List<PendingBuild> next = downloads.findPendingBuilds(view, nowNanos);
    for (PendingBuild previous : pendingBuilds) {
      if (next.stream().noneMatch(build -> build.build().equals(previous.build()))) {
        LOG.info("No downloads remain for build {}", previous.build());
        files.requestReport();
      }
    }
    pendingBuilds =
        next.isEmpty()
            ? next
            : DownloadOrder.sortBuilds(
                next, context.settings().transferRate().bytes() / view.countTransferGroups());
  }

  private void updateRate(ClusterView view, boolean hasTurn, long nowNanos) {
    if (nowNanos - pacedAtNanos >= ResourceMonitor.SAMPLE_INTERVAL_NANOS) {
      pacedAtNanos = nowNanos;
      pacer.adaptToLatency(resources.getReadLatency());
    }
    long requiredRate =
        hasTurn ? DownloadOrder.computeRequiredRate(pendingBuilds) * view.countTransferGroups() : 0;
    boolean isOutOfTurn = view.usesTransferTurns() && !(hasTurn && view.isCurrent(nowNanos));
    context.budget().setBytesPerSecond(pacer.getRate(requiredRate, isOutOfTurn));
  }
}
