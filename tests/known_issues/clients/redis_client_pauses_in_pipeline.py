"""A Redis client pauses inside a pipeline without reading, and its next command runs behind a failed one on its key.

`--control` sends both commands at once.
"""

import socket
import time

from harness import Cluster, run_reproduction


def check_order(is_control):
    with Cluster(3, 3) as cluster:
        cluster.require_command("put", "k", "0")
        connection = socket.create_connection(("127.0.0.1", cluster.get_port(1, 1)), 30)
        for node_id in (2, 3):
            cluster.set_paused(node_id, True)
        connection.sendall(b"SET k 1\r\nSET k 2\r\n" if is_control else b"SET k 1\r\n")
        connection.recv(1, socket.MSG_PEEK)
        for node_id in (2, 3):
            cluster.set_paused(node_id, False)
        time.sleep(3)
        if not is_control:
            connection.sendall(b"SET k 2\r\n")
        with connection.makefile("rb") as reader:
            replies = [reader.readline(), reader.readline()]
        print(replies)
        return replies[0].startswith(b"-") and replies[1].startswith(b"+OK")


run_reproduction(check_order)
