/** @file The cluster and the browser of the tests. `.ci/suites/dashboard` starts five regions with TLS. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

export const EPOCHKV = process.env.EPOCHKV ?? "epochkv";
export const READ_TOKEN = process.env.READ_TOKEN ?? "";
export const CLUSTER_DIRECTORY = dirname(process.env.EPOCHKV_CLUSTER ?? "");

/** @type {{nodes: {http: string, grpc: string}[]}} */
export const { nodes: NODES } = JSON.parse(readFileSync(process.env.EPOCHKV_CLUSTER ?? "", "utf8"));

export const runProgram = promisify(execFile);

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
after(() => browser.close());

/**
 * @param {number} nodeId
 * @returns {string}
 */
export function getOrigin(nodeId) {
  return `https://${NODES[nodeId - 1]?.http}`;
}

/**
 * @param {string[]} commandArguments
 * @returns {Promise<string>} The standard output.
 */
export async function runCli(...commandArguments) {
  return (await runProgram(EPOCHKV, commandArguments)).stdout;
}

/**
 * Opens node 1's dashboard. The test fails if the page throws, opens a dialog or calls another server.
 * @param {import("node:test").TestContext} context
 * @param {import("playwright-core").BrowserContextOptions} options
 * @param {string} token
 * @returns {Promise<import("playwright-core").Page>}
 */
export async function openPage(context, options = {}, token = READ_TOKEN) {
  // The browser does not know the cluster's temporary certificate authority.
  const page = await browser.newPage({ ...options, ignoreHTTPSErrors: true });
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("dialog", (dialog) => errors.push(`dialog: ${dialog.message()}`));
  page.on("request", (request) => {
    const { host } = new URL(request.url());
    if (!NODES.some(({ http }) => http === host)) errors.push(request.url());
  });
  context.after(async () => {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
    assert.deepEqual(errors, []);
  });
  await page.goto(getOrigin(1));
  await signIn(page, token);
  if (token === READ_TOKEN) await page.locator("main").waitFor();
  return page;
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} token
 * @returns {Promise<void>}
 */
export async function signIn(page, token) {
  await page.getByLabel("needs a token").fill(token);
  await page.keyboard.press("Enter");
}

/**
 * Saves an image of `page` if SCREENSHOT_DIRECTORY is set.
 * @param {import("playwright-core").Page} page
 * @param {string} name
 * @returns {Promise<void>}
 */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}
