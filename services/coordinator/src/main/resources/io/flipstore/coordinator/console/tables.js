import { createBadge, createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";

const COLUMNS = ["Table", "Active version", "Coverage", "Data age", "Records", "Size", "Versions"];

/** @param {ClusterStatus} status */
export function renderTables(status) {
  const header = createElement("tr", {}, ...COLUMNS.map((name) => createElement("th", {}, name)));
  updateChildren(getElement("#tables"), [
    status.tables.length === 0
      ? createElement(
          "p",
          { class: "muted" },
          "No tables. Create one with: flipstore push TABLE FILE",
        )
      : createElement("table", {}, header, ...status.tables.map(createTableRow)),
  ]);
  const versions = status.tables.flatMap((table) => table.versions);
  updateChildren(getElement("#swaps"), [
    ...versions.filter((version) => version.outcome === "pending").map(createSwapPanel),
    ...status.waiting_publishes.map(({ table, reason }) =>
      createElement("p", { class: "panel" }, `A publish of ${table} is waiting: ${reason}`),
    ),
  ]);
}

/** @param {TableStatus} table */
function createTableRow(table) {
  const lowestActive = Math.min(...Object.values(table.active_versions));
  const served = table.versions.find(({ version }) => version === lowestActive);
  const cells = [
    [
      createElement("strong", {}, `${table.name} `),
      table.is_frozen ? createBadge("warning", "frozen") : "",
      table.dataset ? createBadge("inactive", `dataset ${table.dataset}`) : "",
    ],
    Object.entries(table.active_versions).map(([zone, version]) =>
      createBadge(version === lowestActive ? "ok" : "active", `${zone}: v${version}`),
    ),
    table.coverage.map(createCoverageBadge),
    [formatDuration(table.data_age_millis)],
    [formatCount(served?.record_count)],
    [formatBytes(served?.size_bytes)],
    [...table.versions.map(createVersionBadge), createStagedBadge(table.staged_build)],
  ];
  return createElement("tr", {}, ...cells.map((content) => createElement("td", {}, ...content)));
}

/** @param {TableStatus["staged_build"]} build */
function createStagedBadge(build) {
  return build
    ? createBadge("active", build.is_ready ? "staged" : "staging", `Build ${build.build_id}`)
    : "";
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
function createVersionBadge({ version, outcome, stage, kind, build_id, reason }) {
  const state = outcome === "live" && stage !== "active" ? stage : outcome;
  /** @type {Record<string, string>} */
  const classNames = { live: "ok", pending: "active", rejected: "error", rolled_back: "error" };
  const label = `v${version} ${state}${kind === "publish" ? "" : ` (${kind})`}`;
  return createBadge(
    classNames[state] ?? "inactive",
    label.replaceAll("_", " "),
    `Build ${build_id}. ${reason ?? ""}`,
  );
}

/** @param {VersionStatus} version */
function createSwapPanel(version) {
  const estimatedMillis = version.timings.estimated_remaining_millis;
  const facts = [
    estimatedMillis !== null && estimatedMillis === version.timings.deadline_remaining_millis
      ? "too slow to finish before the deadline"
      : `estimated finish in ${formatDuration(estimatedMillis)}`,
    `deadline in ${formatDuration(version.timings.deadline_remaining_millis)}`,
    version.reason ?? version.stage,
  ];
  const blockers = version.blockers
    .filter((blocker, index) => blocker.is_faulty || index === 0)
    .map((blocker) =>
      createElement(
        "li",
        { class: blocker.is_faulty ? "warning" : "inactive" },
        `${blocker.server_id} has ${formatBytes(blocker.remaining_bytes)} left: ${blocker.reason}`,
      ),
    );
  const zones = version.zones.map((zone) => createZoneProgress(zone, version.partition_count));
  return createElement(
    "section",
    { class: "panel" },
    createElement("h2", {}, `Swap of ${version.table} to v${version.version}`),
    createElement("p", { class: "muted" }, facts.join(" · ")),
    createElement("div", { class: "zones" }, ...zones),
    createElement("ul", {}, ...blockers),
  );
}

/**
 * @param {ZoneProgress} progress
 * @param {number} partitionCount
 */
function createZoneProgress(progress, partitionCount) {
  const bytes = `${formatBytes(progress.downloaded_bytes)} of ${formatBytes(progress.total_bytes)}`;
  const partitions = `${progress.covered_partition_count}/${partitionCount} partitions ready`;
  return createElement(
    "div",
    {},
    createElement("strong", {}, `Zone ${progress.zone} `),
    progress.is_active ? createBadge("ok", "flipped") : createBadge("active", "staging"),
    createElement("progress", {
      value: String(
        progress.total_bytes > 0 ? progress.downloaded_bytes / progress.total_bytes : 0,
      ),
      "aria-label": `Download progress in zone ${progress.zone}`,
    }),
    createElement("p", { class: "muted" }, `${bytes} · ${partitions}`),
  );
}
