// The axes of the two maps.

import { createElement, setChildren } from "./elements.js";
import { formatNumber } from "./format.js";

const MIN_ASPECT_RATIO = 0.6;
const MAX_ASPECT_RATIO = 4;
const MAX_TICK_INTERVAL_COUNT = 4;

/** Gives both maps the shape of the grid, and its degrees or projected coordinates as axes. */
export function showAxes({ bbox: [minX, minY, maxX, maxY], units }) {
  const aspectRatio = Math.min(MAX_ASPECT_RATIO, Math.max(MIN_ASPECT_RATIO, (maxX - minX) / (maxY - minY)));
  for (const map of document.querySelectorAll(".map")) {
    map.style.setProperty("--aspect-ratio", aspectRatio);
    setChildren(map.querySelector(".lon-axis"), ...createTicks(minX, maxX, "left", "WE", units));
    setChildren(map.querySelector(".lat-axis"), ...createTicks(minY, maxY, "bottom", "SN", units));
  }
}

/** hemispheres has the letters for negative and positive values. */
function formatDegrees(position, hemispheres) {
  const degrees = position > 180 ? position - 360 : position;
  const hemisphere = degrees % 180 === 0 ? "" : hemispheres[Number(degrees > 0)];
  return `${formatNumber(Math.abs(degrees), 8)}°${hemisphere}`;
}

function formatLength(position, units) {
  return units === "m" ? `${formatNumber(position / 1000, 8)}\u00a0km` : formatNumber(position, 8);
}

/** Returns labels at round values: of degrees, or of lengths if units is given. */
function createTicks(start, end, offsetProperty, hemispheres, units) {
  const minInterval = (end - start) / MAX_TICK_INTERVAL_COUNT;
  const magnitude = 10 ** Math.floor(Math.log10(minInterval));
  const factors = magnitude === 10 && !units ? [1, 2, 3, 4.5, 6, 9] : [1, 2, 5, 10];
  const interval = magnitude * (factors.find((factor) => factor * magnitude >= minInterval) ?? 10);
  const ticks = [];
  for (let index = Math.ceil(start / interval); index * interval <= end; index++) {
    const position = index * interval || 0; // Replaces -0.
    const tick = createElement("span", {}, units ? formatLength(position, units) : formatDegrees(position, hemispheres));
    tick.style[offsetProperty] = `${(100 * (position - start)) / (end - start)}%`;
    ticks.push(tick);
  }
  return ticks;
}
