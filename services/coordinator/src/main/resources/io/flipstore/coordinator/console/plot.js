import { createElement, createSvgElement } from "./dom.js";

const WIDTH = 400;
const HEIGHT = 170;
const LEFT = 54;
const RIGHT = WIDTH - 6;
const TOP = 16;
const BOTTOM = HEIGHT - 20;
const MIN_LABEL_DISTANCE = 26;
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });

/**
 * Creates a line plot with one line per zone. A line has a gap where no lookup was reported.
 * @param {PlotMetric} metric
 * @param {PlotData} data
 */
export function createPlot(metric, data) {
  const values = data.lines.flatMap((line) => line.points.map(metric.getValue));
  const maxValue = roundUpAxisLimit(Math.max(2, metric.limit ?? 0, ...values));
  const spanMillis = data.endMillis - data.startMillis;
  /** @param {number} millis */
  const getX = (millis) =>
    LEFT + ((RIGHT - LEFT) * Math.max(0, millis - data.startMillis)) / spanMillis;
  /** @param {number} value */
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * value) / maxValue;
  /** @type {(className: string, value: number) => Element} */
  const createRule = (className, value) =>
    createSvgElement("path", { class: className, d: `M${LEFT} ${getY(value)}H${RIGHT}` });

  const axes = ["start", "middle", "end"].flatMap((anchor, index) => {
    const value = (maxValue * index) / 2;
    const millis = data.startMillis + (spanMillis * index) / 2;
    return [
      createRule("grid", value),
      createLabel(LEFT - 6, getY(value) + 4, "end", metric.formatValue(value)),
      createLabel(getX(millis), HEIGHT - 4, anchor, TIME_FORMAT.format(millis)),
    ];
  });
  const lines = data.lines.map(({ zone, className, points }) => {
    const segments = points.map((point, index) => {
      const gapMillis = point.start_at_millis - (points[index - 1]?.start_at_millis ?? 0);
      const middleMillis = Math.min(
        point.start_at_millis + data.intervalMillis / 2,
        data.endMillis,
      );
      const position = `${getX(middleMillis).toFixed(1)} ${getY(metric.getValue(point)).toFixed(1)}`;
      // "h0" draws a dot for a point without neighbours.
      return gapMillis < 2 * data.intervalMillis ? `L${position}` : `M${position}h0`;
    });
    return createSvgElement("path", {
      class: `line ${className}`,
      "data-zone": zone,
      d: segments.join(""),
    });
  });
  const highest =
    values.length > 0
      ? `highest ${metric.formatValue(Math.max(...values))}`
      : "no lookups reported";
  return createElement(
    "figure",
    {},
    createElement(
      "figcaption",
      {},
      createElement("strong", {}, `${metric.title} `),
      createElement("span", { class: "muted" }, highest),
    ),
    createSvgElement(
      "svg",
      {
        viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
        role: "img",
        "aria-label": `${metric.title}: ${highest}`,
      },
      ...createSwapMarks(data.swaps, getX),
      ...axes,
      metric.limit ? createRule("limit", metric.limit) : "",
      ...lines,
    ),
  );
}

/**
 * @param {SwapMark[]} swaps
 * @param {(millis: number) => number} getX
 */
function createSwapMarks(swaps, getX) {
  let lastLabelX = -Infinity;
  return swaps.flatMap(({ startMillis, endMillis, className, label, title }) => {
    const x = getX(startMillis);
    const width = Math.max(1.5, getX(endMillis) - x);
    const band = createSvgElement(
      "rect",
      { class: `swap ${className}`, x, y: TOP, width, height: BOTTOM - TOP },
      createSvgElement("title", {}, title),
    );
    if (!label || x - lastLabelX < MIN_LABEL_DISTANCE) {
      return band;
    }
    lastLabelX = x;
    return [band, createLabel(Math.min(x, WIDTH - MIN_LABEL_DISTANCE), TOP - 4, "start", label)];
  });
}

/**
 * @param {number} x
 * @param {number} y
 * @param {string} anchor
 * @param {string} text
 */
function createLabel(x, y, anchor, text) {
  return createSvgElement("text", { x, y, "text-anchor": anchor }, text);
}

/**
 * Rounds up to an even multiple of a power of ten, so that half of it is a round number too.
 * @param {number} value
 */
function roundUpAxisLimit(value) {
  const step = 2 * 10 ** Math.floor(Math.log10(value));
  return step * Math.ceil(value / step);
}
