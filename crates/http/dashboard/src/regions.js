/** @file One card per region: its nodes, and its latency beside the floor. */

import {
  createElement,
  createNodeLink,
  createStatistic,
  createSvgElement,
  formatLatency,
  formatNumber,
  getElement,
  patchChildren,
} from "./elements.js";

const MAX_SAMPLE_COUNT = 180;
const MIN_CHART_SAMPLE_COUNT = 30;

/** @typedef {{p50: number | null, p99: number | null, floor: number | null}} Sample */

/**
 * The write latencies of each region since the page was loaded, oldest first.
 * @type {Map<string, Sample[]>}
 */
const samplesByRegion = new Map();

/**
 * @param {ClusterView} cluster
 * @returns {void}
 */
export function renderRegions({ regions, findings }) {
  regions.forEach(recordSample);
  const maxMs = computeChartLimitMs(regions);
  const labels = abbreviateRegions(regions);
  const cards = regions.map((region) =>
    createCard(region, labels.get(region.name) ?? "", findings, maxMs),
  );
  patchChildren(getElement("regions"), cards);
}

/**
 * Returns a distinct label of a few characters for each region.
 * @param {RegionView[]} regions
 * @returns {Map<string, string>}
 */
export function abbreviateRegions(regions) {
  const words = regions.map(({ name }) => name.toLowerCase().match(/\p{L}+|\d+/gu) ?? []);
  const candidates = [
    words.map((parts) => parts.join("").slice(0, 3)),
    words.map((parts) =>
      parts
        .map((part) => part[0])
        .join("")
        .slice(0, 3),
    ),
  ];
  const labels =
    candidates.find((names) => new Set(names).size === names.length) ??
    words.map((parts, index) => `${parts.join("").slice(0, 2)}${index + 1}`);
  return new Map(regions.map(({ name }, index) => [name, labels[index] ?? ""]));
}

/**
 * Returns the scale of all charts. A past spike is clipped, so that it does not flatten the rest.
 * @param {RegionView[]} regions
 * @returns {number}
 */
function computeChartLimitMs(regions) {
  const floorLimits = [...samplesByRegion.values()].map(
    (samples) => 2 * (samples.findLast(({ floor }) => floor !== null)?.floor ?? 0),
  );
  const limitMs = Math.max(
    1,
    ...floorLimits,
    ...regions.map(({ writes }) => 1.1 * (writes.p99_ms ?? 0)),
  );
  const stepMs = 10 ** Math.floor(Math.log10(limitMs));
  return stepMs * Math.ceil(limitMs / stepMs);
}

/**
 * @param {RegionView} region
 * @returns {void}
 */
function recordSample({ name, writes, floor_ms }) {
  const sample = { p50: writes.p50_ms, p99: writes.p99_ms, floor: floor_ms };
  samplesByRegion.set(
    name,
    [...(samplesByRegion.get(name) ?? []), sample].slice(-MAX_SAMPLE_COUNT),
  );
}

/**
 * @param {RegionView} region
 * @param {string} label
 * @param {Finding[]} findings
 * @param {number} maxMs
 * @returns {HTMLElement}
 */
function createCard({ name, nodes, floor_ms, reads, writes }, label, findings, maxMs) {
  const rates = `${formatNumber(writes.per_s)} writes/s · ${formatNumber(reads.per_s)} reads/s`;
  const floor = createStatistic("floor", formatLatency(floor_ms), "floor");
  floor.title = "The measured round trip to a majority of replicas. No write can be faster.";
  return createElement(
    "article",
    { class: "panel region" },
    createElement(
      "div",
      {},
      createElement(
        "div",
        { class: "row" },
        createElement("h2", {}, name),
        createElement("abbr", { class: "note", title: "The label on the map of ranges" }, label),
      ),
      createElement("p", { class: "note" }, rates),
    ),
    createElement(
      "dl",
      { class: "latency-summary" },
      createStatistic("write p50", formatLatency(writes.p50_ms), "p50"),
      createStatistic("p99", formatLatency(writes.p99_ms)),
      floor,
    ),
    createElement(
      "figure",
      {},
      createChart(samplesByRegion.get(name) ?? [], maxMs),
      createElement("figcaption", {}, `0 to ${formatLatency(maxMs)}`),
    ),
    createElement(
      "p",
      { class: "row" },
      createElement("span", { class: "note" }, "read p50 / p99"),
      `${formatLatency(reads.p50_ms)} / ${formatLatency(reads.p99_ms)}`,
    ),
    createElement(
      "ul",
      { class: "nodes", "aria-label": "Nodes" },
      ...nodes.map((node) => createNodeItem(node, findings)),
    ),
  );
}

/**
 * @param {NodeView} node
 * @param {Finding[]} findings
 * @returns {HTMLElement}
 */
function createNodeItem(node, findings) {
  const { id, details } = node;
  const finding = findings.find(({ nodes }) => node.health === "ready" && nodes.includes(id));
  const state = finding?.kind ?? node.health;
  const text = state === "ready" || state === "unknown" ? `${id}` : `${id} ${state}`;
  const attributes = {
    "data-health": finding?.severity ?? node.health,
    title: `node ${id}: ${details}`,
  };
  return createElement("li", attributes, createNodeLink(node, text));
}

/**
 * @param {Sample[]} samples
 * @param {number} maxMs
 * @returns {SVGElement}
 */
function createChart(samples, maxMs) {
  const width = Math.max(samples.length - 1, MIN_CHART_SAMPLE_COUNT);
  const paths = /** @type {const} */ (["floor", "p99", "p50"]).map((series) => {
    const values = samples.map((sample) => sample[series]);
    return createSvgElement("path", { class: series, d: formatPath(values, maxMs) });
  });
  const attributes = {
    class: "latency-chart",
    viewBox: `${samples.length - 1 - width} 0 ${width} ${maxMs}`,
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": `Write latency since the page was loaded, from 0 to ${formatLatency(maxMs)}`,
  };
  return createSvgElement("svg", attributes, ...paths);
}

/**
 * @param {(number | null)[]} values
 * @param {number} maxMs
 * @returns {string} An SVG path that has a gap at each missing value.
 */
function formatPath(values, maxMs) {
  const commands = values.map((value, index) => {
    const command = (values[index - 1] ?? null) === null ? "M" : "L";
    return value === null ? "" : `${command}${index} ${Math.max(0, maxMs - value)}`;
  });
  return commands.join("");
}
