/** @file Calls the node that served the page, with the viewer's token. */

import { getElement, getInput } from "./elements.js";

const REQUEST_TIMEOUT_MS = 10_000;
const TOKEN_KEY = "epochkv-token";
/** The node answers a larger header with 431, or closes the connection, instead of asking for a token. */
const MAX_TOKEN_LENGTH = 8_000;
const INVALID_TOKEN_CAUSE = "It is mistyped, revoked, or of another cluster.";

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
    if (response.ok) return response.json();
    const text = await response.text();
    if (response.status !== 401 && response.status !== 403)
      throw new Error(`HTTP ${response.status}: ${text}`);
    const cause = response.status === 403 ? `Cause: ${text}` : INVALID_TOKEN_CAUSE;
    const refusal = token === null ? "" : `The node refused this token. ${cause}`;
    sessionStorage.setItem(TOKEN_KEY, await requestToken(refusal));
  }
}

/**
 * Shows the form until the viewer submits it, so that no refusal outlasts its token.
 * @param {string} refusal Why the node has refused the previous token, if there was one.
 * @returns {Promise<string>}
 */
function requestToken(refusal) {
  const input = getInput("token");
  document.body.classList.add("stale");
  getElement("identity").textContent = "not signed in";
  getElement("token-error").textContent = refusal;
  getElement("warning").hidden = true;
  getElement("token-form").hidden = false;
  input.select();
  return new Promise((resolve) => {
    /** @param {Event} event */
    const handleSubmit = (event) => {
      event.preventDefault();
      getElement("token-form").hidden = true;
      getElement("identity").textContent = "signing in…";
      resolve(input.value.trim());
    };
    getElement("token-form").addEventListener("submit", handleSubmit, { once: true });
  });
}
