import { createElement, getElement, updateChildren } from "./dom.js";
import { formatNames } from "./format.js";
import { isAwaited, isLive } from "./servers.js";

/**
 * @param {ClusterStatus} status
 * @param {ClusterStatus | undefined} previous the status of the poll before
 * @param {ZoneSummary[]} latencies
 */
export function renderWarnings(status, previous, latencies) {
  // A live server finds a new leader within one poll.
  const awaitedIds = new Set(previous?.servers.filter(isAwaited).map(({ id }) => id));
  const silentServers = status.servers.filter(
    (server) => isAwaited(server) && awaitedIds.has(server.id),
  );
  const failing = latencies.filter((summary) => summary.recent_error_count > 0);
  const errorCount = failing.reduce((sum, summary) => sum + summary.recent_error_count, 0);
  const faultyServers = status.servers.filter((server) => server.problems.length > 0);
  const warnings = [
    errorCount > 0 &&
      `Failed lookups in the last 5 minutes: ${errorCount.toLocaleString("en")}, of table ${formatNames(failing.map(({ table }) => table))} from zone ${formatNames(failing.map(({ zone }) => zone))}.`,
    status.bucket_problem &&
      `The blob store is unavailable: ${status.bucket_problem}. No new build can be published.`,
    ...status.zones.flatMap((zone) => listZoneWarnings(zone, status)),
    silentServers.length > 0 &&
      `Servers that have not reported to the new leader: ${formatNames(silentServers.map(({ id }) => id))}.`,
    faultyServers.length > 0 &&
      `Servers that report a problem: ${formatNames(faultyServers.map(({ id }) => id))}.`,
    status.is_repair_suspended &&
      "Repair is suspended: the leader receives heartbeats from too few servers.",
    ...status.tables.map(
      ({ name, swap_failure }) => swap_failure && `Table ${name}: ${swap_failure}`,
    ),
  ];
  updateChildren(
    getElement("#warnings"),
    warnings.flatMap((text) => (text ? createElement("li", {}, text) : [])),
  );
}

/**
 * @param {ZoneStatus} zone
 * @param {ClusterStatus} status
 */
function listZoneWarnings(
  { name, state, is_reachable, awaited_server_count, missing_copy_count },
  status,
) {
  if (!is_reachable && awaited_server_count === 0) {
    return [`Zone ${name} is unreachable.`];
  }
  const downServers = status.servers.filter((server) => server.zone === name && !isLive(server));
  const uncovered = status.tables.filter((table) =>
    table.coverage.some((zone) => zone.zone === name && zone.min_replica_count === 0),
  );
  return [
    downServers.length > 0 &&
      `Servers that are down in zone ${name}: ${formatNames(downServers.map(({ id }) => id))}.`,
    state === "active" &&
      uncovered.length > 0 &&
      `Zone ${name} has no replica of some partitions of ${formatNames(uncovered.map((table) => table.name))}.`,
    missing_copy_count > 0 && `Zone ${name} lacks ${missing_copy_count} of its configured copies.`,
  ];
}
