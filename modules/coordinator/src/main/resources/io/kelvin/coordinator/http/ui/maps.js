// The slices and the result preview, drawn over the grid with north at the top.

import { createElement, createSwatch, findElement, setChildren } from "./elements.js";
import { formatNumber, formatQuantity } from "./format.js";

const CANVAS_SIDE_PIXELS = 1440;
const MAX_LEGEND_LENGTH = 16;
const STATE_COLORS = new Map([
  ["pending", "#aab3c0"],
  ["running", "#f0a630"],
  ["finished", "#2fa36b"],
  ["empty", "#aab3c033"],
]);
const RAMP_COLORS = [[68, 1, 84], [59, 82, 139], [33, 145, 140], [94, 201, 98], [253, 231, 37]];

/** Returns a color per node id. Consecutive hues differ by the golden angle, so they stay distinct. */
export function assignNodeColors(nodeIds) {
  return new Map(nodeIds.toSorted().map((id, index) => [id, `oklch(68% 0.125 ${(255 + 137.5 * index) % 360})`]));
}

export function showMessage(figureSelector, message) {
  findElement(`${figureSelector} .map`).hidden = true;
  setChildren(findElement(`${figureSelector} figcaption`), message);
}

export function showSlices(map, nodeColors, isByNode) {
  if (map.slices.length === 0) {
    showMessage("#slices", "The slices are not known.");
    return;
  }
  const scale = CANVAS_SIDE_PIXELS / Math.max(map.width, map.height);
  const context = resetCanvas("#slices", Math.ceil(map.width * scale), Math.ceil(map.height * scale));
  const getLabel = (slice) => (isByNode && slice.node ? slice.node : slice.state);
  const getColor = (slice) => (isByNode && nodeColors.get(slice.node)) || STATE_COLORS.get(slice.state);
  const getX = (column) => Math.round(column * map.sample_width * scale);
  const getY = (row) => Math.round(context.canvas.height - row * map.sample_height * scale);
  const borders = new Path2D();
  map.slice_indices.forEach((indices, row) =>
    indices.forEach((index, column) => {
      const slice = map.slices[index];
      const [left, top, right, bottom] = [getX(column), getY(row + 1), getX(column + 1), getY(row)];
      context.globalAlpha = slice.state === "running" ? 0.25 + 0.5 * slice.progress : 1;
      context.fillStyle = getColor(slice);
      context.fillRect(left, top, right - left, bottom - top);
      if ((indices[column + 1] ?? index) !== index) {
        borders.rect(right - 1, top, 2, bottom - top);
      }
      if ((map.slice_indices[row + 1]?.[column] ?? index) !== index) {
        borders.rect(left, top - 1, right - left, 2);
      }
    }),
  );
  context.globalAlpha = 1;
  context.fillStyle = "white";
  context.fill(borders);

  const legend = [...new Map(map.slices.map((slice) => [getLabel(slice), getColor(slice)]))].sort();
  const [west, south, east, north] = map.bbox.map((edge) => formatNumber(edge, map.units ? 8 : 6));
  const extent = map.units
    ? `x ${west} to ${east} ${map.units}, y ${south} to ${north} ${map.units}`
    : `lon ${west} to ${east}, lat ${south} to ${north}`;
  const finishedCount = map.slices.filter((slice) => slice.state === "finished" || slice.state === "empty").length;
  setChildren(
    findElement("#slices figcaption"),
    ...legend.slice(0, MAX_LEGEND_LENGTH).map(([label, color]) => createSwatch(color, label)),
    `${finishedCount} of ${map.slices.length} finished · ${extent}`,
  );
}

export function showPreview(preview) {
  const sortedValues = Float64Array.from(preview.values.filter((value) => value !== null)).sort();
  if (sortedValues.length === 0) {
    showMessage("#preview", "Every sampled cell is empty.");
    return;
  }
  // The ramp spans the 1st to the 99th percentile, so that outliers do not flatten it.
  const outlierCount = Math.floor(sortedValues.length / 100);
  const isFlat = sortedValues[outlierCount] === sortedValues.at(-1 - outlierCount);
  const [low, high] = [sortedValues[isFlat ? 0 : outlierCount], sortedValues.at(isFlat ? -1 : -1 - outlierCount)];
  const image = new ImageData(preview.width, preview.height);
  preview.values.forEach((value, index) => {
    if (value !== null) {
      const y = preview.height - 1 - Math.floor(index / preview.width);
      const color = interpolateColor((value - low) / (high - low || 1));
      image.data.set([...color, 255], 4 * (y * preview.width + (index % preview.width)));
    }
  });
  resetCanvas("#preview", preview.width, preview.height).putImageData(image, 0, 0);
  const rangeName = isFlat || outlierCount === 0 ? "minimum to maximum" : "1st to 99th percentile";
  const gradient = `linear-gradient(to right, ${RAMP_COLORS.map((color) => `rgb(${color})`)})`;
  setChildren(
    findElement("#preview figcaption"),
    createElement("span", {}, formatQuantity(low, preview.units)),
    createSwatch(gradient, "", "swatch ramp"),
    createElement("span", {}, formatQuantity(high, preview.units)),
    `${rangeName} of ${preview.width} × ${preview.height} sampled cells`,
  );
}

function interpolateColor(fraction) {
  const position = Math.min(1, Math.max(0, fraction)) * (RAMP_COLORS.length - 1);
  const index = Math.min(Math.floor(position), RAMP_COLORS.length - 2);
  return RAMP_COLORS[index].map((start, channel) => start + (RAMP_COLORS[index + 1][channel] - start) * (position - index));
}

function resetCanvas(figureSelector, width, height) {
  findElement(`${figureSelector} .map`).hidden = false;
  return Object.assign(findElement(`${figureSelector} canvas`), { width, height }).getContext("2d");
}
