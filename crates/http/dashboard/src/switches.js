/** @file The timeline of switches, and the table of their reasons. */

import {
  PROTOCOLS,
  createElement,
  createProtocolLabel,
  formatTime,
  getElement,
  patchChildren,
  patchUnselectedChildren,
} from "./elements.js";

const MIN_TIMELINE_MS = 60_000;
const AXIS_LABEL_COUNT = 5;

/**
 * @param {ClusterView} cluster
 * @returns {void}
 */
export function renderSwitches({ switches, time_ms, warning }) {
  getElement("switch-warning").hidden = warning === null;
  patchChildren(getElement("switch-warning"), [warning ?? ""]);
  renderTimeline(switches, time_ms);
  patchUnselectedChildren(
    getElement("switches"),
    switches.map((entry) => createRow(entry, time_ms)),
  );
}

/**
 * @param {SwitchView[]} switches
 * @param {number} nowMs
 * @returns {void}
 */
function renderTimeline(switches, nowMs) {
  const startMs = Math.min(nowMs - MIN_TIMELINE_MS, ...switches.map((entry) => entry.opened_at_ms));
  const lanes = PROTOCOLS.flatMap((protocol) => {
    const entries = switches.filter((entry) => entry.protocol === protocol);
    const marks = entries.map(({ range_id, opened_at_ms, reason }) => {
      const mark = createElement("i", { title: `range ${range_id}: ${reason}` });
      mark.style.left = `${100 * Math.min(1, (opened_at_ms - startMs) / (nowMs - startMs))}%`;
      return mark;
    });
    const lane = createElement("div", { class: "lane", "data-protocol": protocol }, ...marks);
    return [createProtocolLabel(protocol), lane];
  });
  const labels = Array.from({ length: AXIS_LABEL_COUNT }, (_, index) => {
    const timeMs = startMs + ((nowMs - startMs) * index) / (AXIS_LABEL_COUNT - 1);
    return createElement("span", {}, formatTime(timeMs, nowMs));
  });
  const axis = createElement("div", { class: "axis row note" }, ...labels);
  patchChildren(getElement("timeline"), [...lanes, axis]);
}

/**
 * @param {SwitchView} entry
 * @param {number} nowMs
 * @returns {HTMLElement}
 */
function createRow(entry, nowMs) {
  const isUnplanned = entry.cause === "escape" || entry.cause === "recovery";
  const cells = [
    formatTime(entry.opened_at_ms, nowMs),
    entry.range_id === 0 ? "configuration" : `${entry.range_id}`,
    `${entry.epoch}`,
    createProtocolLabel(entry.protocol, entry.leader_region),
    createElement("span", { class: isUnplanned ? "error" : "" }, entry.cause),
    entry.reason,
  ];
  return createElement("tr", {}, ...cells.map((content) => createElement("td", {}, content)));
}
