/** @file Sends the commands on standard input as one ioredis pipeline, and prints the replies. Both are JSON. */

import { readFileSync } from "node:fs";

import { Redis } from "ioredis";

/** @type {[string, ...string[]][]} */
const commands = JSON.parse(readFileSync(0, "utf8"));
const client = new Redis(`redis://${process.argv[2]}`);
const pipeline = client.pipeline();
for (const [name, ...parameters] of commands) {
  pipeline.call(name, parameters);
}
const results = (await pipeline.exec()) ?? [];
console.log(JSON.stringify(results.map(([error, reply]) => (error ? `-${error.message}` : reply))));
client.disconnect();
