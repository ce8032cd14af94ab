// The fields of io.flipstore.adminapi.status that the console reads. For the type checker only.

interface Sample {
  status: ClusterStatus;
  timeMillis: number;
}

type ConnectionState = "connected" | "leaderless" | "disconnected";

interface ClusterStatus {
  bucket_problem: string | null;
  cluster_id: string;
  is_repair_suspended: boolean;
  zones: ZoneStatus[];
  tables: TableStatus[];
  servers: ServerStatus[];
  waiting_publishes: { table: string; phase?: string | null; reason: string | null }[];
  events: ClusterEvent[];
}

interface ClusterEvent {
  occurred_at_millis: number;
  is_warning: boolean;
  is_recovery: boolean;
  message: string;
}

interface CoordinatorStatus {
  id: string;
  address: string;
  role: string;
}

interface ZoneStatus {
  name: string;
  is_reachable: boolean;
  server_count: number;
  live_server_count: number;
  awaited_server_count: number;
  missing_copy_count: number;
  transfer_group: number | null;
  state: "filling" | "active" | "leaving";
  wait_reason: string | null;
}

interface TopReport {
  by: string;
  window_seconds: number;
  recent_keys_per_second: number;
  rows: {
    name: string;
    encoding: string | null;
    table: string | null;
    keys_per_second: number;
    recent_keys_per_second: number;
    refused_keys_per_second: number;
  }[];
}

interface TableStatus {
  name: string;
  dataset: string | null;
  staged_build: StagedBuildStatus | null;
  last_rejection: object | null;
  swap_failure: string | null;
  is_frozen: boolean;
  active_versions: Record<string, number>;
  data_age_millis: number | null;
  coverage: ZoneCoverage[];
  versions: VersionStatus[];
}

interface ZoneCoverage {
  zone: string;
  partition_count: number;
  covered_partition_count: number;
  min_replica_count: number;
}

interface ZoneProgress {
  zone: string;
  is_active: boolean;
  downloaded_bytes: number;
  total_bytes: number;
  covered_partition_count: number;
}

interface VersionStatus {
  lease_remaining_millis: number | null;
  table: string;
  version: number;
  build_id: string;
  kind: string;
  is_suppression: boolean;
  stage: "reserved" | "staging" | "active" | "retained" | "removed";
  outcome: "pending" | "live" | "rejected" | "rolled_back" | "superseded";
  phase?: string | null;
  reason: string | null;
  record_count: number;
  changes?: {
    against_build_id: string;
    added_count: number;
    removed_count: number;
    changed_count: number;
  } | null;
  size_bytes: number;
  partition_count: number;
  dataset: string | null;
  replacement: { outcome: string; reason: string } | null;
  stall: { reason: string; action: string; action_remaining_millis: number } | null;
  latency: { before: WorstLatency | null; during: WorstLatency | null } | null;
  timings: {
    published_at_millis: number | null;
    finished_at_millis: number | null;
    deadline_remaining_millis: number | null;
    estimated_remaining_millis: number | null;
  };
  zones: ZoneProgress[];
  blockers: SwapBlocker[];
}

interface StagedBuildStatus {
  table: string;
  build_id: string;
  is_ready: boolean;
  incomplete_zones: string[];
  zones: ZoneProgress[];
  blockers: SwapBlocker[];
}

interface SwapBlocker {
  server_id: string;
  remaining_bytes: number;
  is_faulty: boolean;
  is_progress_unknown: boolean;
  reason: string;
}

interface WorstLatency {
  p90_micros: number;
  p99_micros: number;
  zone: string;
  error_count: number;
}

interface ServerStatus {
  id: string;
  zone: string;
  group: number;
  lookup_address: string;
  health: "serving" | "draining" | "drained" | "stopping" | "unavailable" | "lost";
  heartbeat_age_millis: number | null;
  assigned_bytes: number;
  pending_bytes: number;
  is_straggler: boolean;
  lease_remaining_millis: number | null;
  resources: ServerResources | null;
  problems: string[];
  fallbacks: string[];
  process: { software_version: string };
}

interface ServerResources {
  disk_free_bytes: number;
  downloaded_bytes: number;
  lookup_count: number;
  read_latency_p99_micros: number;
}
