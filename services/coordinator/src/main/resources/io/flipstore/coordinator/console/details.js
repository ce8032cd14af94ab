import { fetchDocument } from "./api.js";
import {
  createElement,
  createLegendItem,
  createTable,
  getElement,
  getInput,
  updateChildren,
} from "./dom.js";
import {
  formatBytes,
  formatCount,
  formatLatency,
  formatTime,
  formatTimeRange,
  formatZone,
  UNKNOWN,
} from "./format.js";
import { createPlot, getIntervalStart, getTimeAt } from "./plot.js";
import { createVersionBadge, P90_LIMIT_MICROS, P99_LIMIT_MICROS } from "./tables.js";

const HOUR_MILLIS = 3_600_000;
const MIN_SPAN_MILLIS = 120_000;
const POINTS_PER_RANGE = 360;
const ZONE_COLOR_COUNT = 6;
const MIN_LATENCY_MICROS = 100;
const VERSION_COLUMNS = [
  "Version",
  "Build",
  "Published",
  "Records",
  "Size",
  "Changes",
  "p90 / p99 before",
  "p90 / p99 during",
  "Reason",
];

/** @type {PlotMetric[]} */
const METRICS = [
  {
    title: "Client p99",
    getValue: (point) => point.p99_micros,
    formatValue: formatPlotLatency,
    limit: P99_LIMIT_MICROS,
    minValue: MIN_LATENCY_MICROS,
  },
  {
    title: "Client p90",
    getValue: (point) => point.p90_micros,
    formatValue: formatPlotLatency,
    limit: P90_LIMIT_MICROS,
    minValue: MIN_LATENCY_MICROS,
  },
  {
    title: "Failed lookups",
    getValue: (point) => point.error_count,
    formatValue: formatCount,
    minValue: 0.1, // Stands for 0, and is labelled so.
  },
];

/** @type {{ name?: string, table?: TableStatus, history?: TableHistory }} */
let selection = {};
/** @type {PlotData | undefined} */
let plotData;
/** @type {number | undefined} the time that the user selected in the plots */
let cursorMillis;

/**
 * Loads and renders the plots and the versions of table `name`. A document that fails to load keeps
 * its previous content, so the plots still advance without a leader.
 * @param {string | undefined} name
 * @param {ClusterStatus | undefined} status
 */
export async function refreshDetails(name, status) {
  selection = selection.name === name ? selection : { name };
  const requested = selection;
  getElement("#details").hidden = !name;
  if (name) {
    const path = `console/tables/${encodeURIComponent(name)}`;
    [requested.table, requested.history] = await Promise.all([
      fetchDocument(path).catch(() => requested.table),
      fetchDocument(`${path}/latency`).catch(() => requested.history),
    ]);
    const { table, history } = selection;
    const versions = table?.versions ?? [];
    const otherVersions = (status?.tables ?? []).flatMap((other) =>
      other.name === selection.name ? [] : other.versions,
    );
    getElement("#details-title").textContent =
      `Table ${selection.name}${table?.dataset ? ` in dataset ${table.dataset}` : ""}`;
    const zoneNames =
      status?.zones.map((zone) => zone.name) ?? history?.zones.map(({ zone }) => zone) ?? [];
    plotData = history && createPlotData(history, [...otherVersions, ...versions], zoneNames);
    renderPlots();
    updateChildren(getElement("#versions"), [
      createTable(VERSION_COLUMNS, versions.map(createVersionCells).reverse()),
    ]);
  }
}

/** @param {PointerEvent} event */
export function moveCursorToPointer({ target, clientX }) {
  const svg = target instanceof Element && target.closest("svg");
  if (plotData && svg) {
    cursorMillis = getTimeAt(plotData, svg, clientX);
    renderPlots();
  }
}

/** @param {KeyboardEvent} event */
export function moveCursorByKey({ key }) {
  const step = { ArrowLeft: -1, ArrowRight: 1 }[key];
  if (plotData && (step || key === "Escape")) {
    cursorMillis = step && getSelectedInterval(plotData) + step * plotData.intervalMillis;
    renderPlots();
  }
}

/**
 * Returns the start of the interval at the cursor, by default the last complete one.
 * @param {PlotData} data
 */
function getSelectedInterval(data) {
  const millis = cursorMillis ?? data.endMillis - data.intervalMillis;
  return getIntervalStart(data, Math.max(data.startMillis, Math.min(data.endMillis, millis)));
}

/** @param {PlotData} data */
function createReadout(data) {
  const startMillis = getSelectedInterval(data);
  return [
    createElement(
      "p",
      {},
      createElement("strong", {}, formatTimeRange(startMillis, startMillis + data.intervalMillis)),
      createElement("span", { class: "muted" }, " · point at a plot, or use the arrow keys"),
    ),
    ...data.lines.map(({ zone, className, points }) => {
      const point = points.find(
        ({ start_at_millis }) => getIntervalStart(data, start_at_millis) === startMillis,
      );
      return createElement(
        "p",
        {},
        createLegendItem(className, `${formatZone(zone, "zone ")} `),
        point ? describePoint(point) : "no lookups reported",
      );
    }),
  ];
}

