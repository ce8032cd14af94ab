import { createDescriptions, createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatTime, UNKNOWN } from "./format.js";
import { formatHighestLatency } from "./servers.js";
import { formatWorstP99 } from "./tables.js";

/** A heartbeat that is older shows a pause or an outage, not the phase of the heartbeats. */
const MAX_HEARTBEAT_AGE_MILLIS = 1500;

/**
 * @param {Sample} sample
 * @param {Sample} earlierSample the start of the interval over which rates are computed
 * @param {ZoneSummary[]} latencies
 * @param {ConnectionState} connection
 */
export function renderSummary(sample, earlierSample, latencies, connection) {
  const { status } = sample;
  /** @param {"server_count" | "live_server_count" | "awaited_server_count"} field */
  const countServers = (field) => status.zones.reduce((sum, zone) => sum + zone[field], 0);
  /** @param {string} text */
  const hideIfStale = (text) => (connection === "connected" ? text : UNKNOWN);
  /** @param {string} text */
  const hideIfIncomplete = (text) =>
    countServers("awaited_server_count") > 0 ? UNKNOWN : hideIfStale(text);
  const serverFigures = {
    "Lookups per second": hideIfIncomplete(
      formatCount(computeRate("lookup_count", sample, earlierSample)),
    ),
    "Highest disk read p99": hideIfIncomplete(formatHighestLatency(status.servers)),
    "Downloaded per second": hideIfIncomplete(
      formatBytes(computeRate("downloaded_bytes", sample, earlierSample)),
    ),
  };
  getElement("#cluster-id").textContent = `cluster ${status.cluster_id}`;
  updateChildren(
    getElement("#summary"),
    createDescriptions({
      "Highest client p99": hideIfStale(formatWorstP99(latencies)),
      "Live servers": hideIfStale(
        countServers("awaited_server_count") > 0
          ? "reconnecting"
          : `${countServers("live_server_count")} of ${countServers("server_count")}`,
      ),
      ...(status.servers.length > 0 ? serverFigures : {}),
      "Shortest lease": formatShortestLease(sample, connection),
    }),
  );
}

/** @param {ClusterEvent[]} events */
export function renderEvents(events) {
  getElement("#event-log").hidden = events.length === 0;
  updateChildren(getElement("#events"), events.map(createEventItem).reverse());
}

/** @param {CoordinatorStatus[]} coordinators */
export function renderCoordinators(coordinators) {
  /** @type {Record<string, string>} */
  const classNames = { leader: "ok", follower: "inactive", unknown: "inactive" };
  updateChildren(
    getElement("#coordinators"),
    coordinators.map(({ id, role, address }) =>
      createElement(
        "a",
        { class: `badge ${classNames[role] ?? "error"}`, href: `//${address}/` },
        `${id}: ${role}`,
      ),
    ),
  );
}

/**
 * Counts down from the last status. While this coordinator is down, another may renew the leases.
 * @param {Sample} sample
 * @param {ConnectionState} connection
 */
function formatShortestLease({ status, timeMillis }, connection) {
  const leases = status.tables.flatMap((table) =>
    table.versions
      .filter(({ version }) => Object.values(table.active_versions).includes(version))
      .flatMap((version) => version.lease_remaining_millis ?? []),
  );
  if (leases.length === 0) {
    return UNKNOWN;
  }
  const remainingMillis = Math.min(...leases) - (performance.now() - timeMillis);
  if (connection === "disconnected") {
    return remainingMillis > 0 ? `at least ${formatDuration(remainingMillis)}` : "may have expired";
  }
  return remainingMillis > 0 ? formatDuration(remainingMillis) : "expired";
}

/**
 * Sums the per-second growth of a counter over all servers, each between its own heartbeats.
 * @param {"lookup_count" | "downloaded_bytes"} counter
 * @param {Sample} sample
 * @param {Sample} earlierSample
 */
function computeRate(counter, sample, earlierSample) {
  if (
    sample === earlierSample ||
    earlierSample.status.zones.some((zone) => zone.awaited_server_count > 0)
  ) {
    return undefined;
  }
  const earlierServers = new Map(earlierSample.status.servers.map((server) => [server.id, server]));
  let rate = 0;
  for (const server of sample.status.servers) {
    const earlier = earlierServers.get(server.id);
    if (server.resources && earlier?.resources) {
      const growth = server.resources[counter] - earlier.resources[counter];
      const endAgeMillis = server.heartbeat_age_millis ?? 0;
      const startAgeMillis = earlier.heartbeat_age_millis ?? 0;
      // The others took a paused server's load for a part of the interval, and it had the rest.
      const wasPaused = Math.max(startAgeMillis, endAgeMillis) > MAX_HEARTBEAT_AGE_MILLIS;
      const intervalMillis =
        sample.timeMillis -
        earlierSample.timeMillis +
        (wasPaused ? 0 : startAgeMillis - endAgeMillis);
      // A restart resets the counter.
      const count = growth < 0 ? server.resources[counter] : growth;
      rate += intervalMillis > 0 ? (1000 * count) / intervalMillis : 0;
    }
  }
  return rate;
}

/** @param {ClusterEvent} event */
function createEventItem(event) {
  const time = createElement("time", {}, formatTime(event.occurred_at_millis));
  return createElement(
    "li",
    { class: event.is_warning ? "warning" : event.is_recovery ? "ok" : "" },
    time,
    event.message,
  );
}
