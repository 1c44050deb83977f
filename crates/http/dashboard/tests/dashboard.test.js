/** @file Tests the page in headless Chromium. `.ci/suites/dashboard` starts a five-region cluster with TLS. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { READ_TOKEN, getOrigin, openPage, runCli, saveScreenshot, signIn } from "./support.js";

const MARKUP_KEY = "<img src=x onerror=alert(1)>";
const WRITER_COUNT = 8;
const PHONE = { viewport: { width: 390, height: 844 }, hasTouch: true, isMobile: true };

/**
 * Makes `page` get the node's real answers after `change` has modified them.
 * @param {import("playwright-core").Page} page
 * @param {(cluster: ClusterView) => void} change
 * @returns {Promise<void>}
 */
async function modifyAnswers(page, change) {
  await page.route("**/api/cluster", async (route) => {
    const json = await (await route.fetch()).json();
    change(json);
    await route.fulfill({ json });
  });
}

/**
 * Returns once `page` has rendered at least two further answers.
 * @param {import("playwright-core").Page} page
 * @returns {Promise<void>}
 */
async function waitForRefreshes(page) {
  for (let count = 0; count < 3; count++) await page.waitForResponse("**/api/cluster");
}

test("shows every region with its nodes and its floor", async (context) => {
  const page = await openPage(context);
  await page.locator("#totals", { hasText: "5 of 5" }).waitFor();
  await page
    .locator(".floor dd", { hasText: /\d+ ms/ })
    .nth(4)
    .waitFor();
  const names = await page.locator(".region h2").allTextContents();
  assert.deepEqual(names.sort(), ["frankfurt", "sao-paulo", "singapore", "sydney", "virginia"]);
});

test("shows latency and a hot key, which stays text", async (context) => {
  const page = await openPage(context);
  let isWriting = true;
  const writers = Array.from({ length: WRITER_COUNT }, async () => {
    while (isWriting) await runCli("--region", "sydney", "put", MARKUP_KEY, "1");
  });
  try {
    await page.locator("#hot-keys code", { hasText: MARKUP_KEY }).waitFor();
    await page
      .locator(".region", { hasText: "sydney" })
      .locator(".p50 dd", { hasText: /\d+ ms/ })
      .waitFor();
    assert.equal(await page.locator("main img").count(), 0);
  } finally {
    isWriting = false;
    await Promise.all(writers);
  }
});

test("shows a split and a pin on the map and on the timeline", async (context) => {
  const page = await openPage(context);
  await runCli("range", "split", MARKUP_KEY);
  await runCli("range", "pin", "--all", "--protocol", "multi-paxos", "--leader", "singapore");
  const cells = page.locator('#range-map [data-protocol="multi-paxos"]', { hasText: "sin" });
  await cells.nth(1).hover();
  await page.locator("#range-details", { hasText: `from ${MARKUP_KEY}` }).waitFor();
  await page
    .locator("#switches tr", { hasText: /leader in singaporepin./ })
    .nth(1)
    .waitFor();
  assert.ok((await page.locator('.lane[data-protocol="multi-paxos"] i').count()) >= 2);
  assert.equal(await page.locator("main img").count(), 0);
});

test("shows a node that is down until it returns", async (context) => {
  const page = await openPage(context);
  await runCli("fault", "kill", "5");
  await page.locator(".nodes li", { hasText: "5 unreachable" }).waitFor();
  await runCli("fault", "start", "5");
  await page.locator("#totals", { hasText: "5 of 5" }).waitFor();
});

test("marks the page as stale while its node does not answer", async (context) => {
  const page = await openPage(context);
  await page.route("**/api/cluster", (route) => route.abort());
  await page.locator(".stale #warning", { hasText: "does not answer" }).waitFor();
  assert.equal(
    await page.getByRole("link", { name: "node 2" }).getAttribute("href"),
    `${getOrigin(2)}/`,
  );
  await page.unrouteAll();
  await page.locator("#warning").waitFor({ state: "hidden" });
});

test("says that a token is wrong, and keeps a right one", async (context) => {
  const page = await openPage(context, {}, "wrong-t\u014dken");
  await page.locator("#token-error", { hasText: "refused this token" }).waitFor();
  assert.ok(await page.locator("main").isHidden());
  await saveScreenshot(page, "wrong-token");
  await signIn(page, READ_TOKEN);
  await page.locator("#token-form").waitFor({ state: "hidden" });
  await page.reload();
  await page.locator("#totals", { hasText: "5 of 5" }).waitFor();
});

test("links to the page of another node", async (context) => {
  const page = await openPage(context);
  await page.locator(".nodes a", { hasText: "4" }).click();
  await page.waitForURL(`${getOrigin(4)}/`);
  await signIn(page, READ_TOKEN);
  await page.locator("#identity", { hasText: "node 4" }).waitFor();
});

