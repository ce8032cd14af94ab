import { fetchDocument, ResponseError } from "./api.js";
import {
  createBadge,
  createElement,
  createTable,
  getElement,
  getInput,
  updateChildren,
} from "./dom.js";
import { formatCount } from "./format.js";

const MAX_ROW_COUNT = 20;
/** @type {Record<string, string>} */
const NAME_COLUMNS = { caller: "Caller", table: "Table", key: "Key", server: "Server" };

/** Loads and renders the busiest callers, tables, keys or servers, as `flipstore top` does. */
export async function refreshTop() {
  const by = getInput("#top-by").value;
  /** @type {Node[]} */
  let content;
  let needsToken = false;
  try {
    // Keys come from the API, which requires an admin token even where the console requires none.
    content = createReport(await fetchDocument(by === "key" ? "v1/top/key" : `console/top/${by}`));
  } catch (error) {
    const isRefused = error instanceof ResponseError && [401, 403].includes(error.status);
    needsToken = isRefused && by === "key";
    const refusal = needsToken
      ? "Only an admin token can see keys."
      : "Only a token for all tables can see the traffic.";
    content = [
      createElement("p", { class: "muted" }, isRefused ? refusal : "The leader does not answer."),
    ];
  }
  if (by === getInput("#top-by").value) {
    getElement("#top-sign-in").hidden = !needsToken;
    updateChildren(getElement("#top-rows"), content);
  }
}

/** @param {TopReport} report */
function createReport({ by, window_seconds, recent_keys_per_second, rows }) {
  if (rows.length === 0) {
    const text = by === "key" ? "No key is frequent." : "No lookups in the last minute.";
    return [createElement("p", { class: "muted" }, text)];
  }
  const columns = [
    NAME_COLUMNS[by] ?? "",
    "Keys/s, last 5 s",
    window_seconds < 60 ? "Keys/s, since the election" : "Keys/s, last minute",
    by === "key" ? "Table" : "Share, last 5 s",
  ];
  const cells = rows
    .slice(0, MAX_ROW_COUNT)
    .map((row) => [
      [
        by === "key" ? createElement("code", {}, row.name) : row.name,
        " ",
        row.encoding ? createBadge("inactive", row.encoding) : "",
        row.refused_keys_per_second > 0
          ? createBadge(
              "warning",
              `over its rate: ${formatRate(row.refused_keys_per_second)} keys/s refused`,
            )
          : "",
      ],
      [formatRate(row.recent_keys_per_second)],
      [formatRate(row.keys_per_second)],
      [
        row.table ??
          `${((100 * row.recent_keys_per_second) / (recent_keys_per_second || 1)).toFixed(0)}%`,
      ],
    ]);
  return [createTable(columns, cells)];
}

/** @param {number} rate */
function formatRate(rate) {
  return rate > 0 && rate < 1 ? "<1" : formatCount(rate);
}
