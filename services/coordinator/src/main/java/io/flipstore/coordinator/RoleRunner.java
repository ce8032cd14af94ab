package io.flipstore.coordinator;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.status.ProcessStatus;
import io.flipstore.coordinator.api.LeaderTerm;
import io.flipstore.coordinator.api.RoleSource;
import io.flipstore.coordinator.bucket.BucketAccess;
import io.flipstore.coordinator.bucket.BucketCleaner;
import io.flipstore.coordinator.bucket.BucketProbe;
import io.flipstore.coordinator.bucket.BucketPurger;
import io.flipstore.coordinator.bucket.BucketWitness;
import io.flipstore.coordinator.bucket.BuildDeleter;
import io.flipstore.coordinator.bucket.PublishRecordWriter;
import io.flipstore.coordinator.bucket.PublishService;
import io.flipstore.coordinator.bucket.SuppressionService;
import io.flipstore.coordinator.bucket.TableRecorder;
import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.coordinator.ensemble.StateStore;
import io.flipstore.coordinator.gate.StartGate;
import io.flipstore.coordinator.latency.HistoryReplica;
import io.flipstore.coordinator.latency.SwapLatencyRecorder;
import io.flipstore.coordinator.leader.CoordinatorPoller;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.coordinator.leader.LoopMetrics;
import io.flipstore.coordinator.traffic.FleetTraffic;
import io.flipstore.coordinator.zookeeper.EmbeddedZooKeeper;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.Shutdown;
import io.flipstore.runtime.TlsSettings;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a coordinator through its roles on one thread: the start gate, membership in the ensemble,
 * and a term whenever its member leads.
 */
final class RoleRunner implements RoleSource {
  private static final Logger LOG = LoggerFactory.getLogger(RoleRunner.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration TERM_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration EXCLUSION_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SUCCESSOR_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FILE_CLEANUP_INTERVAL = Duration.ofMinutes(1);

  private final NodeContext context;
  private final Configuration configuration;
  private final SwapSettings swapSettings;
  private final CoordinatorSettings settings;
  private final Ensemble ensemble;
  private final BlobStore blobStore;
  private final BucketWitness bucket;
  private final BucketAccess bucketAccess;
  private final ConsensusEngine engine;
  private final StartGate gate;
  private final LoopMetrics metrics;
  private final HistoryReplica history;
  private final CoordinatorClient peers;
  private volatile ConsensusEngine.@Nullable Member member;
  private volatile @Nullable LeaderTerm term;

  RoleRunner(NodeContext context, Ensemble ensemble, BlobStore blobStore, HistoryReplica history) {
    this.history = history;
    this.ensemble = ensemble;
    this.blobStore = blobStore;
    this.context = context;
    configuration = context.getConfiguration();
    peers = CoordinatorClient.create(configuration);
    swapSettings = configuration.getSection("swap", SwapSettings.DEFAULTS);
    settings = configuration.getSection(CoordinatorSettings.SECTION, CoordinatorSettings.DEFAULTS);
    bucket = new BucketWitness(blobStore, configuration.getClusterId());
    bucketAccess = new BucketAccess(blobStore, new ServiceClient(configuration));
    engine = new EmbeddedZooKeeper(context.getDataDirectory(), configuration.getClusterId());
    context
        .findCertificate()
        .ifPresent(certificate ->
            certificate.addReloadListener(
                () -> engine.reloadCertificate(certificate::getContents)));
    gate =
        new StartGate(
            configuration,
            ensemble,
            engine,
            bucket,
            settings.startWithoutWitnesses(),
            settings.initialFeatureLevel());
    metrics = new LoopMetrics(context.getMetricsRegistry());
  }

  BucketAccess getBucketAccess() {
    return bucketAccess;
  }

  StartGate getGate() {
    return gate;
  }

  @Override
  public CoordinatorStatus getStatus() {
    CoordinatorRole role = CoordinatorRole.ELECTING;
    if (member == null) {
      role = CoordinatorRole.GATED;
    } else if (term != null) {
      role = CoordinatorRole.LEADER;
    } else if (findOtherLeader().isPresent()) {
      role = CoordinatorRole.FOLLOWER;
    }
    String reason = role == CoordinatorRole.GATED ? gate.getWaitReason() : null;
    return new CoordinatorStatus(
        ensemble.self().id(),
        ensemble.self().address(),
        role,
        reason,
        ProcessStatus.describeProcess(context));
  }

  @Override
  public Optional<LeaderTerm> findTerm() {
    return Optional.ofNullable(term);
  }

  @Override
  public Optional<CoordinatorAddress> findOtherLeader() {
    return Optional.ofNullable(member)
        .flatMap(ConsensusEngine.Member::findLeader)
        .filter(leader -> !leader.equals(ensemble.self()));
  }

  /** The first coordinator to start is ready too, so that an orchestrator goes on to the second. */
  boolean isReady() {
    return hasQuorum() || (member == null && gate.isMajorityStopped());
  }

  boolean hasQuorum() {
    return term != null || findOtherLeader().isPresent();
  }

  /** Returns only by an exception; an interrupt stops the member cleanly. */
  void runRoles(boolean listensOnAllAddresses) throws IOException, InterruptedException {
    Supplier<TlsSettings.Contents> tls =
        context
            .findCertificate()
            .<Supplier<TlsSettings.Contents>>map(certificate -> certificate::getContents)
            .orElse(null);
    while (true) {
      gate.waitUntilPassed();
      boolean hasResigned;
      // The member closes first, because a hung disk can block either.
      try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
          ConsensusEngine.Member running =
              engine.startMember(ensemble, tls, listensOnAllAddresses)) {
        member = running;
        long intervalSeconds = FILE_CLEANUP_INTERVAL.toSeconds();
        var _ =
            timer.scheduleWithFixedDelay(
                Shutdown.reportFailures(this::deleteOldFiles),
                intervalSeconds,
                intervalSeconds,
                TimeUnit.SECONDS);
        hasResigned = runUntilExcluded(running);
        member = null;
      } finally {
        member = null;
      }
      if (hasResigned) {
        waitForSuccessor();
      }
    }
  }

