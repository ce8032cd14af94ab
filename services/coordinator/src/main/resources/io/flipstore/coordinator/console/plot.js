import { createElement, createSvgElement } from "./dom.js";

const WIDTH = 400;
const HEIGHT = 170;
const LEFT = 54;
const RIGHT = WIDTH - 6;
const TOP = 16;
const BOTTOM = HEIGHT - 20;
const MIN_LABEL_DISTANCE = 26;
/** Each zone's line is shifted by this much, so that lines with equal values stay visible. */
const LINE_OFFSET = 2.2;
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });

/**
 * Creates a line plot with one line per zone. A line has a gap where no lookup was reported. The
 * scale is logarithmic, so that a spike in one zone does not flatten the other lines.
 * @param {PlotMetric} metric
 * @param {PlotData} data
 * @param {number} cursorMillis the start of the selected interval
 */
export function createPlot(metric, data, cursorMillis) {
  const values = data.lines.flatMap((line) => line.points.map(metric.getValue));
  /** @param {number} value */
  const getDecade = (value) => Math.log10(Math.max(1, value / metric.minValue));
  const decadeCount = Math.max(2, Math.ceil(getDecade(Math.max(0, ...values))));
  const spanMillis = data.endMillis - data.startMillis;
  /** @param {number} millis */
  const getX = (millis) =>
    LEFT + ((RIGHT - LEFT) * Math.max(0, millis - data.startMillis)) / spanMillis;
  /** @param {number} value */
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * getDecade(value)) / decadeCount;
  /** @param {number} startMillis */
  const getPointX = (startMillis) =>
    getX(Math.min(getIntervalStart(data, startMillis) + data.intervalMillis / 2, data.endMillis));
  /** @type {(className: string, value: number) => Element} */
  const createRule = (className, value) =>
    createSvgElement("path", { class: className, d: `M${LEFT} ${getY(value)}H${RIGHT}` });

  const valueAxis = Array.from({ length: decadeCount + 1 }, (_, decade) => {
    const value = metric.minValue * 10 ** decade;
    return [
      createRule("grid", value),
      createLabel(LEFT - 6, getY(value) + 4, "end", metric.formatValue(value)),
    ];
  }).flat();
  const timeAxis = ["start", "middle", "end"].map((anchor, index) => {
    const millis = data.startMillis + (spanMillis * index) / 2;
    return createLabel(getX(millis), HEIGHT - 2, anchor, TIME_FORMAT.format(millis));
  });
  const lines = data.lines.map(({ zone, className, points }, lineIndex) => {
    const offset = LINE_OFFSET * (lineIndex - (data.lines.length - 1) / 2);
    const segments = points.map((point, index) => {
      const gapMillis =
        point.start_at_millis - getIntervalStart(data, points[index - 1]?.start_at_millis ?? 0);
      const position = `${getPointX(point.start_at_millis).toFixed(1)} ${(getY(metric.getValue(point)) + offset).toFixed(1)}`;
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
      ...valueAxis,
      ...timeAxis,
      createSvgElement("path", {
        class: "cursor",
        d: `M${getPointX(cursorMillis)} ${TOP}V${BOTTOM}`,
      }),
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
 * Returns the time that `svg`, a plot of `data`, shows at the viewport coordinate `clientX`.
 * @param {PlotData} data
 * @param {Element} svg
 * @param {number} clientX
 */
export function getTimeAt(data, svg, clientX) {
  const { left, width } = svg.getBoundingClientRect();
  const fraction = (((clientX - left) * WIDTH) / width - LEFT) / (RIGHT - LEFT);
  return data.startMillis + fraction * (data.endMillis - data.startMillis);
}

/**
 * @param {PlotData} data
 * @param {number} millis
 */
export function getIntervalStart(data, millis) {
  return data.intervalMillis * Math.floor(millis / data.intervalMillis);
}
