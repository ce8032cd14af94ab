package io.flipstore.adminapi;

import java.time.Duration;

/** The names that {@link CoordinatorClient} and the coordinator's HTTP routes share. */
public final class CoordinatorApi {
  /** Grows with each incompatible change of a message. Adding a field is compatible. */
  public static final int VERSION = 1;

  /** The query parameter in which a caller states the {@link #VERSION} that it was built with. */
  public static final String VERSION_PARAMETER = "api_version";

  /** The query parameter that asks a follower to relay a heartbeat to the leader. */
  public static final String RELAY_PARAMETER = "relay";

  /** The error code of a follower's answer. Its {@link #LEADER_DETAIL} is the leader's id. */
  public static final String NOT_LEADER_CODE = "not_leader";

  public static final String LEADER_DETAIL = "leader_id";

  /** The detail that marks an {@code unavailable} error as the leader's own. 0.4.0 omits it. */
  public static final String IS_LEADER_DETAIL = "is_leader";

  /** The query parameter that is equal in all copies of one changing request. */
  public static final String REQUEST_ID_PARAMETER = "request_id";

  /** The query parameter, and the detail of {@link #TICKET_REQUIRED_CODE}, that holds a ticket. */
  public static final String TICKET_PARAMETER = "ticket";

  /** The error code that asks the caller to send its request again with the enclosed ticket. */
  public static final String TICKET_REQUIRED_CODE = "ticket_required";

  /** How long after the leader has issued a ticket its request can take effect. */
  public static final Duration TICKET_LIFETIME = Duration.ofSeconds(5);

  public static final String HEARTBEAT_PATH = "/v1/heartbeat";
  public static final String HEARTBEAT_DELTA_PATH = "/v1/heartbeat/delta";
  public static final String LOOKUP_REPORTS_PATH = "/v1/lookup-reports";
  public static final String STATUS_PATH = "/v1/status";
  public static final String TOP_PATH = "/v1/top/";
  public static final String COORDINATOR_PATH = "/v1/coordinator";
  public static final String COORDINATORS_PATH = "/v1/coordinators";
  public static final String PUBLISH_PATH = "/v1/publish";
  public static final String DRY_RUN_PATH = "/v1/publish/dry-run";
  public static final String FIND_PUBLISH_PATH = "/v1/publish/find";
  public static final String ROLLBACK_PATH = "/v1/rollback";
  public static final String STAGE_PATH = "/v1/stage";
  public static final String CREATE_DATASET_PATH = "/v1/datasets/create";
  public static final String PUBLISH_DATASET_PATH = "/v1/datasets/publish";
  public static final String DATASET_DRY_RUN_PATH = "/v1/datasets/publish/dry-run";
  public static final String DATASETS_PATH = "/v1/datasets/";
  public static final String DRAIN_PATH = "/v1/drain";
  public static final String FINALIZE_UPGRADE_PATH = "/v1/finalize-upgrade";
  public static final String RESTORE_PATH = "/v1/restore";
  public static final String TABLES_PATH = "/v1/tables/";
  public static final String SERVERS_PATH = "/v1/servers/";
  public static final String ZONES_PATH = "/v1/zones/";

  private CoordinatorApi() {}

  /** Returns {@code path} with the query that states this release's API version. */
  public static String addVersion(String path) {
    return path + "?" + VERSION_PARAMETER + "=" + VERSION;
  }
}
