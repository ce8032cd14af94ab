import { deleteToken, fetchDocument, getToken, ResponseError, storeToken } from "./api.js";
import { moveCursorByKey, moveCursorToPointer, refreshDetails } from "./details.js";
import { getElement, getInput } from "./dom.js";
import { formatDuration } from "./format.js";
import { renderCoordinators, renderEvents, renderSummary } from "./overview.js";
import { keepServersDown, renderServers } from "./servers.js";
import { renderSwaps } from "./swaps.js";
import { renderTableLinks, renderTables } from "./tables.js";
import { refreshTop } from "./top.js";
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
/** Whether the user has asked for the token form, to see keys. */
let isSigningIn = false;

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
  getElement("main").classList.toggle("disconnected", isDisconnected);
  if (sample) {
    const connection = isDisconnected ? "disconnected" : statusError ? "leaderless" : "connected";
    renderSummary(sample, samples.at(-1) ?? sample, latencies, connection);
    renderSwaps(sample.status, ageMillis);
  }
}

/** Every coordinator has the latency history, so its tables are known without a leader. */
function listTableNames() {
  return (
    samples[0]?.status.tables.map(({ name }) => name) ??
    [...new Set(latencies.map(({ table }) => table))].sort()
  );
}

function renderTableList() {
  if (samples[0]) {
    renderTables(samples[0].status, latencies, selectedTable);
  } else {
    renderTableLinks(listTableNames(), selectedTable);
  }
}

async function refreshStatus() {
  try {
    const status = keepServersDown(await fetchDocument("console/status"), samples[0]?.status);
    const sample = { status, timeMillis: performance.now() };
    samples = [sample, ...(statusError ? [] : samples)].slice(0, MAX_SAMPLE_COUNT);
    statusError = undefined;
  } catch (error) {
    statusError = error instanceof Error ? error : new Error(String(error));
  }
  const isRefused = statusError instanceof ResponseError && statusError.status === 401;
  if (isRefused) {
    samples = [];
    latencies = [];
  }
  getElement("#sign-in").hidden = !isRefused && !isSigningIn;
  getElement("#sign-out").hidden = isRefused || !getToken();
  const status = samples[0]?.status;
  const tableNames = listTableNames();
  getElement("main").hidden = !status && tableNames.length === 0;
  getElement("main").classList.toggle("without-status", !status);
  if (!tableNames.some((name) => name === selectedTable)) {
    selectTable(tableNames[0]);
  }
  renderTableList();
  if (status) {
    renderWarnings(status, samples[1]?.status, latencies);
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
  renderTableList();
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
  isSigningIn = false;
  refreshStatus();
  refreshTop();
});
getElement("#top-sign-in").addEventListener("click", () => {
  isSigningIn = true;
  getElement("#sign-in").hidden = false;
  getElement("#token").focus();
});
getElement("#top-by").addEventListener("change", refreshTop);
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
startPolling(refreshTop, POLL_INTERVAL_MILLIS);
startPolling(refreshCoordinators, POLL_INTERVAL_MILLIS);
startPolling(refreshSelectedTable, DETAILS_POLL_INTERVAL_MILLIS);
startPolling(renderCountdowns, COUNTDOWN_INTERVAL_MILLIS);
