/** @file The map of ranges, the key lookup, and the list of hot keys. */

import { fetchJson } from "./api.js";
import {
  PROTOCOLS,
  createElement,
  createProtocolLabel,
  formatNumber,
  formatTime,
  getElement,
  getInput,
  patchChildren,
  patchUnselectedChildren,
} from "./elements.js";
import { abbreviateRegions } from "./regions.js";

/** The area that the cells share, in square pixels. */
const MAP_AREA = 170_000;
const MIN_CELL_SIZE = 11;
const MAX_CELL_SIZE = 52;
/** The smallest cell that shows its leader's region. */
const MIN_LABELLED_CELL_SIZE = 26;

const HEALTH_ORDER = ["healthy", "degraded", "stalled"];

const map = getElement("range-map");

/** @type {RangeView[]} */
let shownRanges = [];
/**
 * The range under the pointer, and the one that a click or a key has selected. Without either,
 * the details show the least healthy range, or else the busiest.
 * A cell can stand for another range at the next refresh, so a chosen range may have no cell.
 * @type {{hovered: RangeView | null, selected: RangeView | null}}
 */
const chosenRanges = { hovered: null, selected: null };
/**
 * The views of the chosen ranges that the node no longer knows, for example after a split.
 * @type {WeakSet<RangeView>}
 */
const endedRanges = new WeakSet();
/**
 * The range that the details describe.
 * @type {RangeView | null}
 */
let detailedRange = null;
/**
 * The latest answer of `api/range` for such a range. Unlike a cell's view, it has `protocol_switch`.
 * @type {RangeView | null}
 */
let fetchedRange = null;
let isFetchingRange = false;

map.addEventListener("pointerover", ({ target, pointerType }) => {
  if (pointerType === "mouse" && target !== map) setRange("hovered", target);
});
map.addEventListener("pointerleave", () => setRange("hovered", null));
map.addEventListener("click", ({ target }) => setRange("selected", target));
map.addEventListener("focusin", ({ target }) => setRange("selected", target));
map.addEventListener("keydown", moveFocus);
getElement("key-form").addEventListener("submit", lookUpKey);

/**
 * @param {ClusterView} cluster
 * @returns {void}
 */
export function renderRanges(cluster) {
  const { ranges } = cluster;
  renderLegend(cluster);
  const area = Math.min(MAP_AREA, map.clientWidth ** 2);
  const fittingSize = Math.floor(Math.sqrt(area / ranges.length)) - 3;
  const cellSize = Math.max(MIN_CELL_SIZE, Math.min(MAX_CELL_SIZE, fittingSize));
  const maxRate = Math.max(10, ...ranges.map(getRequestRate));
  const labels = abbreviateRegions(cellSize >= MIN_LABELLED_CELL_SIZE ? cluster.regions : []);
  map.style.setProperty("--cell-size", `${cellSize}px`);
  shownRanges = ranges;
  patchChildren(
    map,
    ranges.map((range) => createCell(range, maxRate, labels)),
  );
  renderSelection();
}

/**
 * Asks the node for each chosen range that has no cell in `cluster`.
 * @param {ClusterView} cluster
 * @returns {Promise<void>}
 */
export async function refreshChosenRanges({ ranges }) {
  for (const role of /** @type {const} */ (["hovered", "selected"])) {
    const chosen = chosenRanges[role];
    if (chosen === null || ranges.some(({ range_id }) => range_id === chosen.range_id)) continue;
    /** @type {RangeView | null} */
    const current = await fetchJson(`api/range?id=${chosen.range_id}`);
    if (current === null) endedRanges.add(chosen);
    // The viewer may have chosen another range meanwhile.
    else if (chosenRanges[role] === chosen) chosenRanges[role] = current;
  }
}

/**
 * @param {RangeView} range
 * @returns {boolean} Whether `fetchedRange` describes the epoch of `range`.
 */
function isFetched({ range_id, epoch }) {
  return fetchedRange?.range_id === range_id && fetchedRange.epoch === epoch;
}

/**
 * Adds the switch that chose the protocol to the details.
 * @returns {Promise<void>}
 */
export async function refreshProtocolSwitch() {
  if (detailedRange === null || isFetchingRange || isFetched(detailedRange)) return;
  isFetchingRange = true;
  // The next refresh of the page reports a node that does not answer.
  fetchedRange = await fetchJson(`api/range?id=${detailedRange.range_id}`).catch(() => null);
  isFetchingRange = false;
  renderSelection();
}

