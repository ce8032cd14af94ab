package io.flipstore.coordinator.leader;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatDelta;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.coordinator.ensemble.StateStore;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.ReconcilerClock;
import io.flipstore.reconciler.RequestTickets;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.runtime.RepeatedErrorLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Drives the {@link Reconciler} for one term. One thread runs the loop; any thread may call it.
 *
 * <p>Each cycle takes the queued calls, applies them, commits one write, and only then releases the
 * results and the new routing. So nothing leaves the leader before a write that started after the
 * request arrived has proved that it is still the leader.
 *
 * <p>While {@link StaleStateDetector} has a conflict, every call is refused and the state does not
 * change.
 */
public final class LeaderLoop {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderLoop.class);
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(1800);
  private static final int MAX_QUEUED_CALLS = 20_000;
  private static final long TICK_INTERVAL_MILLIS = 100;

  /** How long a cycle waits after its first call for the other heartbeats of the same slot. */
  private static final long BATCH_WINDOW_MILLIS = 10;

  /** Learns, on the loop's thread, which publish records are due after each commit. */
  @FunctionalInterface
  public interface CommitListener {
    void onCommit(long zxid, List<UnwrittenRecord> unwrittenRecords);
  }

  /** A committed state, with its ZooKeeper transaction id and its routing revision. */
  public record Commit(ClusterState state, long zxid, long revision) {}

  private final BlockingQueue<PendingCall<?>> queue = new ArrayBlockingQueue<>(MAX_QUEUED_CALLS);
  private final ReconcilerClock clock = new SystemClock();
  private final RequestTickets tickets = new RequestTickets(clock);
  private final RoutingLog routingLog = new RoutingLog();
  private final ServerAcknowledgements acknowledgements = new ServerAcknowledgements();
  private final Map<String, Heartbeat> lastHeartbeats = new ConcurrentHashMap<>();
  private final StaleStateDetector staleStateDetector = new StaleStateDetector();
  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final String clusterId;
  private final StateStore store;
  private final Reconciler reconciler;
  private final TicketKeyRotation ticketKeys;
  private final LoopMetrics metrics;
  private long loggedEventSequence;
  private volatile ClusterState committedState;
  private volatile Commit lastCommit = new Commit(ClusterState.EMPTY, 0, 0);
  private volatile boolean isBucketChecked;
  private volatile boolean isEnded;

  public LeaderLoop(
      String clusterId,
      SwapSettings settings,
      Duration ticketKeyPeriod,
      StateStore store,
      LoopMetrics metrics) {
    this.store = store;
    this.metrics = metrics;
    this.clusterId = clusterId;
    committedState = store.getInitialState();
    loggedEventSequence =
        committedState.events().isEmpty() ? 0 : committedState.events().getLast().sequence();
    reconciler = new Reconciler(clusterId, store.getEpoch(), settings, clock, committedState);
    ticketKeys =
        new TicketKeyRotation(
            committedState.ticketKeys(),
            Math.max(ticketKeyPeriod.toMillis(), settings.deadline().toMillis()),
            clock.getMonotonicMillis());
    Long gapStartRevision = store.findGapStartRevision();
    if (gapStartRevision != null) {
      reconciler.recordMissingWitnesses(gapStartRevision);
      // A cycle that refuses its calls stores the gap too.
      committedState = reconciler.getState().withTicketKeys(committedState.ticketKeys());
    }
    staleStateDetector.recordState(committedState);
  }

  /** Adds the start of this term to the events. Call it before {@link #runCycles}. */
  public void recordElection(String coordinatorId) {
    reconciler.recordElection(coordinatorId);
  }

  /** Runs cycles until {@code isLeader} is false or a commit fails. Later calls are refused. */
  public void runCycles(BooleanSupplier isLeader, CommitListener listener)
      throws IOException, InterruptedException {
    List<PendingCall<?>> batch = new ArrayList<>();
    try {
      while (isLeader.getAsBoolean()) {
        PendingCall<?> first = queue.poll(TICK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        if (first != null) {
          batch.add(first);
          Thread.sleep(BATCH_WINDOW_MILLIS);
          queue.drainTo(batch);
        }
        runCycle(batch, listener);
        batch.clear();
      }
    } finally {
      isEnded = true;
      queue.drainTo(batch);
      batch.forEach(PendingCall::abortCall);
    }
  }

  /**
   * Applies {@code command} on the loop's thread, and returns its result after the next commit.
   *
   * @throws AdminException from the command, or with code UNAVAILABLE if no commit confirmed it
   */
  public <T> T callReconciler(Function<Reconciler, T> command) {
    Optional<RequestTickets.Ticket> ticket = CurrentRequest.findTicket();
    return submitCall(target -> {
      ticket.ifPresent(tickets::checkTicket);
      String conflict = staleStateDetector.findConflict(target.getRouting());
      if (conflict != null) {
        throw PendingCall.createUnavailableError(conflict); // It must not take effect later.
      }
      T result = command.apply(target);
      return () -> result;
    });
  }

  /** Like {@link #callReconciler}, for a command without a result. */
  public void runCommand(Consumer<Reconciler> command) {
    callReconciler(target -> {
      command.accept(target);
      return true;
    });
  }

  /** Returns the server's leases, with the committed routing that it lacks. */
  public HeartbeatResponse processHeartbeat(Heartbeat heartbeat) {
    metrics.countHeartbeat();
    lastHeartbeats.put(heartbeat.identity().id(), heartbeat);
    return submitCall(target -> {
      checkReportedVersions(heartbeat);
      target.processHeartbeat(heartbeat);
      return () -> createResponse(heartbeat);
    });
  }

  /**
   * Like {@link #processHeartbeat}, but refused unless this term received the delta's base last.
   */
  public HeartbeatResponse processDelta(HeartbeatDelta delta) {
    Heartbeat base = lastHeartbeats.get(delta.changes().identity().id());
    Heartbeat heartbeat = base == null ? null : delta.applyTo(base);
    if (heartbeat == null) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "The leader lacks the heartbeat with sequence " + delta.baseSequence());
    }
    return processHeartbeat(heartbeat);
  }

  /**
   * Fails, and so does every later call, if the bucket has a snapshot from a commit that the start
   * gate skipped.
   */
  public void checkRecordedRevision(long revision) {
    runCommand(_ -> staleStateDetector.checkRecordedRevision(revision));
  }

  /**
   * Fails, and so does every later call, if the state lacks a version or a drop of the bucket's
   * {@code tables}.
   */
  public void checkRecordedVersions(List<RecordedTable> tables) {
    runCommand(target -> {
      for (RecordedTable table : tables) {
        staleStateDetector.checkRecordedTable(table);
        table.unreadableObjects().forEach(target::addWarning);
      }
      if (staleStateDetector.findConflict(target.getRouting()) == null) {
        target.recordBucketCheck();
      }
    });
    isBucketChecked = true;
  }

  /** Returns whether {@link #checkRecordedVersions} has passed in this term. */
  public boolean isBucketChecked() {
    return isBucketChecked;
  }

  /** Returns whether enough servers have stored the version for the start gate to learn of it. */
  public boolean isWitnessedByServers(String table, long version) {
    return callReconciler(_ -> acknowledgements.isWitnessed(table, version));
  }

  /** Returns the state of this term's last commit. A later term may have changed it since. */
  public ClusterState getCommittedState() {
    return committedState;
  }

  /** Returns the ZooKeeper transaction id of the last commit, or 0 before the first. */
  public long getCommittedZxid() {
    return lastCommit.zxid();
  }

  /** Returns this term's last commit, which is empty and has transaction id 0 before the first. */
  public Commit getLastCommit() {
    return lastCommit;
  }

  public RequestTickets getTickets() {
    return tickets;
  }

  public boolean isEnded() {
    return isEnded;
  }

  private void checkReportedVersions(Heartbeat heartbeat) {
    if (heartbeat.identity().clusterId().equals(clusterId)) {
      staleStateDetector.checkHeartbeat(heartbeat, reconciler.getRouting());
    }
  }

  private HeartbeatResponse createResponse(Heartbeat heartbeat) {
    HeartbeatResponse response =
        reconciler.createResponse(
            heartbeat,
            routingLog.getUpdatesSince(
                heartbeat.routingRevision(),
                Objects.requireNonNullElse(heartbeat.routingDigests(), List.of())));
    if (response.rejection() == null && !heartbeat.isRoutingUnstored()) {
      acknowledgements.recordRevision(heartbeat.identity().id(), heartbeat.routingRevision());
    }
    return new HeartbeatResponse(
        response.rejection(),
        response.routingUpdates(),
        response.leases(),
        response.usesTransferTurns(),
        HeartbeatSchedule.getDelayMillis(
            heartbeat.identity().id(),
            routingLog.getRouting().servers().size(),
            response.nextHeartbeatDelayMillis(),
            clock.getMonotonicMillis()),
        response.rejection() == null ? ticketKeys.getKeys() : null);
  }

  private <T> T submitCall(Function<Reconciler, Supplier<T>> command) {
    PendingCall<T> call = new PendingCall<>(command);
    if (!queue.offer(call)) {
      throw PendingCall.createUnavailableError(MAX_QUEUED_CALLS + " requests are already queued");
    }
    if (isEnded) {
      call.abortCall();
    }
    return call.waitForResult(CALL_TIMEOUT);
  }

  private void runCycle(List<PendingCall<?>> batch, CommitListener listener)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    batch.forEach(call -> call.runCommand(reconciler));
    String conflict = staleStateDetector.findConflict(reconciler.getRouting());
    if (conflict != null) {
      refuseCalls(batch, conflict);
      return;
    }
    reconciler.tick();
    ClusterState state =
        reconciler.getState().withTicketKeys(ticketKeys.updateRing(clock.getMonotonicMillis()));
    Routing routing = reconciler.getRouting();
    boolean hasNewRouting = routing.revision() > routingLog.getRouting().revision();
    long decidedNanos = System.nanoTime();
    metrics.recordDecision(decidedNanos - startNanos);
    if (batch.isEmpty() && !hasNewRouting && Objects.equals(state, committedState)) {
      return;
    }

    lastCommit =
        new Commit(state, store.commitState(state, routing.revision()), routing.revision());
    committedState = state;
    staleStateDetector.recordState(state);
    metrics.recordCommit(System.nanoTime() - decidedNanos);
    if (hasNewRouting) {
      routingLog.publish(routing);
      acknowledgements.recordRouting(routing);
    }
    batch.forEach(PendingCall::releaseResult);
    listener.onCommit(lastCommit.zxid(), reconciler.getUnwrittenPublishRecords());
    logEvents();
  }

  private void refuseCalls(List<PendingCall<?>> batch, String conflict)
      throws IOException, InterruptedException {
    // A deposed leader also lacks versions. Its write fails, which ends the term.
    store.commitState(committedState, reconciler.getRouting().revision());
    errorLog.warn("Granting no leases: " + conflict);
    batch.forEach(call -> call.refuseCall(conflict));
  }

  private void logEvents() {
    for (ClusterEvent event : reconciler.getEventsSince(loggedEventSequence)) {
      LOG.atLevel(event.isWarning() ? Level.WARN : Level.INFO).log(event.message());
      loggedEventSequence = event.sequence();
    }
  }
}
