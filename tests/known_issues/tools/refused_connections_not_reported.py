"""Neither the status, the log nor the metrics report that a node refuses connections at `max_connections`.

--control stays below the limit.
"""

import json
import re
import socket
import time
import urllib.request

from harness import IS_CONTROL, Cluster, run_test

MAX_CONNECTIONS = 16
REPORT_PATTERN = re.compile(r"max_connections|(refus|reject)\w*.connection|connections?.(refus|reject|limit)", re.I)


def test_reports(directory):
    extra_lines = ["[limits]", f"max_connections = {MAX_CONNECTIONS}"]
    cluster = Cluster(directory, node_count=1, replica_count=1, extra_lines=extra_lines).initialize_cluster()
    [node] = cluster.nodes
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def collect_reports():
        metrics = opener.open(f"http://127.0.0.1:{node.port + 2}/metrics", timeout=10).read().decode()
        with open(f"{node.directory}/node.log") as file:
            text = "\n".join([metrics, file.read(), json.dumps(cluster.get_status()["findings"])])
        return {line for line in text.splitlines() if REPORT_PATTERN.search(line)}

    initial_reports, connections, refusal_count = collect_reports(), [], 0
    for _ in range(MAX_CONNECTIONS // 2 if IS_CONTROL else 2 * MAX_CONNECTIONS):
        connections.append(socket.create_connection(("127.0.0.1", node.port + 1), 10))
        connections[-1].sendall(b"*1\r\n$4\r\nPING\r\n")
        refusal_count += b"max number of clients" in connections[-1].recv(100)
    assert IS_CONTROL or refusal_count, "no connection was refused"
    time.sleep(5)
    reports = collect_reports() - initial_reports
    print(f"refusal_count {refusal_count}, reports {reports}")
    return refusal_count and not reports


run_test(test_reports)