  /** A member that rejoined at once could win the election again. */
  private void waitForSuccessor() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + SUCCESSOR_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0
        && peers.getCoordinators().stream()
            .noneMatch(status -> status.role() == CoordinatorRole.LEADER)) {
      Thread.sleep(TERM_RETRY_DELAY);
    }
  }

  /**
   * Returns if the others have elected a leader that this member must refuse. That happens when the
   * gate skipped epochs for a missing member, which then came back and formed a quorum first. Also
   * returns if its database has become unreadable, or if it resigns as the leader.
   *
   * @return whether it has resigned
   */
  private boolean runUntilExcluded(ConsensusEngine.Member running)
      throws IOException, InterruptedException {
    long lastCheckNanos = System.nanoTime();
    Optional<CoordinatorAddress> loggedLeader = Optional.empty();
    while (!gate.isDiskDamaged()) {
      if (!running.isRunning()) {
        throw new IOException("A thread of the ZooKeeper member has ended");
      }
      Optional<CoordinatorAddress> leader = running.findLeader();
      if (!leader.equals(loggedLeader)) {
        LOG.info(leader.map(found -> "The leader is " + found.id()).orElse("Lost the quorum"));
        loggedLeader = leader;
      }
      if (running.isLeader()) {
        ResignationCheck resignation =
            new ResignationCheck(
                peers::getCoordinators,
                context::findCertificateExpiry,
                () -> ResignationCheck.startDiskProbe(context.getDataDirectory()));
        runTerm(running, resignation);
        if (resignation.findReason() != null) {
          LOG.warn(
              "Leaving the ensemble so that another coordinator leads: {}",
              resignation.findReason());
          return true;
        }
      }
      if (leader.isPresent()) {
        lastCheckNanos = System.nanoTime();
      } else if (System.nanoTime() - lastCheckNanos > EXCLUSION_CHECK_INTERVAL.toNanos()) {
        running.resetElectionConnections();
        if (gate.hasLeaderBelow(running.getAcceptedEpoch())) {
          LOG.warn("The leader's epoch is below this member's; passing the start gate again");
          return false;
        }
        lastCheckNanos = System.nanoTime();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    LOG.warn("This member's database is unreadable; passing the start gate again");
    return false;
  }

  private void runTerm(ConsensusEngine.Member running, ResignationCheck resignation)
      throws InterruptedException {
    try (StateStore store = running.startTerm()) {
      LeaderLoop loop =
          new LeaderLoop(
              configuration.getClusterId(),
              swapSettings,
              settings.ticketKeyPeriod(),
              store,
              metrics);
      loop.recordElection(ensemble.self().id());
      TableRecorder recorder = new TableRecorder(loop, bucket);
      BuildDeleter deleter = new BuildDeleter(loop, blobStore);
      BucketCleaner cleaner = new BucketCleaner(loop, blobStore, bucket, deleter);
      Thread.ofVirtual()
          .name("bucket-cleaner")
          .start(() ->
              cleaner.runUntilTermEnds(
                  settings.cleanupInterval(), settings.unpublishedBuildRetention()));
      Thread.ofVirtual().name("table-recorder").start(recorder::runUntilTermEnds);
      SwapLatencyRecorder swapLatency = new SwapLatencyRecorder(loop, history.getStore());
      Thread.ofVirtual().name("swap-latency").start(swapLatency::runUntilTermEnds);
      Thread.ofVirtual()
          .name("coordinator-poll")
          .start(new CoordinatorPoller(loop, this::fetchCoordinators)::runUntilTermEnds);
      Thread.ofVirtual().name("history-merge").start(history::mergePeerHistories);
      Thread.ofVirtual()
          .name("bucket-probe")
          .start(new BucketProbe(loop, blobStore)::runUntilTermEnds);
      Thread.ofVirtual()
          .name("resignation-check")
          .start(() -> resignation.runUntilTermEnds(loop::isEnded));
      Thread.ofVirtual()
          .name("bucket-access-check")
          .start(() -> resignation.runBucketChecksUntilTermEnds(loop::isEnded, bucketAccess));
      term =
          new LeaderTerm(
              loop,
              new PublishService(loop, blobStore, deleter),
              new BucketPurger(loop, blobStore, bucket, deleter),
              new SuppressionService(loop, blobStore),
              cleaner,
              recorder,
              swapLatency,
              new FleetTraffic(() -> System.nanoTime() / 1_000_000));
      LOG.info("Started the term of epoch {}", store.getEpoch());
      try (PublishRecordWriter records = new PublishRecordWriter(loop, bucket)) {
        loop.runCycles(
            () -> running.isLeader() && !gate.isDiskDamaged() && resignation.findReason() == null,
            records);
      }
    } catch (IOException e) {
      LOG.warn("The term ended: {}", Errors.describe(e));
    } catch (ConfigurationException e) {
      throw e;
    } catch (RuntimeException e) {
      LOG.error("The term failed; the next one starts from the committed state", e);
    } finally {
      term = null;
    }
    Thread.sleep(TERM_RETRY_DELAY);
  }

  /** A coordinator need not be able to reach its own address. */
  private List<CoordinatorStatus> fetchCoordinators() {
    return peers.getCoordinators().stream()
        .map(status -> status.id().equals(ensemble.self().id()) ? getStatus() : status)
        .toList();
  }

  private void deleteOldFiles() {
    try {
      engine.deleteOldFiles();
    } catch (IOException e) {
      LOG.warn("Cannot delete old ZooKeeper snapshots and logs: {}", Errors.describe(e));
    }
  }
}
