/** @file The cluster's health, and what to do about each problem. */

import { createElement, getElement, patchChildren } from "./elements.js";

/**
 * @param {ClusterView} cluster
 * @returns {void}
 */
export function renderHealth({ health, findings, finding_count, refuses_writes }) {
  const hasOnlyWarnings = health === "healthy" && findings.length > 0;
  const suffix = refuses_writes ? ", and refuses writes" : hasOnlyWarnings ? ", with warnings" : "";
  getElement("health-panel").dataset.health = hasOnlyWarnings ? "warning" : health;
  patchChildren(getElement("health"), [`The cluster is ${health}${suffix}`]);
  document.title = health === "healthy" ? "epochkv" : `${health} · epochkv`;

  const kinds = new Set(findings.map(({ kind }) => kind));
  const items = [...kinds].map((kind) =>
    createItem(findings.filter((finding) => finding.kind === kind)),
  );
  const omittedCount = finding_count - findings.length;
  if (omittedCount > 0) {
    const text = `and ${omittedCount} more; \`epochkv cluster status --json\` lists all`;
    items.push(createElement("li", { class: "note" }, createElement("p", {}, ...formatCode(text))));
  }
  patchChildren(getElement("findings"), items);
}

/**
 * @param {Finding[]} findings All of one kind.
 * @returns {HTMLElement}
 */
function createItem(findings) {
  const { kind = "", severity = "", advice = "" } = findings[0] ?? {};
  return createElement(
    "li",
    { "data-kind": kind, "data-health": severity },
    createElement("b", {}, kind),
    ...findings.map(({ message }) => createElement("p", {}, message)),
    createElement("p", { class: "note" }, ...formatCode(advice)),
  );
}

/**
 * @param {string} text
 * @returns {(Node | string)[]} The text, with its parts in backticks as code.
 */
function formatCode(text) {
  return text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
}
