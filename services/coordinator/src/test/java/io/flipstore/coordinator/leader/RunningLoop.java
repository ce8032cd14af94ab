package io.flipstore.coordinator.leader;

import io.flipstore.coordinator.ensemble.StateStore;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.reconciler.state.ClusterState;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A leader loop on its own thread, over an in-memory store whose commits a test controls. */
public final class RunningLoop implements StateStore {
  /** Runs inside each commit, and may block or fail it. */
  public interface CommitHook {
    void beforeCommit() throws IOException, InterruptedException;
  }

  public final LeaderLoop loop;
  public volatile CommitHook commitHook = () -> {};

  private final AtomicLong zxid = new AtomicLong();
  private final ClusterState initialState;
  private final Long gapStartRevision;
  private final Thread thread;

  public RunningLoop() {
    this(ClusterState.EMPTY);
    loop.checkRecordedVersions(List.of());
  }

  /** Starts a leader that has not yet compared {@code initialState} with the bucket. */
  public RunningLoop(ClusterState initialState) {
    this(initialState, null);
  }

  /** Starts a leader whose start gate skipped the revisions after {@code gapStartRevision}. */
  public RunningLoop(ClusterState initialState, Long gapStartRevision) {
    this.gapStartRevision = gapStartRevision;
    this.initialState = initialState;
    loop =
        new LeaderLoop(
            "test",
            SwapSettings.DEFAULTS,
            Duration.ofHours(1),
            this,
            new LoopMetrics(new PrometheusRegistry()));
    thread = Thread.startVirtualThread(this::runLoop);
  }

  @Override
  public Long findGapStartRevision() {
    return gapStartRevision;
  }

  @Override
  public long getEpoch() {
    return 1;
  }

  @Override
  public ClusterState getInitialState() {
    return initialState;
  }

  @Override
  public long commitState(ClusterState state, long revision)
      throws IOException, InterruptedException {
    commitHook.beforeCommit();
    return zxid.incrementAndGet();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runLoop() {
    try {
      loop.runCycles(() -> true, (_, _) -> {});
    } catch (IOException | InterruptedException e) {
      // The term has ended, which callers observe.
    }
  }
}
