import { createBadge, createElement, createTable, getElement, updateChildren } from "./dom.js";
import {
  formatBytes,
  formatCount,
  formatDuration,
  formatLatency,
  formatTime,
  formatZone,
  UNKNOWN,
} from "./format.js";

export const P90_LIMIT_MICROS = 2000;
export const P99_LIMIT_MICROS = 5000;
const COLUMNS = [
  "Table",
  "Active version",
  "Build",
  "Coverage",
  "Client p99",
  "Hit rate",
  "Data age",
  "Records",
  "Size",
  "Versions",
];

/**
 * @param {ClusterStatus} status
 * @param {ZoneSummary[]} latencies
 * @param {string | undefined} selectedName
 */
export function renderTables(status, latencies, selectedName) {
  const rows = [...status.tables]
    .sort((a, b) => (a.dataset ?? a.name).localeCompare(b.dataset ?? b.name))
    .map((table) =>
      createTableCells(
        table,
        latencies.filter((summary) => summary.table === table.name),
        table.name === selectedName,
        status.zones,
      ),
    );
  updateChildren(getElement("#tables"), [
    rows.length === 0
      ? createElement(
          "p",
          { class: "muted" },
          "No tables. Create one with: flipstore push TABLE FILE",
        )
      : createTable(COLUMNS, rows),
  ]);
}

/**
 * Renders only the tables' names, for a page that has no status yet.
 * @param {string[]} names
 * @param {string | undefined} selectedName
 */
export function renderTableLinks(names, selectedName) {
  updateChildren(getElement("#tables"), [
    createElement(
      "div",
      { class: "toolbar" },
      ...names.map((name) => createTableLink(name, name === selectedName)),
    ),
  ]);
}

/**
 * @param {string} name
 * @param {boolean} isSelected
 */
function createTableLink(name, isSelected) {
  return createElement(
    "button",
    { class: "link", "data-table": name, "aria-pressed": String(isSelected) },
    name,
  );
}

/** @param {ZoneSummary[]} latencies */
export function formatWorstP99(latencies) {
  const worst = findWorstZone(latencies);
  return worst?.window
    ? `${formatLatency(worst.window.p99_micros)} (${formatZone(worst.zone)})`
    : UNKNOWN;
}

/** @param {ZoneSummary[]} latencies */
function findWorstZone(latencies) {
  return [...latencies].sort(
    (a, b) => (b.window?.p99_micros ?? 0) - (a.window?.p99_micros ?? 0),
  )[0];
}

/**
 * @param {TableStatus} table
 * @param {ZoneSummary[]} latencies
 * @param {boolean} isSelected
 * @param {ZoneStatus[]} zones
 */
function createTableCells(table, latencies, isSelected, zones) {
  const lowestActive = Math.min(...Object.values(table.active_versions));
  const served = table.versions.find(({ version }) => version === lowestActive);
  const isRolledBack = table.versions.at(-1)?.kind === "rollback";
  const activeClass = table.swap_failure || isRolledBack ? "warning" : "ok";
  const isSlow = (findWorstZone(latencies)?.window?.p99_micros ?? 0) > P99_LIMIT_MICROS;

  return [
    [
      createTableLink(table.name, isSelected),
      " ",
      table.dataset ? createBadge("inactive", `dataset ${table.dataset}`) : "",
      table.is_frozen ? createBadge("warning", "frozen") : "",
      isRolledBack ? createBadge("warning", "rolled back") : "",
      table.swap_failure
        ? createBadge("error", table.last_rejection ? "publish rejected" : "swap failed")
        : "",
      ...createIncidentBadges(latencies),
    ],
    Object.entries(table.active_versions).map(([zone, version]) =>
      createBadge(version === lowestActive ? activeClass : "active", `${zone}: v${version}`),
    ),
    [createElement("code", {}, served?.build_id ?? UNKNOWN)],
    table.coverage.map((coverage) => createCoverageBadge(coverage, zones)),
    [isSlow ? createBadge("error", formatWorstP99(latencies)) : formatWorstP99(latencies)],
    [formatHitRate(latencies.flatMap((summary) => summary.window ?? []))],
    [formatDuration(table.data_age_millis)],
    [formatCount(served?.record_count)],
    [formatBytes(served?.size_bytes)],
    [
      ...table.versions.map(createVersionBadge),
      table.staged_build ? createStagedBadge(table.staged_build) : "",
    ],
  ];
}

