import {
  createBadge,
  createDescriptions,
  createElement,
  createLegendItem,
  getElement,
  updateChildren,
} from "./dom.js";
import { formatBytes, formatDuration, formatLatency, UNKNOWN } from "./format.js";

const STATE_CLASSES = {
  "up to date": "ok",
  downloading: "active",
  queued: "waiting",
  faulty: "warning",
  draining: "inactive",
  unavailable: "error",
  reconnecting: "inactive",
};
const ZONE_STATE_CLASSES = { filling: "active", active: "ok", leaving: "warning" };

/** @param {ServerStatus} server */
export function isLive(server) {
  return server.health !== "unavailable" && server.health !== "lost";
}

/**
 * Returns whether a new leader has not heard from `server`, and does not count it as down yet.
 * @param {ServerStatus} server
 */
export function isAwaited(server) {
  return isLive(server) && server.heartbeat_age_millis === null;
}

/**
 * Marks the servers that were down in `previous` as unavailable until they report. A new leader
 * knows only of the failures that its predecessor stored, and it stores none while most servers are down.
 * @param {ClusterStatus} status
 * @param {ClusterStatus | undefined} previous
 */
export function keepServersDown(status, previous) {
  const downIds = new Set(
    previous?.servers.filter((server) => !isLive(server)).map(({ id }) => id),
  );
  for (const server of status.servers.filter((each) => isAwaited(each) && downIds.has(each.id))) {
    server.health = "unavailable";
    const zone = status.zones.find(({ name }) => name === server.zone);
    if (zone && zone.awaited_server_count > 0) {
      zone.awaited_server_count--;
    }
  }
  return status;
}

/** @param {ServerStatus[]} servers */
export function formatHighestLatency(servers) {
  const latencies = servers
    .filter(isLive)
    .map((server) => server.resources?.read_latency_p99_micros ?? 0);
  return formatLatency(Math.max(0, ...latencies));
}

/**
 * @param {ClusterStatus} status
 * @param {string} filter
 * @param {string | undefined} selectedId
 */
export function renderServers(status, filter, selectedId) {
  // A token for some tables sees no servers.
  getElement("#servers").hidden = status.servers.length === 0;
  const legend = Object.entries(STATE_CLASSES).map(([state, className]) => {
    const count = status.servers.filter((server) => getState(server, status) === state).length;
    return createLegendItem(className, `${count} ${state}`);
  });
  updateChildren(getElement("#legend"), legend);

  /** @param {ServerStatus} server */
  const createButton = (server) => {
    const state = getState(server, status);
    const button = createElement("button", {
      class: `server ${STATE_CLASSES[state]}`,
      title: `${server.id}: ${state}`,
      "data-id": server.id,
      "aria-pressed": String(server.id === selectedId),
    });
    const searchText = `${button.title} ${server.lookup_address} ${server.health}`;
    button.hidden = !searchText.toLowerCase().includes(filter.trim().toLowerCase());
    return button;
  };
  const map = getElement("#server-map");
  map.classList.toggle("dense", status.servers.length > 120);
  updateChildren(
    map,
    status.zones.map((zone) => createZoneMap(zone, status, createButton)),
  );

  const selected = status.servers.find((server) => server.id === selectedId);
  updateChildren(getElement("#server-details"), selected ? describeServer(selected) : []);
}

/**
 * @param {ServerStatus} server
 * @param {ClusterStatus} status
 * @returns {keyof typeof STATE_CLASSES}
 */
function getState(server, status) {
  if (!isLive(server)) {
    return "unavailable";
  }
  if (isAwaited(server)) {
    return "reconnecting";
  }
  if (server.is_straggler || server.problems.length > 0) {
    return "faulty";
  }
  if (server.health !== "serving") {
    return "draining";
  }
  if (server.pending_bytes === 0) {
    return "up to date";
  }
  const zone = status.zones.find(({ name }) => name === server.zone);
  return (zone?.transfer_group ?? server.group) === server.group ? "downloading" : "queued";
}

/**
 * @param {ZoneStatus} zone
 * @param {ClusterStatus} status
 * @param {(server: ServerStatus) => HTMLElement} createButton
 */
function createZoneMap(zone, status, createButton) {
  const servers = status.servers.filter((server) => server.zone === zone.name);
  const groups = [...new Set(servers.map((server) => server.group))].sort((a, b) => a - b);
  const liveCount =
    zone.awaited_server_count > 0
      ? `${zone.awaited_server_count}/${zone.server_count} yet to report`
      : `${zone.live_server_count}/${zone.server_count} live`;
  const facts = `${liveCount} · read p99 ${formatHighestLatency(servers)}`;
  return createElement(
    "div",
    {},
    createElement(
      "h3",
      {},
      `Zone ${zone.name} `,
      createBadge(ZONE_STATE_CLASSES[zone.state], zone.state),
      createElement("span", { class: "muted" }, facts),
    ),
    zone.wait_reason ? createElement("p", { class: "muted" }, zone.wait_reason) : "",
    ...groups.flatMap((group) => {
      const label = `Group ${group}${zone.transfer_group === group ? " (transferring)" : ""}`;
      const buttons = servers.filter((server) => server.group === group).map(createButton);
      return [
        createElement("p", { class: "muted" }, label),
        createElement("div", { class: "servers" }, ...buttons),
      ];
    }),
  );
}

/** @param {ServerStatus} server */
function describeServer(server) {
  return createDescriptions({
    Server: server.id,
    Address: server.lookup_address,
    Software: server.process.software_version,
    Health: server.health + (server.is_straggler ? ", straggler" : ""),
    "Heartbeat age": formatDuration(server.heartbeat_age_millis),
    "Lease remaining": formatDuration(server.lease_remaining_millis),
    Assigned: formatBytes(server.assigned_bytes),
    "To download":
      server.heartbeat_age_millis === null ? UNKNOWN : formatBytes(server.pending_bytes),
    "Disk free": formatBytes(server.resources?.disk_free_bytes),
    "Disk read p99": formatLatency(server.resources?.read_latency_p99_micros),
    Problems: server.problems.join("; ") || "none",
    Fallbacks: server.fallbacks.join("; ") || "none",
  });
}
