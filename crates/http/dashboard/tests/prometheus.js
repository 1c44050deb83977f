/** @file A real Prometheus that scrapes the cluster and evaluates the example alerts. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { after } from "node:test";
import { fileURLToPath } from "node:url";

import { CLUSTER_DIRECTORY, NODES } from "./support.js";

const RULES_URL = new URL("../../../../deploy/prometheus-alerts.yml", import.meta.url);

const listener = createServer().listen(0, "127.0.0.1");
await once(listener, "listening");
const address = `127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (listener.address()).port}`;
await once(listener.close(), "close");

const configPath = join(CLUSTER_DIRECTORY, "prometheus.json");
const scrapeConfig = {
  job_name: "epochkv",
  scheme: "https",
  tls_config: { ca_file: "credentials/ca.pem" },
  authorization: { credentials_file: "credentials/read.token" },
  static_configs: [{ targets: NODES.map(({ http }) => http) }],
};
const config = {
  global: { scrape_interval: "1s", evaluation_interval: "500ms" },
  rule_files: [fileURLToPath(RULES_URL)],
  scrape_configs: [scrapeConfig],
};
writeFileSync(configPath, JSON.stringify(config));
const server = spawn(
  "prometheus",
  [
    `--config.file=${configPath}`,
    `--storage.tsdb.path=${join(CLUSTER_DIRECTORY, "prometheus")}`,
    `--web.listen-address=${address}`,
    "--log.level=error",
  ],
  { stdio: "inherit" },
);
after(() => server.kill("SIGKILL"));

/**
 * Returns the labels of the alerts whose condition holds. They fire once it has held for their `for`.
 * @param {string} name
 * @returns {Promise<Record<string, string>[]>}
 */
export async function listAlerts(name) {
  /** @type {{data: {alerts: {labels: Record<string, string>}[]}}} */
  const { data } = await (await fetch(`http://${address}/api/v1/alerts`)).json();
  return data.alerts.map(({ labels }) => labels).filter(({ alertname }) => alertname === name);
}
