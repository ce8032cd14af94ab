import { createBadge, createElement, createTable, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatLatency, UNKNOWN } from "./format.js";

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

/** @param {ZoneSummary[]} latencies */
export function formatWorstP99(latencies) {
  const worst = findWorstZone(latencies);
  return worst?.window ? `${formatLatency(worst.window.p99_micros)} (${worst.zone})` : UNKNOWN;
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
 */
function createTableCells(table, latencies, isSelected) {
  const lowestActive = Math.min(...Object.values(table.active_versions));
  const served = table.versions.find(({ version }) => version === lowestActive);
  const isRolledBack = table.versions.at(-1)?.kind === "rollback";
  const activeClass = table.swap_failure || isRolledBack ? "warning" : "ok";
  const isSlow = (findWorstZone(latencies)?.window?.p99_micros ?? 0) > P99_LIMIT_MICROS;
  const staged = table.staged_build;
  return [
    [
      createElement(
        "button",
        { class: "link", "data-table": table.name, "aria-pressed": String(isSelected) },
        table.name,
      ),
      " ",
      table.dataset ? createBadge("inactive", `dataset ${table.dataset}`) : "",
      table.is_frozen ? createBadge("warning", "frozen") : "",
      isRolledBack ? createBadge("warning", "rolled back") : "",
      table.swap_failure
        ? createBadge("error", table.last_rejection ? "publish rejected" : "swap failed")
        : "",
    ],
    Object.entries(table.active_versions).map(([zone, version]) =>
      createBadge(version === lowestActive ? activeClass : "active", `${zone}: v${version}`),
    ),
    [createElement("code", {}, served?.build_id ?? UNKNOWN)],
    table.coverage.map(createCoverageBadge),
    [isSlow ? createBadge("error", formatWorstP99(latencies)) : formatWorstP99(latencies)],
    [formatHitRate(latencies.flatMap((summary) => summary.window ?? []))],
    [formatDuration(table.data_age_millis)],
    [formatCount(served?.record_count)],
    [formatBytes(served?.size_bytes)],
    [
      ...table.versions.map(createVersionBadge),
      staged
        ? createBadge("active", `${staged.is_ready ? "staged" : "staging"} ${staged.build_id}`)
        : "",
    ],
  ];
}

/** @param {LatencyPoint[]} points */
function formatHitRate(points) {
  const hitCount = points.reduce((sum, point) => sum + point.hit_count, 0);
  const answerCount = points.reduce((sum, point) => sum + point.absent_count, hitCount);
  return answerCount > 0 ? `${((100 * hitCount) / answerCount).toFixed(1)}%` : UNKNOWN;
}

/** @param {ZoneCoverage} coverage */
function createCoverageBadge(coverage) {
  const partitions = `${coverage.covered_partition_count}/${coverage.partition_count} partitions`;
  return coverage.min_replica_count === 0
    ? createBadge("error", `${coverage.zone}: ${partitions}`)
    : createBadge(
        coverage.min_replica_count > 1 ? "ok" : "inactive",
        `${coverage.zone}: ${coverage.min_replica_count}×`,
        `${partitions}, each with at least ${coverage.min_replica_count} serving replicas`,
      );
}

/** @param {VersionStatus} version */
export function createVersionBadge({ version, outcome, stage, kind, replacement }) {
  const state =
    replacement?.outcome ?? (outcome === "live" && stage !== "active" ? "replaced" : outcome);
  /** @type {Record<string, string>} */
  const classNames = { live: "ok", pending: "active", rejected: "error", rolled_back: "error" };
  const label = `v${version} ${state}${stage === "retained" ? ", retained" : ""}${kind === "publish" ? "" : ` (${kind})`}`;
  return createBadge(classNames[state] ?? "inactive", label.replaceAll("_", " "));
}
