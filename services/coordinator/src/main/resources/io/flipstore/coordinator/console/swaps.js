import { createBadge, createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatDuration } from "./format.js";

/**
 * @param {ClusterStatus} status
 * @param {number} ageMillis the time since `status` arrived
 */
export function renderSwaps(status, ageMillis) {
  /** @type {Map<string, VersionStatus[]>} */
  const versionsByTitle = new Map();
  for (const version of status.tables.flatMap((table) => table.versions)) {
    if (version.outcome === "pending") {
      const title = `Swap of ${version.dataset ? `dataset ${version.dataset}` : version.table} to v${version.version}`;
      versionsByTitle.set(title, [...(versionsByTitle.get(title) ?? []), version]);
    }
  }
  updateChildren(getElement("#swaps"), [
    ...[...versionsByTitle].map(([title, versions]) =>
      createPanel(
        title,
        versions[0] ? describeSwap(versions[0], ageMillis) : "",
        versions.flatMap((version) => createBuildProgress(version, status)),
        versions[0]?.blockers ?? [],
      ),
    ),
    ...status.tables.flatMap(({ staged_build: build }) =>
      build && (!build.is_ready || build.incomplete_zones.length > 0)
        ? createPanel(
            `Staging of ${build.table}`,
            "",
            createBuildProgress(build, status),
            build.blockers,
          )
        : [],
    ),
    ...status.waiting_publishes.map(({ table, phase, reason }) =>
      createElement(
        "p",
        { class: "panel" },
        `A publish of ${table} is waiting: ${reason}${formatPhase(phase)}`,
      ),
    ),
  ]);
}

/** @param {string | null | undefined} phase */
function formatPhase(phase) {
  return phase ? ` · phase: ${phase}` : "";
}

/**
 * @param {VersionStatus} version
 * @param {number} ageMillis
 */
function describeSwap({ stall, timings, phase, reason, stage }, ageMillis) {
  const { estimated_remaining_millis: estimatedMillis, deadline_remaining_millis: deadlineMillis } =
    timings;
  if (deadlineMillis === null) {
    return createElement("p", { class: "muted" }, `${reason ?? stage}${formatPhase(phase)}`);
  }
  const deadline = `deadline in ${formatDuration(deadlineMillis - ageMillis)}`;
  if (stall) {
    const action = `${stall.action.replaceAll("_", " ")} in ${formatDuration(stall.action_remaining_millis - ageMillis)}`;
    return createElement(
      "p",
      {},
      createBadge("error", "stalled"),
      ` ${[stall.reason, action, deadline].join(" · ")}${formatPhase(phase)}`,
    );
  }
  const estimate =
    estimatedMillis === deadlineMillis
      ? "too slow to finish before the deadline"
      : `estimated finish in ${formatDuration(estimatedMillis)}`;
  return createElement(
    "p",
    { class: "muted" },
    createElement("span", { class: "estimate" }, `${estimate} · `),
    `${deadline}${formatPhase(phase)} · ${reason ?? stage}`,
  );
}

/**
 * @param {string} title
 * @param {Node | string} description
 * @param {Node[]} progress
 * @param {SwapBlocker[]} blockers
 */
function createPanel(title, description, progress, blockers) {
  const items = blockers
    .filter((blocker, index) => blocker.is_faulty || index === 0)
    .map((blocker) =>
      createElement(
        "li",
        { class: blocker.is_faulty ? "warning" : "inactive" },
        blocker.is_progress_unknown
          ? `The progress of ${blocker.server_id} is unknown: ${blocker.reason}`
          : `${blocker.server_id} has ${formatBytes(blocker.remaining_bytes)} left: ${blocker.reason}`,
      ),
    );
  return createElement(
    "section",
    { class: "panel" },
    createElement("h2", {}, title),
    description,
    ...progress,
    createElement("ul", {}, ...items),
  );
}

/**
 * @param {VersionStatus | StagedBuildStatus} build
 * @param {ClusterStatus} status
 */
function createBuildProgress(build, status) {
  const total = "partition_count" in build ? `/${build.partition_count}` : "";
  const zones = build.zones.map((progress) =>
    createElement(
      "div",
      {},
      createElement("strong", {}, `Zone ${progress.zone} `),
      progress.is_active ? createBadge("ok", "flipped") : createBadge("active", "staging"),
      createElement("progress", {
        value: String(progress.downloaded_bytes / Math.max(1, progress.total_bytes)),
        "aria-label": `Download progress in zone ${progress.zone}`,
      }),
      createElement(
        "p",
        { class: "muted" },
        status.zones.some((zone) => zone.name === progress.zone && zone.awaited_server_count > 0)
          ? "Unknown until its servers report to the new leader"
          : `${formatBytes(progress.downloaded_bytes)} of ${formatBytes(progress.total_bytes)} · ${progress.covered_partition_count}${total} partitions ready`,
      ),
    ),
  );
  return [
    createElement(
      "p",
      {},
      `Table ${build.table}, build `,
      createElement("code", {}, build.build_id),
    ),
    createElement("div", { class: "zones" }, ...zones),
  ];
}
