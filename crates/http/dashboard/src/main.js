/** @file Polls the node that served the page, and renders the cluster. */

import { fetchJson } from "./api.js";
import {
  createNodeLink,
  createStatistic,
  formatNumber,
  getElement,
  patchChildren,
} from "./elements.js";
import { renderHealth } from "./health.js";
import {
  refreshChosenRanges,
  refreshProtocolSwitch,
  renderHotKeys,
  renderRanges,
} from "./ranges.js";
import { renderRegions } from "./regions.js";
import { renderSwitches } from "./switches.js";

const RETRY_INTERVAL_MS = 2_000;
/** The time for which the node waits for a silent peer before it answers. */
const PEER_TIMEOUT_MS = 2_000;

/** The node's interval between refreshes. Like its time for an answer, it grows with the range count. */
let refreshIntervalMs = 1_000;

/**
 * A node of each region, for the case that this one stops answering.
 * @type {NodeView[]}
 */
let alternativeNodes = [];

/**
 * @param {ClusterView} cluster
 * @returns {void}
 */
function renderHeader(cluster) {
  const { node_id, regions, range_count, switch_count, failures_per_s } = cluster;
  const nodes = regions.flatMap((region) => region.nodes);
  const readyCount = nodes.filter(
    ({ health }) => health === "ready" || health === "draining",
  ).length;
  const unpolledCount = nodes.filter(({ health }) => health === "unknown").length;
  const writeRate = regions.reduce((sum, region) => sum + region.writes.per_s, 0);
  const readRate = regions.reduce((sum, region) => sum + region.reads.per_s, 0);
  patchChildren(getElement("identity"), [`the cluster as node ${node_id} sees it`]);
  patchChildren(getElement("totals"), [
    createStatistic(
      "nodes ready",
      `${readyCount} of ${nodes.length}`,
      readyCount + unpolledCount < nodes.length ? "error" : "",
    ),
    createStatistic("ranges", range_count === 0 ? "–" : formatNumber(range_count)),
    createStatistic("writes/s", formatNumber(writeRate)),
    createStatistic("reads/s", formatNumber(readRate)),
    createStatistic("failures/s", formatNumber(failures_per_s), failures_per_s > 0 ? "error" : ""),
    createStatistic("switches", switch_count === null ? "–" : formatNumber(switch_count)),
  ]);
}

/**
 * @param {(Node | string)[]} content Why the page shows an earlier state; empty if it is current.
 * @returns {void}
 */
function renderWarning(content) {
  const warning = getElement("warning");
  warning.hidden = content.length === 0;
  patchChildren(warning, content);
  document.body.classList.toggle("stale", content.length > 0);
}

/**
 * @param {string} symptom
 * @returns {void}
 */
function renderSilentNode(symptom) {
  const links = alternativeNodes.flatMap((node) => [" ", createNodeLink(node, `node ${node.id}`)]);
  renderWarning([`This node ${symptom}. Every node serves this page.`, ...links]);
}

/** @returns {Promise<number>} The time until the next refresh, in milliseconds. */
async function refreshPage() {
  const lateAnswerTimer = setTimeout(() => {
    if (getElement("token-form").hidden) renderSilentNode("is late with its answer");
  }, PEER_TIMEOUT_MS + refreshIntervalMs);
  try {
    /** @type {ClusterView} */
    const cluster = await fetchJson("api/cluster");
    await refreshChosenRanges(cluster);
    alternativeNodes = cluster.regions.flatMap(
      ({ nodes }) =>
        nodes.find(
          ({ id, health }) =>
            id !== cluster.node_id &&
            health !== "unreachable" &&
            health !== "lost" &&
            health !== "unknown",
        ) ?? [],
    );
    getElement("content").hidden = false;
    renderHealth(cluster);
    renderHeader(cluster);
    renderRegions(cluster);
    renderRanges(cluster);
    renderHotKeys(cluster.hot_keys);
    renderSwitches(cluster);
    renderWarning([]);
    refreshProtocolSwitch();
    refreshIntervalMs = cluster.refresh_interval_ms;
    return refreshIntervalMs;
  } catch (error) {
    renderSilentNode(`does not answer (${error})`);
    return RETRY_INTERVAL_MS;
  } finally {
    clearTimeout(lateAnswerTimer);
  }
}

for (;;) {
  if (document.hidden) document.body.classList.add("stale");
  const delayMs = document.hidden ? RETRY_INTERVAL_MS : await refreshPage();
  // A browser delays the timers of a hidden tab, so its return ends the wait.
  await new Promise((resolve) => {
    setTimeout(resolve, delayMs);
    document.onvisibilitychange = resolve;
  });
}