/** @param {StagedBuildStatus} build */
function createStagedBadge({ build_id, is_ready, incomplete_zones }) {
  return is_ready && incomplete_zones.length > 0
    ? createBadge("warning", `staging, missing in zone ${incomplete_zones.join(", ")}`, build_id)
    : createBadge("active", `${is_ready ? "staged" : "staging"} ${build_id}`);
}

/**
 * Marks a table whose lookups failed or were slow at any time that its plots still show.
 * @param {ZoneSummary[]} latencies
 */
function createIncidentBadges(latencies) {
  const errorCount = latencies.reduce((sum, summary) => sum + summary.day_error_count, 0);
  const lastFailureMillis = Math.max(
    0,
    ...latencies.map((summary) => summary.last_failure?.start_at_millis ?? 0),
  );
  const [slowest] = latencies
    .flatMap((summary) => summary.slowest ?? [])
    .sort((a, b) => b.p99_micros - a.p99_micros);
  return [
    errorCount > 0
      ? createBadge(
          "error",
          `24 h: ${formatCount(errorCount)} failed`,
          `The last lookup failed at ${formatTime(lastFailureMillis)}`,
        )
      : "",
    slowest && slowest.p99_micros > P99_LIMIT_MICROS
      ? createBadge(
          "warning",
          `24 h: p99 ${formatLatency(slowest.p99_micros)}`,
          `The highest p99 was at ${formatTime(slowest.start_at_millis)}`,
        )
      : "",
  ];
}

/** @param {LatencyPoint[]} points */
function formatHitRate(points) {
  const hitCount = points.reduce((sum, point) => sum + point.hit_count, 0);
  const answerCount = points.reduce((sum, point) => sum + point.absent_count, hitCount);
  return answerCount > 0 ? `${((100 * hitCount) / answerCount).toFixed(1)}%` : UNKNOWN;
}

/**
 * @param {ZoneCoverage} coverage
 * @param {ZoneStatus[]} zones
 */
function createCoverageBadge(coverage, zones) {
  const state = zones.find(({ name }) => name === coverage.zone)?.state ?? "active";
  const partitions = `${coverage.covered_partition_count}/${coverage.partition_count} partitions`;
  if (state !== "active") {
    return createBadge("inactive", `${coverage.zone}: ${state}`, partitions);
  }
  return coverage.min_replica_count === 0
    ? createBadge("error", `${coverage.zone}: ${partitions}`)
    : createBadge(
        coverage.min_replica_count > 1 ? "ok" : "inactive",
        `${coverage.zone}: ${coverage.min_replica_count}×`,
        `${partitions}, each with at least ${coverage.min_replica_count} serving replicas`,
      );
}

/** @param {VersionStatus} status */
export function createVersionBadge(status) {
  const { version, outcome, stage, replacement } = status;
  const kind = status.is_suppression ? "suppression" : status.kind;
  const state =
    replacement?.outcome ?? (outcome === "live" && stage !== "active" ? "replaced" : outcome);
  /** @type {Record<string, string>} */
  const classNames = { live: "ok", pending: "active", rejected: "error", rolled_back: "error" };
  const label = `v${version} ${state}${stage === "retained" ? ", retained" : ""}${kind === "publish" ? "" : ` (${kind})`}`;
  return createBadge(classNames[state] ?? "inactive", label.replaceAll("_", " "));
}