/**
 * @param {ClusterView} cluster
 * @returns {void}
 */
function renderLegend(cluster) {
  const { protocol_counts, ranges_per_cell } = cluster;
  /** @type {(label: HTMLElement, count: number) => HTMLElement} */
  const createItem = (label, count) =>
    createElement("li", {}, label, " ", createElement("b", {}, formatNumber(count)));
  const items = PROTOCOLS.map((name) =>
    createItem(createProtocolLabel(name), protocol_counts[name] ?? 0),
  );
  const counts = { degraded: cluster.degraded_range_count, stalled: cluster.stalled_range_count };
  for (const [health, count] of Object.entries(counts).filter(([, count]) => count > 0))
    items.push(
      createItem(
        createElement("span", { class: "protocol", "data-range-health": health }, health),
        count,
      ),
    );
  const note = `a cell is the least healthy or the busiest of ${ranges_per_cell} ranges`;
  if (ranges_per_cell > 1) items.push(createElement("li", { class: "note" }, note));
  patchChildren(getElement("protocol-legend"), items);
}

/**
 * @param {RangeView} range
 * @returns {number}
 */
function getRequestRate(range) {
  return range.reads_per_s + range.writes_per_s;
}

/**
 * @param {RangeView} range
 * @param {number} maxRate
 * @param {Map<string, string>} labels The label of each region.
 * @returns {HTMLElement}
 */
function createCell(range, maxRate, labels) {
  const load = Math.sqrt(getRequestRate(range) / maxRate);
  const attributes = {
    "data-protocol": range.protocol,
    "data-range-health": range.health,
    "aria-label": `Range ${range.range_id}, ${range.health}, ${range.protocol}`,
    class: load > 0.5 ? "busy" : "",
  };
  const cell = createElement("button", attributes, labels.get(range.leader_region ?? "") ?? "");
  cell.style.setProperty("--intensity", `${35 + 65 * load}%`);
  return cell;
}

/**
 * @param {"hovered" | "selected"} role
 * @param {EventTarget | null} cell
 * @returns {void}
 */
function setRange(role, cell) {
  chosenRanges.hovered = null;
  chosenRanges[role] = shownRanges[[...map.children].findIndex((child) => child === cell)] ?? null;
  if (role === "selected") deselectDetails();
  renderSelection();
}

/**
 * Selected text stops the updates of the details, which the choice of another range must replace.
 * @returns {void}
 */
function deselectDetails() {
  const selection = getSelection();
  if (selection?.containsNode(getElement("range-details"), true)) selection.removeAllRanges();
}

/**
 * @param {KeyboardEvent} event
 * @returns {void}
 */
function moveFocus(event) {
  const cells = [...map.querySelectorAll("button")];
  const columnCount = getComputedStyle(map).gridTemplateColumns.split(" ").length;
  /** @type {Record<string, number>} */
  const steps = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount };
  const step = steps[event.key];
  if (step === undefined) return;
  event.preventDefault();
  cells[cells.findIndex((cell) => cell === event.target) + step]?.focus();
}

/** @returns {void} */
function renderSelection() {
  const role = chosenRanges.hovered === null ? "selected" : "hovered";
  const shown = shownRanges.find(({ range_id }) => range_id === chosenRanges[role]?.range_id);
  const chosen = (chosenRanges[role] = shown ?? chosenRanges[role]);
  /** @type {(first: RangeView, second: RangeView) => number} */
  const compareRanges = (first, second) =>
    HEALTH_ORDER.indexOf(second.health) - HEALTH_ORDER.indexOf(first.health) ||
    getRequestRate(second) - getRequestRate(first);
  const range = chosen ?? shownRanges.toSorted(compareRanges)[0];
  if (range === undefined) return;
  const tabStopIndex = Math.max(0, shownRanges.indexOf(range));
  // Only one cell is a tab stop, since there may be a thousand.
  map.querySelectorAll("button").forEach((cell, index) => {
    cell.classList.toggle("selected", shownRanges[index] === range);
    cell.tabIndex = index === tabStopIndex ? 0 : -1;
  });
  let note = chosen === null && range.health === "healthy" ? " (busiest)" : "";
  if (chosen !== null && shown === undefined) note = " (not on the map)";
  const protocol_switch = (isFetched(range) ? fetchedRange : range)?.protocol_switch ?? null;
  const details = endedRanges.has(range)
    ? [
        `Range ${range.range_id} (not on the map) no longer exists. Look up a key for its successor.`,
      ]
    : describeRange({ ...range, protocol_switch }, note);
  // Selected text must not keep an earlier health on the page.
  if (range.health !== detailedRange?.health) deselectDetails();
  detailedRange = range;
  patchUnselectedChildren(getElement("range-details"), details);
}