test("selects ranges by tap and by keyboard, and looks up a key", async (context) => {
  await runCli("range", "split", "m &", "t");
  const page = await openPage(context, PHONE);
  const [cells, details] = [page.locator("#range-map button"), page.locator("#range-details")];
  await page.getByLabel("Key", { exact: true }).fill("m &");
  await waitForRefreshes(page);
  await page.keyboard.press("Enter");
  await page.locator("#key-result", { hasText: /healthy.*from m & to t, on node/ }).waitFor();

  await cells.last().tap();
  await details.getByText("from t to the last key").waitFor();
  await page.getByLabel("Key", { exact: true }).focus();
  await page.keyboard.press("Shift+Tab");
  await waitForRefreshes(page);
  await page.keyboard.press("ArrowLeft");
  await details.getByText("from m & to t").waitFor();
});

test("fits a phone and a desktop, also with a long hot key", async (context) => {
  for (const options of [PHONE, { viewport: { width: 1280, height: 800 } }]) {
    const page = await openPage(context, options);
    await modifyAnswers(page, (cluster) => {
      cluster.hot_keys = [
        { key: "W".repeat(96), range_id: 1, protocol: "leaderless", writes_per_s: 9 },
      ];
    });
    await page.locator("#hot-keys code", { hasText: "WWW" }).waitFor();
    const widths = await page.evaluate(() => {
      const panels = [...document.querySelectorAll(".panel")];
      const overflows = panels.map((panel) => panel.scrollWidth - panel.clientWidth);
      return [document.documentElement.scrollWidth, Math.max(...overflows)];
    });
    await saveScreenshot(page, `width-${options.viewport.width}`);
    assert.deepEqual(widths, [options.viewport.width, 0]);
  }
});

test("keeps selected text across refreshes", async (context) => {
  const page = await openPage(context);
  let answerCount = 0;
  await modifyAnswers(page, (cluster) => {
    answerCount++;
    cluster.hot_keys = [
      { key: `key-${answerCount}`, range_id: 1, protocol: "leaderless", writes_per_s: 9 },
    ];
    for (const region of cluster.regions) region.writes.per_s = answerCount;
  });
  for (const selector of ["#hot-keys code", ".region h2"]) {
    await page.locator(selector).first().selectText();
    const getSelectedText = () => page.evaluate(() => `${getSelection()}`);
    const [selected, totals] = [await getSelectedText(), await page.textContent("#totals")];
    assert.notEqual(selected, "");
    await waitForRefreshes(page);
    assert.equal(await getSelectedText(), selected);
    assert.notEqual(await page.textContent("#totals"), totals);
  }
});

test("labels regions with similar names differently", async (context) => {
  for (const [first, second, expected] of /** @type {const} */ ([
    ["us-east-1", "us-west-2", ["use", "usw"]],
    ["us-east-1", "us-east-2", ["ue1", "ue2"]],
    ["ap-south-1", "ap-southeast-1", ["ap1", "ap2"]],
  ])) {
    const page = await openPage(context);
    await modifyAnswers(page, (cluster) => {
      const [region, range] = [cluster.regions[0], cluster.ranges[0]];
      assert.ok(region && range);
      cluster.regions = [first, second].map((name) => ({ ...region, name }));
      cluster.ranges = [first, second].map((leader_region) => ({ ...range, leader_region }));
    });
    await page.locator(".region h2", { hasText: second }).waitFor();
    assert.deepEqual(await page.locator("#range-map button").allTextContents(), expected);
    assert.deepEqual(await page.locator(".region abbr").allTextContents(), expected);
  }
});

test("asks again after a very long token, also after a reload", async (context) => {
  const page = await openPage(context, {}, "t".repeat(70_000));
  await page.locator("#token-error", { hasText: "refused this token" }).waitFor();
  await page.reload();
  await signIn(page, READ_TOKEN);
  await page.locator("main").waitFor();
});

