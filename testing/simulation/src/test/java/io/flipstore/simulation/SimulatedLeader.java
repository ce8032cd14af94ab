package io.flipstore.simulation;

import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.ReconcilerClock;
import io.flipstore.reconciler.RequestTickets;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;

/** One leadership term: it batches heartbeats, ticks, writes, and only then answers. */
final class SimulatedLeader implements ReconcilerClock {
  /** The routing is passed as an object, where the real leader encodes deltas. */
  record Reply(HeartbeatResponse response, Routing routing) {}

  private record Request(Heartbeat heartbeat, Consumer<Reply> replyHandler) {}

  final Reconciler reconciler;
  final RequestTickets tickets = new RequestTickets(this);
  boolean isStopped;
  long pauseEndMillis;

  /** Whether the next write commits and the leader then crashes before it answers. */
  boolean crashesAfterWrite;

  LongSummaryStatistics tickNanos = new LongSummaryStatistics();
  long heartbeatNanos;
  long heartbeatCount;

  private final SimulatedCluster cluster;
  private final long epoch;
  private final long clockOriginMillis;
  private final List<Request> requests = new ArrayList<>();

  SimulatedLeader(SimulatedCluster cluster, long epoch) {
    this.cluster = cluster;
    this.epoch = epoch;
    clockOriginMillis = cluster.random.nextLong(-1L << 40, 1L << 40);
    reconciler =
        new Reconciler(
            SimulatedCluster.CLUSTER_ID,
            epoch,
            cluster.leaderSettings,
            this,
            cluster.committedState);
    reconciler.recordCoordinators(cluster.coordinators);
    cluster.scheduler.scheduleOnce(cluster.roundMillis, this::runRound);
  }

  @Override
  public long getMonotonicMillis() {
    return clockOriginMillis + cluster.getNowMillis();
  }

  @Override
  public long getEpochMillis() {
    return cluster.wallClockOffsetMillis + cluster.getNowMillis();
  }

  boolean isRunning() {
    return !isStopped && cluster.getNowMillis() >= pauseEndMillis;
  }

  void receiveHeartbeat(Heartbeat heartbeat, Consumer<Reply> replyHandler) {
    if (!isStopped) {
      requests.add(new Request(heartbeat, replyHandler));
    }
  }

  private void runRound() {
    if (isRunning()) {
      processRequests();
      requests.clear();
    }
    if (!isStopped) {
      cluster.scheduler.scheduleOnce(cluster.roundMillis, this::runRound);
    }
  }

  private void processRequests() {
    long startNanos = System.nanoTime();
    requests.forEach(request -> reconciler.processHeartbeat(request.heartbeat()));
    long tickStartNanos = System.nanoTime();
    reconciler.tick();
    ClusterState state = reconciler.getState();
    Routing routing = reconciler.getRouting();
    long elapsedTickNanos = System.nanoTime() - tickStartNanos;
    List<Reply> replies = new ArrayList<>();
    requests.forEach(request ->
        replies.add(new Reply(reconciler.createResponse(request.heartbeat(), List.of()), routing)));
    tickNanos.accept(elapsedTickNanos);
    heartbeatNanos += System.nanoTime() - startNanos - elapsedTickNanos;
    heartbeatCount += requests.size();

    if (epoch == cluster.epoch) {
      cluster.commitState(state, routing);
    }
    if (!cluster.acceptsWrite(epoch) || crashesAfterWrite) {
      isStopped = true;
      return;
    }
    for (int index = 0; index < requests.size(); index++) {
      requests.get(index).replyHandler().accept(replies.get(index));
    }
    if (!cluster.blobStore.isDown && epoch == cluster.epoch) {
      reconciler.recordBucketCheck();
      cluster.blobStore.writeSnapshots(state, routing.revision());
      for (UnwrittenRecord record :
          reconciler.getUnwrittenPublishRecords().stream()
              .limit(cluster.blobStore.maxRecordsPerRound)
              .toList()) {
        cluster.blobStore.writePublishRecord(record);
        reconciler.confirmPublishRecord(
            record.publication().table(), record.publication().version());
      }
    }
  }
}
