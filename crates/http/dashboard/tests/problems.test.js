/**
 * @file Causes each problem in a real cluster, and finds it, with the right nodes, in `cluster status`,
 * an alert, a log, `/readyz` and the dashboard.
 */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import {
  copyFileSync,
  openSync,
  readFileSync,
  readdirSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { join } from "node:path";
import { beforeEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { listAlerts } from "./prometheus.js";
import {
  CLUSTER_DIRECTORY,
  EPOCHKV,
  NODES,
  READ_TOKEN,
  getOrigin,
  openPage,
  runCli,
  runProgram,
  saveScreenshot,
  signIn,
} from "./support.js";

/** @typedef {import("node:test").TestContext} TestContext */

const TIMEOUT_MS = 60_000;
const CREDENTIALS = join(CLUSTER_DIRECTORY, "credentials");
const CLOCK_SOURCE = new URL("../../../epochkv/tests/request_ids/clock_faults.c", import.meta.url);

/** @type {(nodeId: number, name: string) => string} */
const getNodePath = (nodeId, name) => join(CLUSTER_DIRECTORY, `node-${nodeId}`, name);

/**
 * The size of each node's log when the test began.
 * @type {number[]}
 */
let logSizes = [];

beforeEach(async () => {
  await runCli("fault", "heal");
  await runCli("fault", "start", "1", "2", "3", "4", "5");
  await runCli("cluster", "status", "--wait", "1m");
  logSizes = NODES.map((_, index) => statSync(getNodePath(index + 1, "node.log")).size);
});

/**
 * Repeats `check` until it no longer throws.
 * @param {() => unknown} check
 * @returns {Promise<void>}
 */
async function waitUntilPassing(check) {
  for (const deadlineMs = Date.now() + TIMEOUT_MS; ; await setTimeout(200)) {
    try {
      await check();
      return;
    } catch (error) {
      if (Date.now() > deadlineMs) throw error;
    }
  }
}

/** @returns {Promise<{health: Health, findings: Finding[]}>} */
async function getStatus() {
  return JSON.parse(
    await runCli("--json", "cluster", "status", "--wait", "0s").catch((error) => error.stdout),
  );
}

/**
 * @param {number} nodeId
 * @param {string} path
 * @param {string[]} curlArguments
 * @returns {Promise<string>} The body, and then the status code.
 */
async function fetchText(nodeId, path, ...curlArguments) {
  const options = [
    "--silent",
    "--write-out",
    "%{http_code}",
    "--cacert",
    join(CREDENTIALS, "ca.pem"),
  ];
  return (await runProgram("curl", [...options, ...curlArguments, getOrigin(nodeId) + path]))
    .stdout;
}

/**
 * @typedef {object} Expectation
 * @property {string} kind
 * @property {number[]} nodes
 * @property {Health} health
 * @property {RegExp} message
 * @property {string} alert
 * @property {number} [reporter] The node whose log and `/readyz` are read; by default the first of `nodes`.
 */

/**
 * Waits until every output has the problem, and returns a page that was opened after it began.
 * @param {TestContext} context
 * @param {Expectation} expectation
 * @returns {Promise<import("playwright-core").Page>}
 */
async function expectProblem(
  context,
  { kind, nodes, health, message, alert, reporter = nodes[0] ?? 0 },
) {
  await waitUntilPassing(async () => {
    const status = await getStatus();
    const findings = status.findings.filter((finding) => finding.kind === kind);
    assert.deepEqual([status.health, findings.map((finding) => finding.nodes)], [health, [nodes]]);
    assert.match(findings[0]?.message ?? "", message);
  });
  await waitUntilPassing(async () => {
    const labels = (await listAlerts(alert)).map((labels) => `${labels.kind} ${labels.node}`);
    assert.deepEqual(
      labels.sort(),
      nodes.map((node) => `${kind} ${node}`),
    );
  });
  await waitUntilPassing(async () => {
    const log = readFileSync(getNodePath(reporter, "node.log")).subarray(logSizes[reporter - 1]);
    assert.match(
      `${log}`,
      new RegExp(`(WARN|ERROR).*problem="${kind}" nodes="${nodes.join(",")}" advice=`),
    );
    assert.match(
      await fetchText(reporter, "/readyz"),
      new RegExp(`\n${kind}: nodes? ${nodes.join(", ")}\n`),
    );
  });
  const page = await openPage(context);
  await page.locator("#health", { hasText: health }).waitFor();
  await page.locator(`#findings [data-kind="${kind}"] p`, { hasText: message }).waitFor();
  await waitUntilPassing(async () => {
    const tags = await page.locator('.nodes li:not([data-health="ready"])').allTextContents();
    assert.deepEqual(
      nodes.filter((node) => !tags.some((tag) => tag.startsWith(`${node} `))),
      [],
    );
  });
  await saveScreenshot(page, kind);
  return page;
}

/**
 * Waits until the status no longer has the problem.
 * @param {string} kind
 * @returns {Promise<void>}
 */
async function expectResolution(kind) {
  await waitUntilPassing(async () => {
    assert.deepEqual(
      (await getStatus()).findings.filter((finding) => finding.kind === kind),
      [],
    );
  });
}

/**
 * Runs a process with a changed copy of node 3's configuration until the test ends.
 * @param {TestContext} context
 * @param {(config: string) => string} changeConfig
 * @param {Record<string, string>} variables
 * @returns {import("node:child_process").ChildProcess}
 */
function spawnNode(context, changeConfig, variables = {}) {
  const path = getNodePath(3, "changed.toml");
  writeFileSync(path, changeConfig(readFileSync(getNodePath(3, "node.toml"), "utf8")));
  const node = spawn(EPOCHKV, ["node", "--config", path], {
    env: { ...process.env, ...variables },
    stdio: ["ignore", "ignore", openSync(getNodePath(3, "node.log"), "a")],
  });
  const exit = once(node, "exit");
  context.after(() => {
    node.kill();
    return exit;
  });
  return node;
}

/**
 * Like `spawnNode`, in place of node 3's own process.
 * @param {Parameters<typeof spawnNode>} parameters
 * @returns {Promise<import("node:child_process").ChildProcess>}
 */
async function replaceNode(...parameters) {
  await runCli("fault", "stop", "3");
  return spawnNode(...parameters);
}

/**
 * Keeps `writerCount` writers sending through one node until the test ends. Their writes may fail.
 * @param {TestContext} context
 * @param {number} nodeId
 * @param {number} writerCount
 * @returns {void}
 */
function startWriters(context, nodeId, writerCount) {
  let isWriting = true;
  const options = ["--endpoints", NODES[nodeId - 1]?.grpc ?? "", "--timeout", "5s"];
  options.push(
    "--ca-file",
    join(CREDENTIALS, "ca.pem"),
    "--token-file",
    join(CREDENTIALS, "write.token"),
  );
  const writers = Array.from({ length: writerCount }, async () => {
    while (isWriting) await runCli(...options, "put", "key", "value").catch(() => setTimeout(100));
  });
  context.after(() => {
    isWriting = false;
    return Promise.all(writers);
  });
}

test("lost majority", async (context) => {
  await runCli("range", "split", "b", "c");
  await runCli("fault", "kill", "3", "4", "5");
  startWriters(context, 1, 4);
  const page = await expectProblem(context, {
    kind: "no-majority",
    nodes: [3, 4, 5],
    health: "stalled",
    message: /ranges stalled .*, waiting for nodes 3, 4, 5$/,
    alert: "EpochkvRangeStalled",
    reporter: 1,
  });
  assert.match(
    await fetchText(1, "/readyz"),
    /^not ready: .*lost the majority.*nodes 3, 4, 5\n.*503$/s,
  );
  await waitUntilPassing(async () => {
    const metrics = await fetchText(1, "/metrics", "--oauth2-bearer", READ_TOKEN);
    assert.match(metrics, /^epochkv_missing_member\{copyset="1,2,3,4,5",node="3"\} 1$/m);
    assert.doesNotMatch(metrics, /^epochkv_missing_member\{.*node="[12]"/m);
  });
  assert.deepEqual(await listAlerts("EpochkvNodeCutOff"), []);
  assert.equal((await listAlerts("EpochkvNodeDown")).length, 3);
  await page.locator("#totals .error", { hasText: "failures/s" }).waitFor();

  // Node 2 has not served the page before, so it has no earlier list of the ranges.
  await page.goto(getOrigin(2));
  await signIn(page, READ_TOKEN);
  await page.locator('#range-map [data-range-health="stalled"]').nth(2).waitFor();
  assert.equal(await page.locator('#range-map :not([data-range-health="stalled"])').count(), 0);
  await page.locator("#range-details", { hasText: "stalled, waiting for node 3, 4, 5" }).waitFor();
});

test("isolated node", async (context) => {
  await runCli("fault", "isolate", "5");
  const page = await expectProblem(context, {
    kind: "partition",
    nodes: [5],
    health: "degraded",
    message: /^node 5 cannot reach nodes 1, 2, 3, 4$/,
    alert: "EpochkvNodeCutOff",
    reporter: 1,
  });
  const { findings } = await getStatus();
  assert.deepEqual(
    new Set(
      findings.filter(({ severity }) => severity !== "warning").flatMap(({ nodes }) => nodes),
    ),
    new Set([5]),
  );
  assert.deepEqual(await listAlerts("EpochkvRangeStalled"), []);
  assert.deepEqual(
    (await listAlerts("EpochkvPeerUnreachable")).map(({ peer }) => peer),
    ["5"],
  );
  await page.locator('#range-map [data-range-health="degraded"]').first().waitFor();
});

test("isolated node beside a stopped one", async () => {
  await runCli("fault", "kill", "4");
  await runCli("fault", "isolate", "5");
  await waitUntilPassing(async () => {
    assert.match(await fetchText(5, "/readyz"), /\nno-majority: nodes 1, 2, 3, 4\n/);
    assert.equal((await listAlerts("EpochkvNodeDown")).length, 1);
    const unreachable = await listAlerts("EpochkvPeerUnreachable");
    assert.deepEqual(unreachable.map(({ peer }) => peer).sort(), ["4", "5"]);
    const [cutOff, stalled] = ["EpochkvNodeCutOff", "EpochkvRangeStalled"].map(listAlerts);
    assert.deepEqual([(await cutOff)?.map(({ node }) => node), await stalled], [["5"], []]);
  });
});

test("one-way partition", async (context) => {
  await runCli("fault", "cut", "2", "4");
  await expectProblem(context, {
    kind: "one-way-partition",
    nodes: [2, 4],
    health: "degraded",
    message: /^node 2 cannot send to node 4/,
    alert: "EpochkvOneWayPartition",
  });
});

test("slow disk", async (context) => {
  await runCli("fault", "slow-disk", "3", "200");
  startWriters(context, 1, 2);
  await expectProblem(context, {
    kind: "slow-disk",
    nodes: [3],
    health: "healthy",
    message: /^node 3 takes \d{3} ms per disk sync/,
    alert: "EpochkvDiskSlow",
  });
});

test("node that is short of CPU", async (context) => {
  const node = await replaceNode(context, (config) => config);
  await runCli("cluster", "status", "--wait", "1m");
  // An idle node does not measure its stalls, and none counts a stall below 150 ms.
  startWriters(context, 1, 4);
  const pauses = setInterval(() => {
    node.kill("SIGSTOP");
    setTimeout(300).then(() => node.kill("SIGCONT"));
  }, 400);
  try {
    await expectProblem(context, {
      kind: "slow-node",
      nodes: [3],
      health: "degraded",
      message: /^node 3 stalls on its CPU or its disk/,
      alert: "EpochkvNodeSlow",
    });
  } finally {
    clearInterval(pauses);
  }
});

test("slow link", async (context) => {
  await runCli("fault", "delay", "frankfurt", "sydney", "700");
  await expectProblem(context, {
    kind: "slow-link",
    nodes: [2, 5],
    health: "healthy",
    message: /^the link between nodes 2 and 5 has a round trip of 7\d\d ms/,
    alert: "EpochkvLinkSlow",
  });
});

test("lossy link", async (context) => {
  await runCli("fault", "loss", "frankfurt", "sydney", "5");
  startWriters(context, 2, 4);
  await expectProblem(context, {
    kind: "lossy-link",
    nodes: [2, 5],
    health: "healthy",
    message: /^the link between nodes 2 and 5 loses/,
    alert: "EpochkvLinkLossy",
  });
});

test("full disk", async (context) => {
  await replaceNode(
    context,
    (config) => `${config}\n[runtime]\nmin_free_disk_bytes = ${2n ** 62n}`,
  );
  const page = await expectProblem(context, {
    kind: "disk-full",
    nodes: [3],
    health: "degraded",
    message: /^node 3 has less than min_free_disk_bytes/,
    alert: "EpochkvDiskFull",
  });
  // The other members are a majority, so the ranges continue without node 3.
  assert.doesNotMatch(await page.locator("#health").innerText(), /refuses writes/);
  for (const { grpc } of NODES) {
    const options = ["--endpoints", grpc, "--ca-file", join(CREDENTIALS, "ca.pem")];
    options.push("--token-file", join(CREDENTIALS, "write.token"));
    await waitUntilPassing(() => runCli(...options, "put", "probe", "value"));
  }
  await assert.rejects(runCli("cluster", "status"), {
    stdout: /is degraded(?!, and refuses writes).*\n {2}disk-full: node 3 .*\n {4}Free space/,
  });
});

test("data limit", async (context) => {
  const keys = Array.from({ length: 12 }, (_, index) => `large/${index}`);
  await Promise.all(keys.map((key) => runCli("put", key, "v".repeat(100_000))));
  await replaceNode(context, (config) =>
    config.replace(/max_data_bytes = \d+/, "max_data_bytes = 1048576"),
  );
  await expectProblem(context, {
    kind: "data-limit",
    nodes: [3],
    health: "degraded",
    message: /^node 3 holds \d+ bytes, above max_data_bytes 1048576/,
    alert: "EpochkvDataLimitReached",
  });
  await Promise.all(keys.map((key) => runCli("del", key)));
  await expectResolution("data-limit");
});

test("overload", async (context) => {
  await replaceNode(context, (config) =>
    config.replace("[settings]", "[settings]\nmax_pending_requests = 1"),
  );
  startWriters(context, 3, 8);
  await expectProblem(context, {
    kind: "overloaded",
    nodes: [3],
    health: "degraded",
    message: /^node 3 refuses \d+% of its requests/,
    alert: "EpochkvNodeOverloaded",
  });
});

test("wrong clock", async (context) => {
  const [library, offsetFile] = [getNodePath(3, "clock_faults.so"), getNodePath(3, "offset")];
  await runProgram("cc", ["-shared", "-fPIC", "-o", library, fileURLToPath(CLOCK_SOURCE), "-ldl"]);
  writeFileSync(offsetFile, BigInt64Array.of(600n));
  await replaceNode(context, (config) => config, {
    LD_PRELOAD: library,
    CLOCK_OFFSET_FILE: offsetFile,
  });
  await expectProblem(context, {
    kind: "wrong-clock",
    nodes: [3],
    health: "healthy",
    message: /^node 3 has a clock that is 60\d s ahead of its peers/,
    alert: "EpochkvClockWrong",
  });
  writeFileSync(offsetFile, BigInt64Array.of(0n), { flag: "r+" });
  await expectResolution("wrong-clock");
});

test("expiring certificate, failed reload and renewal", async (context) => {
  const [shared, own] = [join(CREDENTIALS, "node.pem"), getNodePath(3, "node.pem")];
  const authority = ["-CA", join(CREDENTIALS, "ca.pem"), "-CAkey", join(CREDENTIALS, "ca-key.pem")];
  const request = ["-x509toreq", "-key", join(CREDENTIALS, "node-key.pem"), "-in", shared];
  for (const step of [request, ["-req", ...authority, "-days", "10", "-in", `${own}.csr`]]) {
    const output = step === request ? `${own}.csr` : own;
    await runProgram("openssl", ["x509", ...step, "-copy_extensions", "copyall", "-out", output]);
  }
  const node = await replaceNode(context, (config) => config.replace(shared, own));
  await expectProblem(context, {
    kind: "certificate-expiry",
    nodes: [3],
    health: "healthy",
    message: /^node 3 has a certificate that expires in (9|10) days/,
    alert: "EpochkvCertificateExpiring",
  });
  writeFileSync(own, "no certificate");
  node.kill("SIGHUP");
  await expectProblem(context, {
    kind: "reload-failed",
    nodes: [3],
    health: "healthy",
    message: /^node 3 refused a certificate/,
    alert: "EpochkvReloadFailed",
  });
  copyFileSync(shared, own);
  node.kill("SIGHUP");
  await expectResolution("reload-failed");
  await expectResolution("certificate-expiry");
});

test("second process with a node's ID", async (context) => {
  const listen = /\[listen\][^[]*/;
  spawnNode(context, (config) =>
    config
      .replace(listen, (section) => section.replaceAll("127.0.0.1", "127.0.0.2"))
      .replace(/data_directory = .*/, 'data_directory = "second-data"')
      .replace(/marker_directory = .*/, 'marker_directory = "second-marker"'),
  );
  await expectProblem(context, {
    kind: "duplicate-process",
    nodes: [3],
    health: "degraded",
    message: /rejects a second process with ID 3, at 127\.0\.0\.2/,
    alert: "EpochkvDuplicateProcess",
    reporter: 1,
  });
});

test("damaged log", async (context) => {
  await runCli("fault", "stop", "3");
  const directory = getNodePath(3, "data");
  for (const name of readdirSync(directory, { encoding: "utf8", recursive: true })) {
    if (name.endsWith(".segment")) writeFileSync(join(directory, name), "damage", { flag: "r+" });
  }
  await runCli("fault", "start", "3");
  await expectProblem(context, {
    kind: "damaged-files",
    nodes: [3],
    health: "healthy",
    message: /^node 3 has found damaged files/,
    alert: "EpochkvFilesDamaged",
  });
});

test("refused tokens", async () => {
  await waitUntilPassing(async () => {
    for (let count = 0; count < 5; count++)
      assert.match(await fetchText(4, "/metrics", "--oauth2-bearer", "revoked"), /401$/);
    const alerts = await listAlerts("EpochkvAuthenticationFailing");
    assert.ok(alerts.some(({ instance }) => instance === NODES[3]?.http));
  });
});
