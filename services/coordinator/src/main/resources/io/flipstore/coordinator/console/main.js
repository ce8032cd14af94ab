import { getElement, getInput } from "./dom.js";
import { formatDuration } from "./format.js";
import { renderCoordinators, renderOverview } from "./overview.js";
import { renderServers } from "./servers.js";
import { renderTables } from "./tables.js";

const POLL_INTERVAL_MILLIS = 1500;
const REQUEST_TIMEOUT_MILLIS = 10_000;
const MAX_SAMPLE_COUNT = 4;
const TOKEN_STORAGE_KEY = "flipstore-token";

/** @type {Sample[]} newest first */
let samples = [];
/** @type {string | undefined} */
let selectedServerId;

/** @param {string} path */
async function fetchDocument(path) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  getElement("#sign-in").hidden = response.status !== 401 && response.status !== 403;
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  return body;
}

function renderServerMap() {
  if (samples[0]) {
    renderServers(samples[0].status, getInput("#server-filter").value, selectedServerId);
  }
}

async function refreshStatus() {
  const banner = getElement("#connection-error");
  try {
    const sample = { status: await fetchDocument("console/status"), timeMillis: performance.now() };
    samples = [sample, ...samples].slice(0, MAX_SAMPLE_COUNT);
    renderOverview(sample, samples.at(-1) ?? sample);
    renderTables(sample.status);
    renderServerMap();
    getElement("main").hidden = false;
    banner.hidden = true;
  } catch (error) {
    const reason = error instanceof Error ? error.message : String(error);
    const age = samples[0] && formatDuration(performance.now() - samples[0].timeMillis);
    banner.textContent = `Cannot load the status: ${reason}${age ? ` (last updated ${age} ago)` : ""}`;
    banner.hidden = false;
  }
  getElement("main").classList.toggle("stale", !banner.hidden);
}

async function refreshCoordinators() {
  // refreshStatus reports the same failures.
  renderCoordinators(await fetchDocument("console/coordinators").catch(() => []));
}

/** @param {() => Promise<void>} refresh */
async function startPolling(refresh) {
  await refresh();
  // Animation frames do not run in a hidden tab, so it puts no load on the leader.
  setTimeout(() => requestAnimationFrame(() => startPolling(refresh)), POLL_INTERVAL_MILLIS);
}

getElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_STORAGE_KEY, getInput("#token").value.trim());
  getInput("#token").value = "";
  refreshStatus();
});
getElement("#server-filter").addEventListener("input", renderServerMap);
getElement("#server-map").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) {
    selectedServerId = target.dataset.id === selectedServerId ? undefined : target.dataset.id;
    renderServerMap();
  }
});
startPolling(refreshStatus);
startPolling(refreshCoordinators);
