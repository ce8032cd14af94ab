import { deleteToken, fetchDocument, getToken, ResponseError, storeToken } from "./api.js";
import { moveCursorByKey, moveCursorToPointer, refreshDetails } from "./details.js";
import { getElement, getInput } from "./dom.js";
import { formatDuration } from "./format.js";
import { renderCoordinators, renderEvents, renderSummary } from "./overview.js";
import { renderServers } from "./servers.js";
import { renderSwaps } from "./swaps.js";
import { renderTables } from "./tables.js";
import { renderWarnings } from "./warnings.js";

const POLL_INTERVAL_MILLIS = 1500;
const DETAILS_POLL_INTERVAL_MILLIS = 5000;
const COUNTDOWN_INTERVAL_MILLIS = 1000;
const MAX_SAMPLE_COUNT = 4;

/** @type {Sample[]} newest first */
let samples = [];
/** @type {ZoneSummary[]} */
let latencies = [];
/** @type {CoordinatorStatus[]} */
let coordinators = [];
/** @type {Error | undefined} why the last request for the status failed */
let statusError;
/** @type {string | undefined} */
let selectedServerId;
/** @type {string | undefined} */
let selectedTable;

function renderServerMap() {
  if (samples[0]) {
    renderServers(samples[0].status, getInput("#server-filter").value, selectedServerId);
  }
}

/** Renders the parts that change with time, also while no new status arrives. */
function renderCountdowns() {
  const sample = samples[0];
  const ageMillis = performance.now() - (sample?.timeMillis ?? 0);
  const isDisconnected = statusError !== undefined && !(statusError instanceof ResponseError);
  const banner = getElement("#connection-error");
  banner.hidden = !statusError;
  banner.textContent =
    (isDisconnected
      ? "This coordinator does not answer. The links above lead to the others."
      : `Cannot load the status: ${statusError?.message}`) +
    (sample ? ` (last updated ${formatDuration(ageMillis)} ago)` : "");
  getElement("main").classList.toggle("stale", !banner.hidden);
  if (sample) {
    const connection = isDisconnected ? "disconnected" : statusError ? "leaderless" : "connected";
    renderSummary(sample, samples.at(-1) ?? sample, latencies, connection);
    renderSwaps(sample.status, ageMillis);
  }
}

async function refreshStatus() {
  try {
    const sample = { status: await fetchDocument("console/status"), timeMillis: performance.now() };
    samples = [sample, ...(statusError ? [] : samples)].slice(0, MAX_SAMPLE_COUNT);
    statusError = undefined;
  } catch (error) {
    statusError = error instanceof Error ? error : new Error(String(error));
  }
  const isRefused = statusError instanceof ResponseError && statusError.status === 401;
  if (isRefused) {
    samples = [];
  }
  getElement("#sign-in").hidden = !isRefused;
  getElement("#sign-out").hidden = isRefused || !getToken();
  getElement("main").hidden = samples.length === 0;
  const status = samples[0]?.status;
  if (status) {
    if (!status.tables.some(({ name }) => name === selectedTable)) {
      selectTable(status.tables[0]?.name);
    }
    renderWarnings(status, latencies);
    renderTables(status, latencies, selectedTable);
    renderServerMap();
    renderEvents(status.events);
  }
  renderCountdowns();
}

async function refreshLatencies() {
  // refreshStatus reports the same failures, and dims the last state.
  latencies = await fetchDocument("console/latency").catch(() => latencies);
}

async function refreshCoordinators() {
  coordinators = await fetchDocument("console/coordinators").catch(() =>
    coordinators.map((coordinator) => ({ ...coordinator, role: "unknown" })),
  );
  renderCoordinators(coordinators);
}

function refreshSelectedTable() {
  return refreshDetails(selectedTable, samples[0]?.status);
}

/** @param {string | undefined} name */
function selectTable(name) {
  selectedTable = name;
  if (samples[0]) {
    renderTables(samples[0].status, latencies, selectedTable);
  }
  return refreshSelectedTable();
}

/**
 * @param {() => Promise<void> | void} refresh
 * @param {number} intervalMillis
 */
async function startPolling(refresh, intervalMillis) {
  await refresh();
  // Animation frames do not run in a hidden tab, so it puts no load on the leader.
  setTimeout(
    () => requestAnimationFrame(() => startPolling(refresh, intervalMillis)),
    intervalMillis,
  );
}

getElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getInput("#token").value.trim());
  getInput("#token").value = "";
  refreshStatus();
});
getElement("#sign-out").addEventListener("click", () => {
  deleteToken();
  location.reload();
});
getElement("#server-filter").addEventListener("input", renderServerMap);
getElement("#server-map").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) {
    selectedServerId = target.dataset.id === selectedServerId ? undefined : target.dataset.id;
    renderServerMap();
    getElement("#server-details").scrollIntoView({ block: "nearest" });
  }
});
getElement("#tables").addEventListener("click", async ({ target }) => {
  if (target instanceof HTMLButtonElement) {
    await selectTable(target.dataset.table);
    getElement("#details").scrollIntoView({ block: "start" });
  }
});
getElement("#plots").addEventListener("pointermove", moveCursorToPointer);
getElement("#plots").addEventListener("pointerdown", moveCursorToPointer);
getElement("#plots").addEventListener("keydown", moveCursorByKey);
getElement("#plot-range").addEventListener("change", refreshSelectedTable);
startPolling(refreshLatencies, POLL_INTERVAL_MILLIS);
startPolling(refreshStatus, POLL_INTERVAL_MILLIS);
startPolling(refreshCoordinators, POLL_INTERVAL_MILLIS);
startPolling(refreshSelectedTable, DETAILS_POLL_INTERVAL_MILLIS);
startPolling(renderCountdowns, COUNTDOWN_INTERVAL_MILLIS);
