// Each function returns null for an unknown value.

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const DIMENSIONLESS_UNITS = "1";
const TIME_UNITS = "seconds after 1970-01-01 00:00:00";

export function formatNumber(value, digitCount = 3) {
  return value?.toLocaleString("en", { maximumSignificantDigits: digitCount }) ?? null;
}

export function formatCount(count) {
  return count?.toLocaleString("en", count < 1e5 ? {} : { notation: "compact", maximumSignificantDigits: 3 }) ?? null;
}

export function formatBytes(byteCount) {
  if (byteCount == null) {
    return null;
  }
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${formatNumber(byteCount / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

export function formatReason(reason) {
  return reason?.replace(/\b(\d+) bytes\b/g, (_, byteCount) => formatBytes(Number(byteCount))) ?? null;
}

export function formatSeconds(seconds) {
  if (seconds == null) {
    return null;
  }
  return seconds < 1 ? `${Math.round(seconds * 1000)} ms` : `${formatNumber(seconds)} s`;
}

/** Rounds an estimate up, to seconds or minutes. */
export function formatRemainingTime(seconds) {
  if (seconds == null) {
    return null;
  }
  return seconds < 120 ? `about ${Math.ceil(seconds)} s` : `about ${Math.ceil(seconds / 60)} min`;
}

export function formatPercent(fraction) {
  return `${Math.floor(100 * fraction)}%`;
}

/** Formats milliseconds since 1970, or an ISO 8601 string. */
export function formatInstant(instant) {
  return new Date(instant).toJSON()?.replace("T", " ").replace(/\.\d+Z$/, " UTC") ?? null;
}

/** Formats a value of a result array, with its CF units. An integer, such as a count, is not rounded. */
export function formatQuantity(value, units) {
  const instant = units === TIME_UNITS ? formatInstant(1000 * value) : null;
  const digitCount = Number.isSafeInteger(value) ? 16 : 6;
  return instant ?? formatNumber(value, digitCount) + (units && units !== DIMENSIONLESS_UNITS ? ` ${units}` : "");
}

/** The leader's clock minus the browser's. */
let clockOffsetMillis = 0;

/** Takes the leader's present time, which release 0.6.0 does not state. */
export function setLeaderTime(instant) {
  clockOffsetMillis = instant ? Date.parse(instant) - Date.now() : 0;
}

/** Returns the time from a query's acceptance until its end, or until now by the leader's clock. */
export function formatElapsedTime(query) {
  const endMillis = query.ended_at ? Date.parse(query.ended_at) : Date.now() + clockOffsetMillis;
  return formatSeconds(Math.max(0, endMillis - Date.parse(query.accepted_at)) / 1000);
}
