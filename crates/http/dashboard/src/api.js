/** @file Calls the node that served the page, with the viewer's token. */

import { getElement, getInput } from "./elements.js";

const REQUEST_TIMEOUT_MS = 10_000;
const TOKEN_KEY = "epochkv-token";
/** The node answers a larger header with 431, or closes the connection, instead of asking for a token. */
const MAX_TOKEN_LENGTH = 8_000;

/**
 * Fetches `path`. If the node refuses the token, it asks the viewer for one and tries again.
 * @param {string} path
 * @returns {Promise<any>}
 */
export async function fetchJson(path) {
  // `fetch` rejects a relative URL when the page's own URL holds credentials.
  const url = new URL(path, location.origin + location.pathname);
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY)?.slice(0, MAX_TOKEN_LENGTH) ?? null;
    const headers = new Headers({ "x-requested-with": "dashboard" });
    // A header cannot hold every character, and no valid token has the ones that this replaces.
    if (token !== null) headers.set("authorization", `Bearer ${token.replace(/[^!-~]/g, "?")}`);
    const response = await fetch(url, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    getElement("token-form").hidden = response.status !== 401;
    if (response.ok) return response.json();
    if (response.status !== 401)
      throw new Error(`HTTP ${response.status}: ${await response.text()}`);
    sessionStorage.setItem(TOKEN_KEY, await requestToken(token !== null));
  }
}

/**
 * @param {boolean} wasRefused Whether the node has refused an earlier token.
 * @returns {Promise<string>}
 */
function requestToken(wasRefused) {
  const input = getInput("token");
  document.body.classList.add("stale");
  getElement("identity").textContent = "not signed in";
  getElement("token-error").textContent = wasRefused
    ? "The node refused this token. It is mistyped, revoked, or of another cluster."
    : "";
  input.select();
  return new Promise((resolve) => {
    /** @param {Event} event */
    const handleSubmit = (event) => {
      event.preventDefault();
      resolve(input.value.trim());
    };
    getElement("token-form").addEventListener("submit", handleSubmit, { once: true });
  });
}
