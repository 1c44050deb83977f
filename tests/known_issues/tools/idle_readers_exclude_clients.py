"""Idle connections with the read role fill `max_connections`, and a client with the write role is refused.

--control opens one connection fewer.
"""

import socket
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_test, wait_until

MAX_CONNECTIONS = 4
READ_TOKEN, WRITE_TOKEN = "read-0123456789abcdef", "write-0123456789abcdef"


def test_limit(directory):
    cluster = Cluster(directory, node_count=1)
    Path(directory, "tokens").write_text(f"read {READ_TOKEN}\nwrite {WRITE_TOKEN}\n")
    cluster.top_level_lines = [f'token_file = "{directory}/tokens"', f"limits.max_connections = {MAX_CONNECTIONS}"]
    node, connections = cluster.nodes[0], []
    cluster.start_node(node)

    def open_session(token):
        connection = socket.socket()
        connection.settimeout(10)
        connections.append(connection)
        if connection.connect_ex(("127.0.0.1", node.port + 1)):
            return None
        connection.sendall(f"AUTH {token}\r\n".encode())
        return connection.recv(200)

    for _ in range(MAX_CONNECTIONS - IS_CONTROL):
        reply = wait_until(lambda: open_session(READ_TOKEN), 30)
        assert reply == b"+OK\r\n", f"unexpected reply {reply} to a reader"
    reply = open_session(WRITE_TOKEN)
    print(reply)
    return b"max number of clients" in reply


run_test(test_limit)
