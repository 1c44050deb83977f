/** @file node-redis and ioredis, with their default settings. `.ci/suites/redis` starts the cluster. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Redis } from "ioredis";
import { createClient } from "redis";

/** @type {{nodes: [{resp: string, grpc: string}]}} */
const cluster = JSON.parse(readFileSync(process.env.EPOCHKV_CLUSTER ?? "", "utf8"));
const url = `redis://${cluster.nodes[0].resp}`;

/**
 * @param {string} prefix
 * @returns {string[]} More keys than one page of a scan holds, in byte order.
 */
function createKeys(prefix) {
  return Array.from({ length: 2500 }, (_, index) => `${prefix}/${10_000 + index}`);
}

for (const options of /** @type {const} */ ([{}, { RESP: 2 }, { RESP: 3 }])) {
  test(`node-redis with options ${JSON.stringify(options)}`, async (context) => {
    const client = await createClient({ url, ...options }).connect();
    context.after(() => client.close());
    const key = randomUUID();

    assert.equal(await client.set(key, "5", { condition: "NX" }), "OK");
    assert.equal(await client.set(key, "6", { condition: "NX" }), null);
    const booking = ["ONCE", "booking-1", "INCREX", key, "BYINT", "-3", "LBOUND", "0"];
    assert.deepEqual(await client.sendCommand(booking), [2, -3]);
    assert.deepEqual(await client.sendCommand(booking), [2, -3]);
    assert.deepEqual(await Promise.all([client.incr(key), client.incr(key), client.get(key)]), [
      3,
      4,
      "4",
    ]);
    assert.deepEqual(await client.multi().incr(key).expire(key, 100).exec(), [5, 1]);
    assert.equal(await client.del(key), 1);

    const keys = createKeys(key);
    await Promise.all(keys.map((item) => client.set(item, "1")));
    const scanned = [];
    for await (const page of client.scanIterator({ MATCH: `${key}/*` })) scanned.push(...page);
    assert.deepEqual(scanned, keys);
  });
}

test("ioredis", async (context) => {
  const client = new Redis(url);
  context.after(() => client.quit());
  const key = randomUUID();

  assert.equal(await client.set(key, "5", "NX"), "OK");
  assert.equal(await client.set(key, "6", "NX"), null);
  const booking = ["booking-1", "INCREX", key, "BYINT", "-3", "LBOUND", "0"];
  assert.deepEqual(await client.call("ONCE", booking), [2, -3]);
  assert.deepEqual(await client.call("ONCE", booking), [2, -3]);
  const results = await client.pipeline().incr(key).incr(key).get(key).exec();
  assert.deepEqual(results?.flat(), [null, 3, null, 4, null, "4"]);
  assert.deepEqual((await client.multi().incr(key).expire(key, 100).exec())?.flat(), [
    null,
    5,
    null,
    1,
  ]);
  assert.equal(await client.del(key), 1);

  const keys = createKeys(key);
  await Promise.all(keys.map((item) => client.set(item, "1")));
  assert.deepEqual((await client.scanStream({ match: `${key}/*` }).toArray()).flat(), keys);
});

// A new connection has no watch, so either the client must not reconnect, or the transaction needs a condition.
test("at most one of two ioredis clients commits after their node has restarted", async (context) => {
  const key = randomUUID();
  const reconnecting = [new Redis(url), new Redis(url)];
  const closing = [0, 1].map(() => new Redis(url, { retryStrategy: () => null }));
  await reconnecting[0]?.set(key, "free");
  for (const client of [...reconnecting, ...closing]) {
    context.after(() => client.disconnect());
    client.on("error", () => {});
    await client.watch(key);
    assert.equal(await client.get(key), "free");
  }
  const runEpochkv = (/** @type {string[]} */ ...words) =>
    execFileSync(process.env.EPOCHKV ?? "", words);
  runEpochkv("fault", "kill", "1");
  runEpochkv("fault", "start", "1");
  runEpochkv("--timeout", "60s", "--endpoints", cluster.nodes[0].grpc, "get", key);
  await Promise.allSettled([...reconnecting, ...closing].map((client) => client.ping()));

  for (const client of closing) {
    await assert.rejects(client.multi().set(key, "taken").exec(), /Connection is closed/);
  }
  const commits = reconnecting.map((client, index) =>
    client
      .pipeline()
      .call("MULTI")
      .call("SET", key, "taken", "IFEQ", "free")
      .call("SET", `${key}/${index}`, "1")
      .call("COMMIT")
      .exec(),
  );
  const errors = (await Promise.all(commits)).map(
    (replies) => replies?.[3]?.[0]?.message.split(" ")[0],
  );
  assert.deepEqual(errors.sort(), ["ABORTED", undefined]);
  assert.equal(await reconnecting[0]?.exists(`${key}/0`, `${key}/1`), 1);
});
