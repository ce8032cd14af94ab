export const UNKNOWN = "–";
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];
const MAX_NAME_COUNT = 5;
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, {
  dateStyle: "short",
  timeStyle: "medium",
  hourCycle: "h23",
});
const RANGE_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "long", hourCycle: "h23" });
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number | undefined} count */
export function formatCount(count) {
  return count === undefined ? UNKNOWN : COMPACT.format(Math.round(count));
}

/** @param {number | undefined} bytes */
export function formatBytes(bytes) {
  if (bytes === undefined) {
    return UNKNOWN;
  }
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${(bytes / 1000 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${BYTE_UNITS[exponent]}`;
}

/** @param {number | null} millis */
export function formatDuration(millis) {
  if (millis === null) {
    return UNKNOWN;
  }
  const seconds = Math.max(0, Math.round(millis / 1000));
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (hours >= 24) {
    return `${Math.floor(hours / 24)}d ${hours % 24}h`;
  }
  if (hours > 0) {
    return `${hours}h ${minutes % 60}m`;
  }
  return minutes > 0 ? `${minutes}m ${seconds % 60}s` : `${seconds}s`;
}

/** @param {number | undefined} micros 0 if there was no recent read */
export function formatLatency(micros) {
  return micros ? `${(micros / 1000).toFixed(2)} ms` : UNKNOWN;
}

/** @param {number | null} epochMillis */
export function formatTime(epochMillis) {
  return epochMillis === null ? UNKNOWN : TIME_FORMAT.format(epochMillis);
}

/**
 * @param {number} startMillis
 * @param {number} endMillis
 */
export function formatTimeRange(startMillis, endMillis) {
  return RANGE_FORMAT.formatRange(startMillis, endMillis);
}

/**
 * Lists the first few distinct `names`.
 * @param {string[]} names
 */
export function formatNames(names) {
  const distinct = [...new Set(names)];
  const hiddenCount = distinct.length - MAX_NAME_COUNT;
  return (
    distinct.slice(0, MAX_NAME_COUNT).join(", ") +
    (hiddenCount > 0 ? ` and ${hiddenCount} more` : "")
  );
}

/**
 * Formats the zone of a latency report, which may be `WorstLatency.OTHER_ZONE`.
 * @param {string} zone
 * @param {string} prefix precedes the name of a real zone
 */
export function formatZone(zone, prefix = "") {
  return zone === "_other" ? "clients outside the servers' zones" : prefix + zone;
}
