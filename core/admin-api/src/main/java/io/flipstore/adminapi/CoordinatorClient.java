package io.flipstore.adminapi;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.AdminException.Code;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.DrainRequest;
import io.flipstore.adminapi.admin.DropResult;
import io.flipstore.adminapi.admin.IdempotencyKey;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.PurgeRequest;
import io.flipstore.adminapi.admin.PurgeResult;
import io.flipstore.adminapi.admin.RestoreRequest;
import io.flipstore.adminapi.admin.RestoreResult;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.admin.StageRequest;
import io.flipstore.adminapi.admin.SuppressionRequest;
import io.flipstore.adminapi.admin.UnstageRequest;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatDelta;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.adminapi.heartbeat.LookupReportBatch;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.DatasetStatus;
import io.flipstore.adminapi.status.ProcessStatus;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.SuppressionStatus;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.TopDimension;
import io.flipstore.adminapi.status.TopReport;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client for the coordinator API. Thread-safe, and holds nothing that needs closing.
 *
 * <p>Every call finds the leader and throws {@link AdminException} on failure. All but {@link
 * #sendHeartbeat} retry through a failover. {@link SwapWaiter} adds the calls that poll.
 */
public final class CoordinatorClient {
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RESTORE_TIMEOUT = Duration.ofMinutes(5);

  private final ServiceClient client;
  private final List<CoordinatorAddress> coordinators;
  private final LeaderConnection connection;
  private final AtomicReference<@Nullable Heartbeat> answeredHeartbeat = new AtomicReference<>();
  private final Duration retryTimeout;

  private CoordinatorClient(Configuration configuration, Duration retryTimeout) {
    client = new ServiceClient(configuration);
    coordinators = configuration.getCoordinators();
    connection = new LeaderConnection(client, coordinators);
    this.retryTimeout = retryTimeout;
  }

  public static CoordinatorClient create(Configuration configuration) {
    return create(configuration, FAILOVER_TIMEOUT);
  }

  /** Creates a client whose calls wait for a leader for {@code retryTimeout}, which may be zero. */
  public static CoordinatorClient create(Configuration configuration, Duration retryTimeout) {
    return new CoordinatorClient(configuration, retryTimeout);
  }

  /**
   * Tries each coordinator once, with only the changes since the last answered heartbeat if the
   * leader still has that one. The caller retries with a new heartbeat.
   */
  public HeartbeatResponse sendHeartbeat(Heartbeat heartbeat) {
    Heartbeat base = answeredHeartbeat.getAndSet(null);
    HeartbeatDelta delta = base == null ? null : HeartbeatDelta.computeDelta(base, heartbeat);
    HeartbeatResponse response = delta == null ? null : sendDelta(delta);
    if (response == null) {
      response = postHeartbeat(CoordinatorApi.HEARTBEAT_PATH, heartbeat);
    }
    answeredHeartbeat.set(heartbeat);
    return response;
  }

  /** Returns null if the leader refuses {@code delta}. */
  private @Nullable HeartbeatResponse sendDelta(HeartbeatDelta delta) {
    try {
      return postHeartbeat(CoordinatorApi.HEARTBEAT_DELTA_PATH, delta);
    } catch (AdminException e) {
      if (e.getCode() == AdminException.Code.UNAVAILABLE) {
        throw e;
      }
      return null;
    }
  }

  private HeartbeatResponse postHeartbeat(String path, Object body) {
    try {
      return HeartbeatResponseCodec.decodeResponse(
          connection.sendRequest(path, body, Duration.ZERO));
    } catch (IOException e) {
      throw createInvalidResponseError(HeartbeatResponse.class, e);
    }
  }

  /** Sends {@code batch} once to every coordinator, and returns whether any of them answered. */
  public boolean sendLookupReports(LookupReportBatch batch) {
    return coordinators.stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, coordinators.size()),
                coordinator -> postLookupReports(coordinator, batch)))
        .toList()
        .contains(true);
  }

  private boolean postLookupReports(CoordinatorAddress coordinator, LookupReportBatch batch) {
    String path = CoordinatorApi.addVersion(CoordinatorApi.LOOKUP_REPORTS_PATH);
    try {
      client.sendRequest("POST", coordinator.address(), path, batch, PROBE_TIMEOUT);
      return true;
    } catch (HttpException e) {
      return true; // It would refuse a retry too.
    } catch (IOException e) {
      return false;
    }
  }

  public ClusterStatus getStatus() {
    return callLeader(CoordinatorApi.STATUS_PATH, null, ClusterStatus.class);
  }

  /** Returns the busiest of the last minute. Keys need the admin right. */
  public TopReport getTop(TopDimension by) {
    return callLeader(CoordinatorApi.TOP_PATH + by, null, TopReport.class);
  }

  /** Returns the table with its version history. */
  public TableStatus getTableStatus(String table) {
    return callLeader(getTablePath(table), null, TableStatus.class);
  }

  public VersionStatus getVersionStatus(String table, long version) {
    return callLeader(getTablePath(table) + "/versions/" + version, null, VersionStatus.class);
  }

  public ServerStatus getServerStatus(String serverId) {
    return callLeader(getServerPath(serverId), null, ServerStatus.class);
  }

  /** Asks every coordinator for its role. Works without a leader. */
  public List<CoordinatorStatus> getCoordinators() {
    return coordinators.stream()
        .gather(Gatherers.mapConcurrent(Math.max(1, coordinators.size()), this::probeCoordinator))
        .toList();
  }

  /** Sends the request once. {@link SwapWaiter#publish} repeats it until it is decided. */
  public PublishResult requestPublish(PublishRequest request) {
    return callWithChange(CoordinatorApi.PUBLISH_PATH, request, PublishResult.class);
  }

  /** Sends the request once. {@link SwapWaiter#waitForDecision} repeats it until it is decided. */
  public PublishResult requestDatasetPublish(DatasetPublishRequest request) {
    return callWithChange(CoordinatorApi.PUBLISH_DATASET_PATH, request, PublishResult.class);
  }

  /** Creates or extends a dataset. Repeat the call while the result has a wait reason. */
  public DatasetStatus createDataset(DatasetDefinition definition) {
    return callWithChange(CoordinatorApi.CREATE_DATASET_PATH, definition, DatasetStatus.class);
  }

  /** Sends the request once. {@link SwapWaiter#waitForDecision} repeats it until it is decided. */
  public PublishResult requestStage(StageRequest request) {
    return callWithChange(CoordinatorApi.STAGE_PATH, request, PublishResult.class);
  }

  /** Removes the build from the servers if it is the table's staged build. */
  public void unstageBuild(String table, BuildId buildId) {
    connection.sendChange(
        getTablePath(table) + "/unstage", new UnstageRequest(buildId), retryTimeout);
  }

  /** Returns the dataset that {@code dataset create} gave this name, if there is one. */
  public Optional<DatasetDefinition> findDataset(String name) {
    try {
      return Optional.of(
          callLeader(
              CoordinatorApi.DATASETS_PATH + Limits.checkTableName(name),
              null,
              DatasetDefinition.class));
    } catch (AdminException e) {
      if (e.getCode() == Code.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Like {@link #requestDryRun}, for {@link #requestDatasetPublish}. */
  public Optional<PublishResult> requestDatasetDryRun(DatasetPublishRequest request) {
    return findResult(CoordinatorApi.DATASET_DRY_RUN_PATH, request);
  }

  /** Returns what {@link #requestPublish} would answer, or empty while the bucket is being read. */
  public Optional<PublishResult> requestDryRun(PublishRequest request) {
    return findResult(CoordinatorApi.DRY_RUN_PATH, request);
  }

  /** Sends the request once. {@link SwapWaiter#rollBack} repeats it until it is decided. */
  public PublishResult requestRollback(RollbackRequest request) {
    return callWithChange(CoordinatorApi.ROLLBACK_PATH, request, PublishResult.class);
  }

  /** Returns the earlier publish that has {@code key}. */
  public Optional<PublishResult> findPublish(IdempotencyKey key) {
    return findResult(CoordinatorApi.FIND_PUBLISH_PATH, key);
  }

  public void setFrozen(String table, boolean isFrozen) {
    sendCommand(getTablePath(table) + (isFrozen ? "/freeze" : "/unfreeze"));
  }

  /** Sets the policy fields in {@code changes}, by their JSON names, and returns the new policy. */
  public TablePolicy updatePolicy(String table, Map<String, Object> changes) {
    return callWithChange(getTablePath(table) + "/policy", changes, TablePolicy.class);
  }

  /** Drops the table. Poll {@link #getDropResult} while servers are pending. */
  public DropResult dropTable(String table) {
    return callWithChange(getTablePath(table) + "/drop", Map.of(), DropResult.class);
  }

  /** Returns how far the table's last drop has reached the servers. */
  public DropResult getDropResult(String table) {
    return callLeader(getTablePath(table) + "/drop", null, DropResult.class);
  }

  /**
   * Suppresses keys or, with {@code isRemoval}, unsuppresses them. Poll {@link
   * #getSuppressionStatus} while there is a wait reason.
   */
  public SuppressionStatus changeSuppressionList(
      String table, SuppressionRequest request, boolean isRemoval) {
    return callWithChange(
        getTablePath(table) + (isRemoval ? "/unsuppress" : "/suppress"),
        request,
        SuppressionStatus.class);
  }

  /** Returns how far the list with {@code sequence} has come. 0 only asks for the newest list. */
  public SuppressionStatus getSuppressionStatus(String table, long sequence) {
    return callLeader(
        getTablePath(table) + "/suppression/" + sequence, null, SuppressionStatus.class);
  }

  /** Bars rollback to the builds that are not served, and starts deleting them everywhere. */
  public PurgeResult purgeTable(String table, boolean isForced) {
    return purgeTable(table, new PurgeRequest(isForced));
  }

  public PurgeResult purgeTable(String table, PurgeRequest request) {
    return callWithChange(getTablePath(table) + "/purge", request, PurgeResult.class);
  }

  /**
   * Deletes the table's purged builds and its old unpublished builds from the bucket. Repeat the
   * call until {@link PurgeResult#isBucketPurged()}.
   */
  public PurgeResult purgeBucket(String table) {
    return callWithChange(getTablePath(table) + "/purge-bucket", Map.of(), PurgeResult.class);
  }

  public void drainServer(String serverId) {
    sendCommand(getServerPath(serverId) + "/drain");
  }

  /** Drains all of the servers or none. A leader of release 0.4.0 accepts only one. */
  public void drainServers(DrainRequest request) {
    if (request.serverIds().size() == 1) {
      drainServer(request.serverIds().getFirst());
    } else {
      connection.sendChange(CoordinatorApi.DRAIN_PATH, request, retryTimeout);
    }
  }

  public void undrainServer(String serverId) {
    sendCommand(getServerPath(serverId) + "/undrain");
  }

  public void decommissionServer(String serverId) {
    sendCommand(getServerPath(serverId) + "/decommission");
  }

  /** Starts the removal of a zone, which {@link #getStatus} lists until it has finished. */
  public void removeZone(String zone) {
    sendCommand(CoordinatorApi.ZONES_PATH + Limits.checkName("zone", zone) + "/remove");
  }

  /** Raises the feature level to the highest that the leader supports, and returns it. */
  public int finalizeUpgrade() {
    sendCommand(CoordinatorApi.FINALIZE_UPGRADE_PATH);
    return getStatus().featureLevel();
  }

  /** States that the disk of a decommissioned server holds no more data. */
  public void markDiskErased(String serverId) {
    sendCommand(getServerPath(serverId) + "/disk-erased");
  }

  /**
   * States that the data directories that a member had before its current one hold no more data.
   */
  public void markPreviousDisksErased(String serverId) {
    sendCommand(getServerPath(serverId) + "/previous-disks-erased");
  }

  /** Rebuilds the cluster's state on the gated coordinator at {@code address}. */
  public RestoreResult restoreCluster(String address, RestoreRequest request) {
    String path = CoordinatorApi.addVersion(CoordinatorApi.RESTORE_PATH);
    try {
      return client.postJson(address, path, request, RestoreResult.class, RESTORE_TIMEOUT);
    } catch (IOException e) {
      throw new AdminException(
          Code.UNAVAILABLE, "No answer from coordinator " + address + ": " + Errors.describe(e));
    } catch (HttpException e) {
      throw AdminException.fromHttpException(e);
    }
  }

  private CoordinatorStatus probeCoordinator(CoordinatorAddress coordinator) {
    String path = CoordinatorApi.addVersion(CoordinatorApi.COORDINATOR_PATH);
    try {
      CoordinatorStatus status =
          client.getJson(coordinator.address(), path, CoordinatorStatus.class, PROBE_TIMEOUT);
      // The coordinator may know itself by an address that this process cannot reach.
      return new CoordinatorStatus(
          status.id(), coordinator.address(), status.role(), status.reason(), status.process());
    } catch (IOException | HttpException e) {
      return new CoordinatorStatus(
          coordinator.id(),
          coordinator.address(),
          CoordinatorRole.UNREACHABLE,
          Errors.describe(e),
          ProcessStatus.UNKNOWN);
    }
  }

  private Optional<PublishResult> findResult(String path, Object request) {
    return Optional.of(connection.sendRequest(path, request, retryTimeout))
        .filter(response -> response.length > 0)
        .map(response -> parseResponse(response, PublishResult.class));
  }

  private void sendCommand(String path) {
    connection.sendChange(path, Map.of(), retryTimeout);
  }

  private <T> T callWithChange(String path, Object request, Class<T> responseType) {
    return parseResponse(connection.sendChange(path, request, retryTimeout), responseType);
  }

  private <T> T callLeader(String path, @Nullable Object request, Class<T> responseType) {
    return parseResponse(connection.sendRequest(path, request, retryTimeout), responseType);
  }

  private static <T> T parseResponse(byte[] response, Class<T> type) {
    try {
      return Json.parse(response, type);
    } catch (IOException e) {
      throw createInvalidResponseError(type, e);
    }
  }

  private static AdminException createInvalidResponseError(Class<?> type, IOException cause) {
    return new AdminException(
        Code.INTERNAL_ERROR,
        "The coordinator sent an invalid " + type.getSimpleName() + ": " + Errors.describe(cause));
  }

  private static String getTablePath(String table) {
    return CoordinatorApi.TABLES_PATH + Limits.checkTableName(table);
  }

  private static String getServerPath(String serverId) {
    return CoordinatorApi.SERVERS_PATH + Limits.checkName("server id", serverId);
  }
}
