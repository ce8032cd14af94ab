package io.flipstore.coordinator.gate;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.RestoreRequest;
import io.flipstore.adminapi.admin.RestoreResult;
import io.flipstore.coordinator.bucket.BackgroundCalls;
import io.flipstore.coordinator.bucket.BucketWitness;
import io.flipstore.coordinator.bucket.BucketWitness.HighestCommit;
import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.coordinator.ensemble.DiskImage;
import io.flipstore.coordinator.ensemble.DiskSummary;
import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator from voting until its disk is known to be up to date. Thread-safe.
 *
 * <p>A running member that cannot read its database for a starting one stops voting, and passes the
 * gate again.
 *
 * <p>Until a leader has compared its state with the bucket, both that state and the routing name
 * the last revision of the disks that it started from. If the bucket has a later snapshot, the gate
 * stays closed at the next start of all coordinators, so that a restore can run.
 *
 * @see GateDecision
 */
public final class StartGate {
  public static final String REPORT_PATH = "/v1/member/report";
  public static final String IMAGE_PATH = "/v1/member/image";

  private static final Logger LOG = LoggerFactory.getLogger(StartGate.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration IMAGE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_ROUND_INTERVAL = Duration.ofSeconds(2);
  private static final Duration BUCKET_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_READ_ATTEMPTS = 3;

  private final Ensemble ensemble;
  private final ConsensusEngine engine;
  private final ServiceClient client;
  private final BucketWitness bucket;
  private final ServerWitnesses servers;
  private final boolean ignoresMissingWitnesses;
  private final ClusterState initialState;
  private final BackgroundCalls<String, HighestCommit> bucketReads =
      new BackgroundCalls<>(Duration.ZERO);
  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final Set<CoordinatorAddress> stoppedPeers = ConcurrentHashMap.newKeySet();
  private volatile String waitReason = "it is starting";

  /** The last answer of the bucket, which still counts while a later read is slow or fails. */
  private volatile HighestCommit bucketCommit = new HighestCommit(0, 0);

  private volatile long startNanos = System.nanoTime();
  private volatile boolean isPassed;
  private volatile boolean isDiskDamaged;

  public StartGate(
      Configuration configuration,
      Ensemble ensemble,
      ConsensusEngine engine,
      BucketWitness bucket,
      boolean ignoresMissingWitnesses,
      int initialFeatureLevel) {
    initialState =
        new ClusterState(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            ControlRecord.EMPTY.raiseFeatureLevel(initialFeatureLevel));
    this.ignoresMissingWitnesses = ignoresMissingWitnesses;
    this.ensemble = ensemble;
    this.engine = engine;
    this.bucket = bucket;
    client = new ServiceClient(configuration);
    servers = new ServerWitnesses(configuration);
  }

  /** Blocks until the disk of the stopped member holds every committed write. */
  public void waitUntilPassed() throws InterruptedException {
    isPassed = false;
    startNanos = System.nanoTime();
    for (int round = 0; !runRound(); round++) {
      Thread.sleep(
          Math.min(ROUND_INTERVAL.toMillis() * (1 + round / 10), MAX_ROUND_INTERVAL.toMillis()));
    }
    isDiskDamaged = false;
  }

  /**
   * Returns whether the running member's database is unreadable, so that it must pass the gate
   * again.
   */
  public boolean isDiskDamaged() {
    return isDiskDamaged;
  }

  /**
   * Returns whether most members refuse connections or have names that do not resolve. A timeout or
   * a TLS failure does not count: the others may then be running, and a rolling restart must stop.
   */
  public boolean isMajorityStopped() {
    return stoppedPeers.size() * 2 > ensemble.members().size();
  }

  public String getWaitReason() {
    return waitReason;
  }

  /** Reads this member's disk. A stopped member reports an unreadable one as empty. */
  public MemberReport createReport(boolean isLeader) throws IOException {
    DiskSummary summary = DiskSummary.EMPTY;
    try {
      summary = readSummary();
    } catch (IOException e) {
      if (isPassed) {
        isDiskDamaged = true;
        throw e;
      }
      errorLog.warn("Treating the unreadable database as empty: " + Errors.describe(e));
    }
    return new MemberReport(ensemble.self(), isLeader, summary);
  }

  public DiskImage readImage() throws IOException {
    return engine
        .readImage()
        .orElseThrow(() -> new IOException("This coordinator has no database"));
  }

  /** Returns whether the other members have a leader whose epoch is below {@code epoch}. */
  public boolean hasLeaderBelow(long epoch) {
    return fetchPeerReports().stream()
        .anyMatch(report -> report.isLeader() && report.disk().currentEpoch() < epoch);
  }

  /** Replaces this member's disk with a state rebuilt from the bucket and the servers. */
  public synchronized RestoreResult restoreCluster(RestoreRequest request) throws IOException {
    List<MemberReport> reports = collectReports();
    if (isPassed || evaluateReports(reports) instanceof GateDecision.Join) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "The coordinators' state is intact, and needs no restore. If other commands report that it is out of date, stop all coordinators, start them and repeat the restore");
    }
    if (reports.size() * 2 <= ensemble.members().size()) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "A restore needs a majority of the coordinators running, but only %d of %d answer"
              .formatted(reports.size(), ensemble.members().size()));
    }
    RestoredState restored =
        RestoredState.rebuildState(
            request, bucket, servers, GateDecision.findNewest(reports).disk(), engine);
    ServerWitnesses.Responses responses = restored.responses();
    long epoch = Math.max(restored.highestEpoch(), GateDecision.getHighestEpoch(reports));
    DiskImage image = engine.createImage(restored.state(), epoch + ConsensusEngine.EPOCH_SKIP);
    bucket.writeRestoredState(restored.state(), image.summary().zxid(), image.summary().revision());
    engine.installImage(image);
    restored.warnings().forEach(LOG::warn);
    LOG.warn("Restored tables {} from the bucket and the servers", restored.getTableNames());
    return new RestoreResult(
        ensemble.self().id(),
        responses.answeredIds().size(),
        responses.serverCount(),
        restored.getTableNames(),
        restored.unreadableObjects(),
        restored.warnings());
  }

  /** Retries, because a running member may delete a file during the read. */
  private DiskSummary readSummary() throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return engine.readImage().map(DiskImage::summary).orElse(DiskSummary.EMPTY);
      } catch (IOException e) {
        if (attempt == MAX_READ_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private synchronized boolean runRound() {
    try {
      List<MemberReport> reports = collectReports();
      switch (evaluateReports(reports)) {
        case GateDecision.Wait wait -> setWaitReason(wait.reason());
        case GateDecision.Join join -> {
          DiskSummary summary = catchUp(reports.getFirst().disk(), join.source());
          engine.setEpochs(summary.currentEpoch(), join.acceptedEpoch());
          LOG.info("Passed the start gate: {}", join.reason());
          isPassed = true;
        }
      }
    } catch (IOException | HttpException e) {
      setWaitReason("catching up failed: " + Errors.describe(e));
    }
    return isPassed;
  }

  private GateDecision evaluateReports(List<MemberReport> reports) {
    return GateDecision.evaluateReports(ensemble.members().size(), reports, this::collectWitnesses);
  }

  private DiskSummary catchUp(DiskSummary local, MemberReport source) throws IOException {
    if (!local.isEmpty() && DiskSummary.HISTORY_ORDER.compare(local, source.disk()) == 0) {
      return local;
    }
    DiskImage image =
        source.disk().isEmpty()
            ? engine.createImage(initialState, 0)
            : fetchFromPeer(source.member(), IMAGE_PATH, DiskImage.class, IMAGE_TIMEOUT);
    if (DiskSummary.HISTORY_ORDER.compare(image.summary(), source.disk()) < 0) {
      throw new IOException("The disk of " + source.member().id() + " is older than its report");
    }
    engine.installImage(image);
    return image.summary();
  }

  private WitnessReport collectWitnesses(DiskSummary newest) {
    WitnessReport report = readWitnesses(newest);
    if (report.bucketFailure() != null) {
      errorLog.warn("Publishes will wait, because " + report.bucketFailure());
    }
    if (!ignoresMissingWitnesses || newest.isEmpty()) {
      return report;
    }
    errorLog.warn("coordinator.start_without_witnesses is set, so missing witnesses are ignored");
    return new WitnessReport(
        report.zxid(),
        report.revision(),
        null,
        null,
        report.hasMissingServers() || report.bucketFailure() != null);
  }

  private WitnessReport readWitnesses(DiskSummary newest) {
    ServerWitnesses.Responses responses = servers.queryServers(newest);
    long revision = responses.routing().revision();
    String waitReason = responses.hasMajority() ? null : responses.describeAnswers();
    String bucketFailure = "the blob store has not answered";
    try {
      Optional<HighestCommit> commit = bucketReads.pollResult("zxid", bucket::readHighestCommit);
      if (commit.isPresent()) {
        bucketCommit = commit.get();
        bucketFailure = null;
      }
    } catch (AdminException e) {
      bucketFailure = "the bucket cannot be checked. " + e.getMessage();
      if (e.getCode() == AdminException.Code.REJECTED) {
        waitReason = bucketFailure;
      }
    }
    if (newest.hasSkippedSnapshot(bucketCommit.revision())) {
      // The leader that started without the bucket has raised the disk's zxid above the bucket's.
      waitReason =
          "the bucket records a change that they lack. Run 'flipstore coordinator restore'";
    }
    if (waitReason == null && System.nanoTime() - startNanos < BUCKET_TIMEOUT.toNanos()) {
      waitReason = bucketFailure;
    }
    return new WitnessReport(
        bucketCommit.zxid(), revision, waitReason, bucketFailure, responses.hasMissingServers());
  }

  /** Returns this member's report, followed by those of the peers that answer. */
  private List<MemberReport> collectReports() throws IOException {
    return Stream.concat(Stream.of(createReport(false)), fetchPeerReports().stream()).toList();
  }

  private List<MemberReport> fetchPeerReports() {
    return ensemble.members().stream()
        .filter(member -> !member.equals(ensemble.self()))
        .gather(Gatherers.mapConcurrent(ensemble.members().size(), this::fetchReport))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<MemberReport> fetchReport(CoordinatorAddress peer) {
    boolean isStopped = false;
    try {
      MemberReport report = fetchFromPeer(peer, REPORT_PATH, MemberReport.class, REQUEST_TIMEOUT);
      if (report.member().id().equals(peer.id())) {
        return Optional.of(new MemberReport(peer, report.isLeader(), report.disk()));
      }
      errorLog.warn("Expected " + peer + ", but " + report.member().id() + " answered");
    } catch (HttpException e) {
      errorLog.warn("Coordinator " + peer.id() + " sent no report: " + e.getMessage());
    } catch (IOException e) {
      LOG.debug("Coordinator {} does not answer: {}", peer.id(), Errors.describe(e));
      isStopped = e instanceof ConnectException || e instanceof UnknownHostException;
    } finally {
      if (isStopped) {
        stoppedPeers.add(peer);
      } else {
        stoppedPeers.remove(peer);
      }
    }
    return Optional.empty();
  }

  private <T> T fetchFromPeer(CoordinatorAddress peer, String path, Class<T> type, Duration timeout)
      throws IOException {
    String target = CoordinatorApi.addVersion(path) + "&" + FeatureLevels.QUERY;
    return client.getJson(peer.address(), target, type, timeout);
  }

  private void setWaitReason(String reason) {
    waitReason = reason;
    errorLog.warn("Not voting yet: " + reason);
  }
}
