#!/usr/bin/env python3
"""A repair or a drain waits for a node with a full disk, although another node of the region has room.

Usage: repro.py [--control] [--drain] [--add]
  --control  does not fill the disk of node 4
  --drain    drains node 1 instead of killing it and declaring it lost
  --add      also adds node 10 to the region, as the log message of node 4 advises
Exit status: 1 if node 1 is still a member of a range after 70 s, 0 if not, 2 on a harness error.
Nodes 1, 4, 7 and 10 share a region. The volume of node 4 is a tmpfs in a private mount namespace.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
import traceback

from harness import Cluster, HarnessError, wait_until, write_log


def count_ranges(cluster, node_id):
    """Returns the count of key ranges with the member `node_id`."""
    member_lists = re.findall(r"\s(\d+,\d+,\d+)\s", cluster.run_cli("range", "list")[1])
    if len(member_lists) != 60:
        raise HarnessError(f"`range list` shows {len(member_lists)} ranges, expected 60")
    return sum(str(node_id) in members.split(",") for members in member_lists)


def run_scenario(cluster):
    added_node = cluster.nodes.pop()
    del cluster.nodes[7:]
    leaving_node, client_node, _, full_node = cluster.nodes[:4]
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2000m", "volume", full_node.volume], check=True)
    cluster.initialize_cluster()
    cluster.run_cli("range", "split", *[f"{index:02}" for index in range(1, 60)])
    cluster.run_cli("cluster", "status", "--wait", "60s")
    connection = client_node.connect_client()
    for index in range(60):
        connection.run_command("SET", f"{index:02}/key", b"v" * 50_000)
    time.sleep(5)
    if "--control" not in sys.argv:
        subprocess.run(["mount", "-o", "remount,size=900m", full_node.volume], check=True)
    time.sleep(2)
    write_log(f"node 1 is a member of {count_ranges(cluster, 1)} ranges")
    if "--drain" in sys.argv:
        write_log("drain:", cluster.run_cli("cluster", "drain", 1, timeout_s=10))
    else:
        leaving_node.stop_process()
        time.sleep(5)
        write_log("declare-lost:", cluster.run_cli("cluster", "declare-lost", 1, timeout_s=10))
    if "--add" in sys.argv:
        added_node.start_process()
        time.sleep(2)
        write_log("add:", cluster.run_cli("cluster", "add", f"127.0.0.1:{added_node.port}", timeout_s=10))
        cluster.nodes.append(added_node)
    is_replaced = wait_until(lambda: count_ranges(cluster, 1) == 0, 70, 2)
    write_log(
        cluster.run_cli("cluster", "status")[1], "move_refused of node 4:", full_node.get_events().get("move_refused")
    )
    write_log("pass" if is_replaced else f"BUG: node 1 is still a member of {count_ranges(cluster, 1)} ranges")
    return int(not is_replaced)


def main():
    if "REPRO_HAS_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "-m" if os.geteuid() == 0 else "-Urm", sys.executable, *sys.argv],
            dict(os.environ, REPRO_HAS_NAMESPACE="1"),
        )
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory, int(os.environ["BASE_PORT"]), 10, 3)
        try:
            return run_scenario(cluster)
        finally:
            cluster.stop_nodes()
            subprocess.run(["umount", cluster.nodes[3].volume])


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
