import {
  createBadge,
  createDescriptions,
  createElement,
  getElement,
  updateChildren,
} from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { formatHighestLatency, isLive } from "./servers.js";

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "short", timeStyle: "medium" });

/**
 * @param {Sample} sample
 * @param {Sample} earlierSample the start of the interval over which rates are computed
 */
export function renderOverview(sample, earlierSample) {
  const { status } = sample;
  const liveServers = status.servers.filter(isLive);
  const leases = liveServers.flatMap((server) => server.lease_remaining_millis ?? []);
  getElement("#cluster-id").textContent = `cluster ${status.cluster_id}`;
  updateChildren(
    getElement("#summary"),
    createDescriptions({
      "Live servers": `${liveServers.length} of ${status.servers.length}`,
      "Lookups per second": formatCount(computeRate("lookup_count", sample, earlierSample)),
      "Highest disk read p99": formatHighestLatency(status.servers),
      "Downloaded per second": formatBytes(computeRate("downloaded_bytes", sample, earlierSample)),
      "Shortest lease": formatDuration(leases.length > 0 ? Math.min(...leases) : null),
    }),
  );
  updateChildren(
    getElement("#warnings"),
    listWarnings(status).map((text) => createElement("li", {}, text)),
  );
  updateChildren(getElement("#events"), status.events.map(createEventItem).reverse());
}

/** @param {CoordinatorStatus[]} coordinators */
export function renderCoordinators(coordinators) {
  /** @type {Record<string, string>} */
  const classNames = { leader: "ok", follower: "inactive" };
  updateChildren(
    getElement("#coordinators"),
    coordinators.map(({ id, role, address }) =>
      createBadge(classNames[role] ?? "error", `${id}: ${role}`, address),
    ),
  );
}

/**
 * Sums the per-second growth of a counter over all servers, each between its own heartbeats.
 * @param {"lookup_count" | "downloaded_bytes"} counter
 * @param {Sample} sample
 * @param {Sample} earlierSample
 */
function computeRate(counter, sample, earlierSample) {
  if (sample === earlierSample) {
    return undefined;
  }
  const earlierServers = new Map(earlierSample.status.servers.map((server) => [server.id, server]));
  let rate = 0;
  for (const server of sample.status.servers) {
    const earlier = earlierServers.get(server.id);
    if (server.resources && earlier?.resources) {
      const growth = server.resources[counter] - earlier.resources[counter];
      const endMillis = sample.timeMillis - (server.heartbeat_age_millis ?? 0);
      const startMillis = earlierSample.timeMillis - (earlier.heartbeat_age_millis ?? 0);
      // A restart resets the counter.
      rate +=
        growth > 0 && endMillis > startMillis ? (1000 * growth) / (endMillis - startMillis) : 0;
    }
  }
  return rate;
}

/** @param {ClusterStatus} status */
function listWarnings(status) {
  const warnings = status.zones.flatMap(({ name, is_reachable }) => {
    if (!is_reachable) {
      return `Zone ${name} is unreachable.`;
    }
    const uncovered = status.tables
      .filter((table) =>
        table.coverage.some((zone) => zone.zone === name && zone.min_replica_count === 0),
      )
      .map((table) => table.name);
    return uncovered.length > 0
      ? `Zone ${name} has no replica of some partitions of ${uncovered.join(", ")}.`
      : [];
  });
  for (const zone of status.zones.filter((each) => each.missing_copy_count > 0)) {
    warnings.push(`Zone ${zone.name} lacks ${zone.missing_copy_count} of its configured copies.`);
  }
  if (status.is_repair_suspended) {
    warnings.push("Repair is suspended: the leader receives heartbeats from too few servers.");
  }
  return warnings;
}

/** @param {ClusterEvent} event */
function createEventItem(event) {
  const time = createElement("time", {}, TIME_FORMAT.format(event.occurred_at_millis));
  return createElement("li", { class: event.is_warning ? "warning" : "" }, time, event.message);
}