/**
 * @param {RangeView} range
 * @param {string} note What follows the range's name.
 * @returns {(Node | string)[]}
 */
function describeRange(range, note) {
  const { range_id, epoch, start, end, health, awaited_nodes, writes_per_s, reads_per_s } = range;
  let cause = awaited_nodes.length > 0 ? `, waiting for node ${awaited_nodes.join(", ")}` : "";
  if (range.stalled_key_count > 0) {
    const keys = range.stalled_key_count === 1 ? "1 key" : `${range.stalled_key_count} keys`;
    cause = ` on ${keys}, whose transactions wait for another range`;
  }
  return [
    createElement("b", {}, `Range ${range_id}`),
    `${note} · `,
    createElement("span", { "data-health": health }, health + cause),
    ` · epoch ${epoch ?? "unknown"} · `,
    createProtocolLabel(range.protocol, range.leader_region),
    range.is_pinned ? " · pinned" : "",
    ` · ${formatNumber(writes_per_s)} writes/s · ${formatNumber(reads_per_s)} reads/s`,
    createElement(
      "span",
      { class: "note" },
      createElement("br", {}),
      "from ",
      start === "" ? "the first key" : createElement("code", {}, start),
      " to ",
      end === null ? "the last key" : createElement("code", {}, end),
      `, on node ${range.members.join(", ")}`,
      createElement("br", {}),
      describeSwitch("last switch", range.last_switch),
      ...(range.protocol_switch === null
        ? []
        : [createElement("br", {}), describeSwitch("protocol chosen", range.protocol_switch)]),
    ),
  ];
}

/**
 * @param {string} label
 * @param {OpeningView | null} opening
 * @returns {string}
 */
function describeSwitch(label, opening) {
  if (opening === null) return `${label} unknown`;
  const { opened_at_ms, cause, reason } = opening;
  return `${label} at ${formatTime(opened_at_ms, Date.now())} (${cause}): ${reason}`;
}

/**
 * @param {Event} event
 * @returns {Promise<void>}
 */
async function lookUpKey(event) {
  event.preventDefault();
  const result = getElement("key-result");
  const time = new Date().toLocaleTimeString("en-GB");
  try {
    /** @type {KeyMatch[]} */
    const matches = await fetchJson(`api/range?key=${encodeURIComponent(getInput("key").value)}`);
    if (matches[0] === undefined) throw new Error("no reachable node knows the range of this key");
    const lines = matches.flatMap(({ range, description }) => [
      createElement("br", {}),
      ...describeRange(range, ` held ${description} at ${time}`),
    ]);
    result.replaceChildren(...lines.slice(1));
    chosenRanges.selected = matches[0].range;
    deselectDetails();
    renderSelection();
  } catch (error) {
    result.replaceChildren(createElement("span", { class: "error" }, `${error}`));
  }
}

/**
 * @param {HotKeyView[]} hotKeys The most written keys first.
 * @returns {void}
 */
export function renderHotKeys(hotKeys) {
  const items = hotKeys.map(({ key, range_id, protocol, writes_per_s }) => {
    const bar = createElement("div", { class: "bar", "data-protocol": protocol });
    bar.style.width = `${(100 * writes_per_s) / (hotKeys[0]?.writes_per_s ?? 1)}%`;
    const row = createElement(
      "div",
      { class: "row" },
      createElement("code", {}, key),
      formatNumber(writes_per_s),
    );
    return createElement("li", { title: `${key} in range ${range_id}, ${protocol}` }, row, bar);
  });
  if (items.length === 0)
    items.push(createElement("li", { class: "note" }, "No key is written often."));
  patchUnselectedChildren(getElement("hot-keys"), items);
}
