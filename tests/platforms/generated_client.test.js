// A client that gRPC's own packages generate from the contract, with the documented service configuration.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { promisify } from "node:util";

import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const runCommand = (...commandArguments) =>
  promisify(execFile)(process.env.EPOCHKV, commandArguments);

test("each write applies once through a rolling restart", async (context) => {
  const { nodes } = JSON.parse(readFileSync(process.env.EPOCHKV_CLUSTER, "utf8"));
  const contract = protoLoader.loadSync("../../crates/client/proto/epochkv/v1/epochkv.proto", {
    longs: Number,
  });
  const client = new (grpc.loadPackageDefinition(contract).epochkv.v1.KeyValue)(
    `ipv4:${nodes.map((node) => node.grpc).join(",")}`,
    grpc.credentials.createInsecure(),
    {
      "grpc.service_config": readFileSync("../../deploy/grpc-service-config.json", "utf8"),
      "grpc.max_reconnect_backoff_ms": 1000,
    },
  );
  context.after(() => client.close());
  const key = Buffer.from("counter");
  const callMethod = (method, request) =>
    promisify(client[method].bind(client))(request, { deadline: Date.now() + 10_000 });

  const counters = [];
  let isRestarting = true;
  const addRepeatedly = async () => {
    while (isRestarting) {
      counters.push(
        (await callMethod("add", { key, delta: 1, requestId: Buffer.from(randomUUID()) })).counter,
      );
    }
  };
  const restartNodes = async () => {
    for (const { id } of nodes) {
      await runCommand("fault", "stop", `${id}`);
      await runCommand("fault", "start", `${id}`);
      await runCommand("cluster", "status", "--wait", "1m");
    }
  };
  const restart = restartNodes().finally(() => {
    isRestarting = false;
  });
  await Promise.all([restart, ...Array.from({ length: 32 }, addRepeatedly)]);

  assert.ok(counters.length > 32 * nodes.length, `only ${counters.length} writes`);
  assert.deepEqual(
    counters.toSorted((left, right) => left - right),
    counters.map((_, index) => index + 1),
  );
  assert.equal(`${(await callMethod("get", { key })).value}`, `${counters.length}`);
});
