/** @file Builds elements and formats numbers. A string always becomes a text node, never markup. */

export const PROTOCOLS = ["multi-paxos", "leaderless", "leaderless-timestamp"];

const RATE_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {(Node | string)[]} children
 * @returns {HTMLElement}
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  setAttributes(element, attributes);
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {Node[]} children
 * @returns {SVGElement}
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  setAttributes(element, attributes);
  element.append(...children);
  return element;
}

/**
 * @param {Element} element
 * @param {Record<string, string>} attributes
 * @returns {void}
 */
function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`the page has no element with id "${id}"`);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLInputElement}
 */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * Makes the children of `parent` equal to `children`. It keeps the existing nodes, and so the focus,
 * the scroll positions and the selection of unchanged text.
 * @param {Element} parent
 * @param {(Node | string)[]} children
 * @returns {void}
 */
export function patchChildren(parent, children) {
  const oldNodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = typeof child === "string" ? new Text(child) : child;
    const old = oldNodes[index];
    if (old === undefined) parent.append(node);
    else if (old instanceof Element && node instanceof Element && old.tagName === node.tagName)
      patchElement(old, node);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
  oldNodes.slice(children.length).forEach((node) => node.remove());
}

/**
 * @param {Element} element
 * @param {Element} model
 * @returns {void}
 */
function patchElement(element, model) {
  if (element.isEqualNode(model)) return;
  for (const name of element.getAttributeNames())
    if (!model.hasAttribute(name)) element.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    // The content security policy permits styles only through the CSS object model.
    if (name === "style" && element instanceof HTMLElement) element.style.cssText = value;
    else element.setAttribute(name, value);
  }
  patchChildren(element, [...model.childNodes]);
}

/**
 * Like `patchChildren`, for content that changes order. It waits while text in `parent` is selected.
 * @param {Element} parent
 * @param {(Node | string)[]} children
 * @returns {void}
 */
export function patchUnselectedChildren(parent, children) {
  const selection = getSelection();
  const isSelected = selection?.isCollapsed === false && selection.containsNode(parent, true);
  parent.classList.toggle("paused", isSelected);
  if (!isSelected) patchChildren(parent, children);
}

/**
 * Creates a link to a node's own dashboard, if its address is known.
 * @param {NodeView} node
 * @param {string} text
 * @returns {HTMLElement | string}
 */
export function createNodeLink({ http_address }, text) {
  if (http_address === null) return text;
  return createElement("a", { href: `${location.protocol}//${http_address}/` }, text);
}

/**
 * Creates one entry of a description list.
 * @param {string} name
 * @param {string} value
 * @param {string} className
 * @returns {HTMLElement}
 */
export function createStatistic(name, value, className = "") {
  const children = [createElement("dt", {}, name), createElement("dd", {}, value)];
  return createElement("div", { class: className }, ...children);
}

/**
 * Creates a protocol's name with its colour, and the leader's region if there is one.
 * @param {string} protocol
 * @param {string | null} leaderRegion
 * @returns {HTMLElement}
 */
export function createProtocolLabel(protocol, leaderRegion = null) {
  const text = leaderRegion === null ? protocol : `${protocol}, leader in ${leaderRegion}`;
  return createElement("span", { class: "protocol", "data-protocol": protocol }, text);
}

/**
 * @param {number} value
 * @returns {string}
 */
export function formatNumber(value) {
  return value < 10 && !Number.isInteger(value) ? value.toFixed(1) : RATE_FORMAT.format(value);
}

/**
 * @param {number | null} milliseconds
 * @returns {string}
 */
export function formatLatency(milliseconds) {
  if (milliseconds === null) return "–";
  return milliseconds < 1000
    ? `${formatNumber(milliseconds)} ms`
    : `${(milliseconds / 1000).toFixed(2)} s`;
}

/**
 * @param {number} unixMs
 * @param {number} nowMs
 * @returns {string} The local time, with the date if it is more than 12 hours before `nowMs`.
 */
export function formatTime(unixMs, nowMs) {
  const date = new Date(unixMs);
  const time = date.toLocaleTimeString("en-GB");
  return nowMs - unixMs > 12 * 3_600_000 ? `${date.toLocaleDateString("sv")} ${time}` : time;
}