test("keeps the chosen range when it leaves the map, and replaces selected details", async (context) => {
  const page = await openPage(context);
  let rangeIds = [901, 902];
  await modifyAnswers(page, (cluster) => {
    const range = cluster.ranges[0];
    assert.ok(range);
    cluster.ranges = rangeIds.map((range_id) => ({ ...range, range_id }));
  });
  const details = page.locator("#range-details");
  await details.getByText("Range 901").selectText();
  await page.locator("#range-map button").last().dispatchEvent("click");
  await details.getByText("Range 902").waitFor();
  rangeIds = [901, 903];
  await page.getByLabel("Range 903").waitFor();
  assert.match((await details.textContent()) ?? "", /^Range 902 \(not on the map/);
});

test("refreshes at once when its tab is shown again", async (context) => {
  const page = await openPage(context);
  await modifyAnswers(page, (cluster) => {
    [cluster.refresh_interval_ms, cluster.switch_count] = [3_600_000, 987];
  });
  await page.locator("#totals", { hasText: "987" }).waitFor();
  await Promise.all([
    page.waitForResponse("**/api/cluster"),
    page.evaluate(() => document.dispatchEvent(new Event("visibilitychange"))),
  ]);
});

/**
 * @param {import("playwright-core").Page} page
 * @param {string} text
 * @returns {Promise<void>}
 */
async function lookUpKey(page, text) {
  await page.getByLabel("Key", { exact: true }).fill(text);
  await page.keyboard.press("Enter");
}

test("shows the last switch of a key that the timeline lacks", async (context) => {
  await runCli("range", "split", "w", "x");
  await runCli("range", "pin", "--prefix", "w", "--protocol", "multi-paxos", "--leader", "sydney");
  const page = await openPage(context);
  await modifyAnswers(page, (cluster) => {
    cluster.switches = [];
  });
  await waitForRefreshes(page);
  await lookUpKey(page, "w1");
  const hasText = /leader in sydney.*last switch at \d\d:\d\d:\d\d \(pin\): \w/;
  await page.locator("#key-result", { hasText }).waitFor();
});

test("keeps a selected range current while it has no cell", async (context) => {
  const page = await openPage(context);
  await modifyAnswers(page, (cluster) => {
    cluster.ranges = cluster.ranges.slice(0, 1);
  });
  await lookUpKey(page, "zzz");
  const details = page.locator("#range-details");
  await details.filter({ hasText: "(not on the map) · healthy" }).waitFor();
  await runCli("fault", "kill", "5");
  try {
    await details.filter({ hasText: "(not on the map) · degraded" }).waitFor();
  } finally {
    await runCli("fault", "start", "5");
  }
  await details.filter({ hasText: "(not on the map) · healthy" }).waitFor();
});

test("finds the range of a key that is copied with its escapes", async (context) => {
  await runCli("range", "split", "--encoding", "percent", "y%0A", "y%0B");
  const page = await openPage(context);
  await waitForRefreshes(page);
  await lookUpKey(page, String.raw`y\n1`);
  const hasText =
    /escapes decoded.*from y\\n to y\\u\{b\}.*literal text.*from y\\u\{b\} to the last/;
  await page.locator("#key-result", { hasText }).waitFor();
  await page.locator("#range-details", { hasText: String.raw`from y\n to` }).waitFor();
});

test("does not call a token wrong while the node is down", async (context) => {
  const page = await openPage(context, {}, "wrong-token");
  const refusal = page.getByText("refused this token");
  await refusal.waitFor();
  await page.route("**/api/cluster", (route) => route.abort());
  await signIn(page, READ_TOKEN);
  await page.locator("#warning", { hasText: "does not answer" }).waitFor();
  assert.ok(await refusal.isHidden());
  await page.unrouteAll();
  await page.locator("main").waitFor();
});

test("asks for another token after one with prefixes", async (context) => {
  const page = await openPage(context, {}, "wrong-token");
  await page.getByText("It is mistyped").waitFor();
  const body = "the operation requires a token without prefixes";
  await page.route("**/api/cluster", (route) => route.fulfill({ status: 403, body }));
  await signIn(page, READ_TOKEN);
  await page.locator("#token-error", { hasText: body }).waitFor();
  await page.unrouteAll();
  await signIn(page, READ_TOKEN);
  await page.locator("main").waitFor();
});

test("shows the switch that chose the protocol after a later restart", async (context) => {
  await runCli("range", "split", "u", "v");
  await runCli("range", "pin", "--prefix", "u", "--protocol", "multi-paxos", "--leader", "sydney");
  await runCli("fault", "stop", "4");
  await runCli("fault", "start", "4");
  await runCli("cluster", "status", "--wait", "1m");
  const page = await openPage(context);
  await waitForRefreshes(page);
  await lookUpKey(page, "u1");
  const hasText = /from u to v.*last switch at .*protocol chosen at [\d:]+ \(pin\): \w/;
  await page.locator("#range-details", { hasText }).waitFor();
});

test("replaces selected details when the health changes", async (context) => {
  const page = await openPage(context);
  /** @type {Health} */
  let health = "healthy";
  await modifyAnswers(page, (cluster) => {
    cluster.ranges = cluster.ranges.map((range) => ({ ...range, health, range_id: 901 }));
  });
  const details = page.locator("#range-details");
  await details.getByText("Range 901").selectText();
  health = "stalled";
  await details.getByText("stalled").first().waitFor();
});

test("marks the page as stale before the request to a paused node times out", async (context) => {
  const page = await openPage(context);
  await page.route("**/api/cluster", () => {});
  await page.locator(".stale #warning", { hasText: "is late with its answer" }).waitFor();
});