/** @param {LatencyPoint} point */
function describePoint({ p99_micros, p90_micros, hit_count, absent_count, error_count }) {
  const keyCount = hit_count + absent_count + error_count;
  return `p99 ${formatPlotLatency(p99_micros)} · p90 ${formatPlotLatency(p90_micros)} · ${error_count.toLocaleString("en")} of ${keyCount.toLocaleString("en")} lookups failed`;
}

function renderPlots() {
  const data = plotData;
  updateChildren(
    getElement("#plots"),
    data ? METRICS.map((metric) => createPlot(metric, data, getSelectedInterval(data))) : [],
  );
  updateChildren(getElement("#plot-readout"), data ? createReadout(data) : []);
  updateChildren(getElement("#plot-legend"), [
    ...(data?.lines ?? []).map((line) =>
      createLegendItem(line.className, formatZone(line.zone, "zone ")),
    ),
    createLegendItem("swap active", "swap"),
    createLegendItem("swap error", "failed swap"),
    createLegendItem("swap inactive", "swap of another table"),
  ]);
}

/**
 * Starts at the oldest point in the selected range, and uses the finer points if they reach back
 * that far.
 * @param {TableHistory} history
 * @param {VersionStatus[]} versions
 * @param {string[]} zoneNames the cluster's zones, which determine the colours
 * @returns {PlotData}
 */
function createPlotData({ now_at_millis: endMillis, zones }, versions, zoneNames) {
  const showsDay =
    getInput("#plot-range").value === "day" &&
    zones.some((zone) =>
      zone.last_day.some((point) => point.start_at_millis < endMillis - HOUR_MILLIS),
    );
  const lines = zones.map((zone) => ({
    zone: zone.zone,
    className: zoneNames.includes(zone.zone)
      ? `zone-${zoneNames.indexOf(zone.zone) % ZONE_COLOR_COUNT}`
      : "inactive",
    points: showsDay ? zone.last_day : zone.last_hour,
  }));
  const startMillis = Math.min(
    endMillis - MIN_SPAN_MILLIS,
    ...lines.flatMap((line) => line.points[0]?.start_at_millis ?? []),
  );
  return {
    startMillis,
    endMillis,
    intervalMillis: ((showsDay ? 24 : 1) * HOUR_MILLIS) / POINTS_PER_RANGE,
    lines,
    swaps: versions
      .flatMap((version) => createSwapMark(version, endMillis))
      .filter((swap) => swap.endMillis >= startMillis),
  };
}

/**
 * @param {VersionStatus} version
 * @param {number} nowMillis
 * @returns {SwapMark | []}
 */
function createSwapMark({ table, version, outcome, timings }, nowMillis) {
  const isSelected = table === selection.name;
  const hasFailed = outcome === "rolled_back" || outcome === "rejected";
  return timings.published_at_millis === null
    ? []
    : {
        startMillis: timings.published_at_millis,
        endMillis: timings.finished_at_millis ?? nowMillis,
        className: isSelected ? (hasFailed ? "error" : "active") : "inactive",
        label: isSelected ? `v${version}` : "",
        title: `Swap of ${table} to v${version}`,
      };
}

/** @param {VersionStatus} version */
function createVersionCells(version) {
  return [
    [createVersionBadge(version)],
    [createElement("code", {}, version.build_id)],
    [formatTime(version.timings.published_at_millis)],
    [formatCount(version.record_count)],
    [formatBytes(version.size_bytes)],
    [formatChanges(version.changes)],
    [formatWorstLatency(version.latency?.before)],
    [formatWorstLatency(version.latency?.during)],
    [
      version.reason ??
        (version.replacement?.outcome === "rolled_back" ? version.replacement.reason : ""),
    ],
  ];
}

/** @param {VersionStatus["changes"]} changes */
function formatChanges(changes) {
  return changes
    ? `${formatCount(changes.added_count)} added, ${formatCount(changes.removed_count)} removed, ${formatCount(changes.changed_count)} changed against ${changes.against_build_id}`
    : UNKNOWN;
}

/** @param {WorstLatency | null | undefined} worst */
function formatWorstLatency(worst) {
  if (!worst) {
    return UNKNOWN;
  }
  const errors = worst.error_count > 0 ? `, ${formatCount(worst.error_count)} failed` : "";
  return `${formatLatency(worst.p90_micros).replace(" ms", "")} / ${formatLatency(worst.p99_micros)} (${formatZone(worst.zone)})${errors}`;
}

/** @param {number} micros */
function formatPlotLatency(micros) {
  const rounded = Number(micros.toPrecision(3));
  return rounded < 1e6 ? `${rounded / 1000} ms` : `${rounded / 1e6} s`;
}
