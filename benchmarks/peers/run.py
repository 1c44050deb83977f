#!/usr/bin/env python3
"""Starts one cluster in a new network namespace, runs the given steps, and deletes the cluster. See README.md."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pymongo

HARNESS = Path(__file__).resolve().parent
ROOT = Path(os.environ["PEERS_DIRECTORY"])
BENCH = ROOT / "target/release/peer-bench"
EPOCHKV = Path(
    os.environ.get("EPOCHKV_BINARY", HARNESS / "../../target/release/epochkv")
).resolve()
FIRST_UID, MEMBER_PORT, PROXY_PORT = 61000, 20000, 20100
ELECTION_TIMEOUT_MS = int(os.environ.get("ELECTION_TIMEOUT_MS", "5000"))
TOPOLOGY = tomllib.loads((HARNESS / "../../topologies/delmora.toml").read_text())
RTT_MS = [
    [
        TOPOLOGY["rtt_ms"].get(a, {}).get(b) or TOPOLOGY["rtt_ms"].get(b, {}).get(a, 0)
        for b in TOPOLOGY["regions"]
    ]
    for a in TOPOLOGY["regions"]
]
# These systems stop their own child processes.
STOP_SIGNALS = {"postgres": signal.SIGQUIT, "epochkv": signal.SIGTERM}
EPOCHKV_ARGUMENTS = {
    "epochkv": "--nodes 5",
    "epochkv-local": "--nodes 10 --set reads=bounded-clock --set max_clock_error_us=1000",
}


def wait_until(predicate: Callable[[], bool], timeout_s: float = 90) -> None:
    deadline = time.time() + timeout_s
    while time.time() < deadline:
        try:
            if predicate():
                return
        except Exception:
            if time.time() > deadline - 1:
                raise
        time.sleep(0.1)
    raise TimeoutError(f"the predicate was false for timeout_s={timeout_s}")


def format_result(result: dict[str, Any]) -> str:
    is_correct = result["wrong_counter_count"] == 0 and result["records_match"]
    p50_ms, p99_ms = result["latency_ms"]
    regions = " ".join(f"{pair[0] or 0:.0f}" for pair in result["region_latency_ms"])
    cores = " ".join(
        f"{result[name + '_cores']:.2f}" for name in ["server", "proxy", "client"]
    )
    gap = f"; gap {max(result['gaps_ms']):.0f}" if result["gaps_ms"] else ""
    return (
        f"{result['system']} {result['mode']} {result['rate']}: p50 {p50_ms:.0f} ({regions}), p99 {p99_ms:.0f}{gap}; "
        f"cores {cores}; failed {result['failed_count']}; {'ok' if is_correct else 'WRONG'}"
    )


class Cluster:
    def __init__(self, system: str) -> None:
        self.system = system
        self.processes: list[subprocess.Popen[bytes]] = []
        self.members: list[subprocess.Popen[bytes]] = []
        (ROOT / "data").mkdir(exist_ok=True)
        self.directory = Path(tempfile.mkdtemp(prefix=system, dir=ROOT / "data"))
        self.directory.chmod(0o777)
        self.options: dict[str, Any] = {
            "system": system,
            "rtt_ms": RTT_MS,
            "server_pids": [],
            "proxy_pids": [],
        }

    def start_process(
        self, name: str, arguments: list[object], **options: Any
    ) -> subprocess.Popen[bytes]:
        with open(self.directory / f"{name}.log", "w") as log:
            process = subprocess.Popen(
                list(map(str, arguments)),
                stdout=log,
                stderr=log,
                cwd=self.directory,
                start_new_session=True,
                **options,
            )
        self.processes.append(process)
        return process

    def start_member(self, index: int, arguments: list[object], **options: Any) -> None:
        (self.directory / str(index)).mkdir(exist_ok=True, mode=0o700)
        subprocess.run(
            ["chown", "-R", str(FIRST_UID + index), self.directory / str(index)],
            check=True,
        )
        self.members.append(
            self.start_process(str(index), arguments, user=FIRST_UID + index, **options)
        )
        self.options["server_pids"].append(self.members[-1].pid)

    def start_proxy(self, target_port_offset: int = 0) -> None:
        options = {
            "mode": "proxy",
            "rtt_ms": RTT_MS,
            "target_port_offset": target_port_offset,
        }
        self.options["proxy_pids"] = [
            self.start_process("proxy", [BENCH, json.dumps(options)]).pid
        ]

    def start_epochkv(self) -> None:
        extra = EPOCHKV_ARGUMENTS[self.system].split()
        self.start_process(
            "dev",
            [
                EPOCHKV,
                "dev",
                "--base-port",
                MEMBER_PORT,
                "--data-dir",
                ".epochkv",
                *extra,
            ],
        )
        path = self.directory / ".epochkv/cluster.json"
        wait_until(path.exists)
        nodes = json.loads(path.read_text())["nodes"]
        self.options.update(
            server_pids=[node["pid"] for node in nodes],
            endpoints=[node["grpc"] for node in nodes[:5]],
        )

    def start_etcd(self) -> None:
        self.start_proxy(50)
        peers = ",".join(
            f"m{index}=http://127.0.0.1:{PROXY_PORT + index}" for index in range(5)
        )
        for index in range(5):
            url = f"http://127.0.0.1:{MEMBER_PORT + index}"
            self.start_member(
                index,
                [
                    ROOT / "env/etcd/bin/etcd",
                    f"--name=m{index}",
                    f"--data-dir={index}",
                    f"--initial-cluster={peers}",
                    f"--listen-client-urls={url}",
                    f"--advertise-client-urls={url}",
                    f"--listen-peer-urls=http://127.0.0.1:{MEMBER_PORT + 50 + index}",
                    f"--initial-advertise-peer-urls=http://127.0.0.1:{PROXY_PORT + index}",
                    "--heartbeat-interval=100",
                    f"--election-timeout={ELECTION_TIMEOUT_MS}",
                    "--pre-vote",
                    "--experimental-warning-apply-duration=10s",
                    "--max-txn-ops=4096",
                ],
                env={"GOGC": "400", "GOMAXPROCS": "2"},
            )
        wait_until(
            lambda: all(
                "serving client traffic"
                in (self.directory / f"{index}.log").read_text()
                for index in range(5)
            )
        )

    def start_mongodb(self) -> None:
        self.start_proxy()
        for index in range(5):
            self.start_member(
                index,
                [
                    ROOT / "env/mongodb/bin/mongod",
                    "--replSet=freight",
                    f"--port={MEMBER_PORT + index}",
                    f"--dbpath={index}",
                    "--nounixsocket",
                    "--quiet",
                    "--wiredTigerCacheSizeGB=1",
                    "--oplogSize=990",
                    "--slowms=60000",
                    "--networkMessageCompressors=disabled",
                    *(
                        f"--setParameter={setting}"
                        for setting in [
                            "diagnosticDataCollectionEnabled=false",
                            "replWriterThreadCount=1",
                            "oplogBatchDelayMillis=5",
                            "minSnapshotHistoryWindowInSeconds=0",
                            "enableFlowControl=false",
                        ]
                    ),
                ],
            )
        clients: list[Any] = [
            pymongo.MongoClient("127.0.0.1", MEMBER_PORT + index, directConnection=True)
            for index in range(5)
        ]
        for client in clients:
            client.admin.command("ping")
        members = [
            {
                "_id": index,
                "host": f"127.0.0.1:{PROXY_PORT + index}",
                "priority": 10 if index == 0 else 1,
            }
            for index in range(5)
        ]
        settings = {
            "chainingAllowed": False,
            "electionTimeoutMillis": ELECTION_TIMEOUT_MS,
            "heartbeatIntervalMillis": ELECTION_TIMEOUT_MS // 5,
        }
        clients[0].admin.command(
            "replSetInitiate",
            {"_id": "freight", "members": members, "settings": settings},
        )

        def is_replicating() -> bool:
            states = clients[0].admin.command("replSetGetStatus")["members"]
            return states[0]["state"] == 1 and all(
                state["state"] == 2 and state["syncSourceId"] == 0
                for state in states[1:]
            )

        wait_until(is_replicating)
        for client in clients:
            client.close()

    def run_sql(self, index: int, *statements: str) -> str:
        arguments = [
            str(ROOT / "env/postgresql/bin/psql"),
            "-qAt",
            "-h127.0.0.1",
            f"-p{MEMBER_PORT + index}",
            "-Upostgres",
        ]
        return subprocess.check_output(
            arguments + [f"--command={statement}" for statement in statements],
            text=True,
            stderr=subprocess.DEVNULL,
        ).strip()

    def start_postgres(self) -> None:
        self.start_proxy()
        programs, primary = ROOT / "env/postgresql/bin", self.directory / "0"
        subprocess.run(
            [
                programs / "initdb",
                "-Upostgres",
                "-Atrust",
                "--no-sync",
                "--locale=C",
                primary,
            ],
            user="nobody",
            cwd="/",
            check=True,
            stdout=subprocess.DEVNULL,
        )
        with open(primary / "postgresql.conf", "a") as file:
            file.write(
                "shared_buffers=256MB\nmax_connections=200\nunix_socket_directories=''\nlisten_addresses='127.0.0.1'\njit=off\nenable_seqscan=off\n"
                "synchronous_standby_names='ANY 2 (*)'\nmax_wal_size=768MB\nwal_keep_size=128MB\nwal_retrieve_retry_interval=100ms\n"
                f"primary_conninfo='host=127.0.0.1 port={PROXY_PORT} user=postgres sslmode=disable gssencmode=disable'\n"
            )
        for index in range(1, 5):
            shutil.copytree(primary, self.directory / str(index))
            (self.directory / f"{index}/standby.signal").touch()
        for index in range(5):
            self.start_member(
                index, [programs / "postgres", "-D", index, "-p", MEMBER_PORT + index]
            )
        wait_until(
            lambda: (
                self.run_sql(
                    0,
                    "select count(*) from pg_stat_replication where state = 'streaming'",
                )
                == "4"
            ),
            30,
        )
        self.run_sql(0, (HARNESS / "schema.sql").read_text())

    def promote_standby(self) -> None:
        """Models an ideal failover manager: one timeout, then a fixed successor, without any election or delay of its own."""
        self.members[0].wait()
        time.sleep(ELECTION_TIMEOUT_MS / 1000)
        self.run_sql(1, "select pg_promote(false)")
        for index in range(2, 5):
            self.run_sql(
                index,
                f"alter system set primary_conninfo='host=127.0.0.1 port={PROXY_PORT + 1} user=postgres sslmode=disable gssencmode=disable'",
                "select pg_reload_conf()",
            )

    def start_valkey(self) -> None:
        self.start_proxy()
        for index in range(5):
            self.start_member(
                index,
                [
                    ROOT / "env/valkey-server/bin/valkey-server",
                    "--bind",
                    "127.0.0.1",
                    "--port",
                    MEMBER_PORT + index,
                    "--dir",
                    index,
                    "--save",
                    "",
                    "--appendonly",
                    "yes",
                    "--appendfsync",
                    "always",
                    "--auto-aof-rewrite-percentage",
                    0,
                    "--repl-diskless-sync-delay",
                    0,
                    *(["--replicaof", "127.0.0.1", PROXY_PORT] if index else []),
                ],
            )
        wait_until(
            lambda: all(
                "Finished with success" in (self.directory / f"{index}.log").read_text()
                for index in range(1, 5)
            ),
            30,
        )

    def run_bench(self, **options: object) -> bytes:
        return subprocess.run(
            [BENCH, json.dumps(self.options | options)],
            stdout=subprocess.PIPE,
            check=True,
            timeout=150,
        ).stdout

    def run_step(self, step: str) -> None:
        mode, rates, warmup_s, duration_s = step.split(":")
        for rate in map(int, rates.split(",")):
            options = {
                "mode": mode,
                "rate": rate,
                "warmup_s": float(warmup_s),
                "duration_s": float(duration_s),
            }
            overrides = (
                {"mode": "single", "kill_pid": self.options["server_pids"][0]}
                if mode == "kill"
                else {}
            )
            if overrides and self.system == "postgres":
                threading.Thread(target=self.promote_standby, daemon=True).start()
            result: dict[str, Any] = {
                "system": self.system,
                "time": time.strftime("%T"),
                "election_timeout_ms": ELECTION_TIMEOUT_MS,
                **options,
                **json.loads(self.run_bench(**options | overrides)),
            }
            if self.system.startswith("epochkv"):
                ranges = json.loads(
                    subprocess.check_output(
                        [EPOCHKV, "range", "list", "--json"], cwd=self.directory
                    )
                )
                result["protocols"] = [str(entry["protocol"]) for entry in ranges]
            with open(ROOT / "results.jsonl", "a") as file:
                print(json.dumps(result), file=file)
            print(format_result(result), flush=True)
            if result["is_overloaded"]:
                break

    def stop_processes(self) -> None:
        for process in self.processes:
            is_proxy = process.pid in self.options["proxy_pids"]
            process.send_signal(
                signal.SIGKILL
                if is_proxy
                else STOP_SIGNALS.get(self.system.split("-")[0], signal.SIGKILL)
            )
        for process in self.processes:
            process.wait()
        shutil.rmtree(self.directory)


def main() -> None:
    if "PEER_BENCH_NAMESPACE" not in os.environ:
        # The inner namespace gets a small TCP hash table, which makes the proxy's reads of /proc/net/tcp cheap.
        script = (
            'sysctl -q net.ipv4.tcp_child_ehash_entries=4096 && exec unshare --net "$@"'
        )
        os.execvpe(
            "unshare",
            [
                "unshare",
                "--net",
                "--ipc",
                "sh",
                "-c",
                script,
                "sh",
                sys.executable,
                *sys.argv,
            ],
            os.environ | {"PEER_BENCH_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    cluster = Cluster(sys.argv[1])
    try:
        getattr(cluster, "start_" + cluster.system.split("-")[0])()
        cluster.run_bench(mode="init", rate=1)
        for step in sys.argv[2:]:
            cluster.run_step(step)
    except BaseException:
        for log in sorted(cluster.directory.glob("*.log"))[:2]:
            print(log.name, log.read_text()[-700:], file=sys.stderr)
        raise
    finally:
        cluster.stop_processes()


if __name__ == "__main__":
    main()
