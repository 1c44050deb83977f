"""With `allow_counters_without_id`, a Redis counter update applies twice if the client resends it after a lost reply.

--control wraps the command in ONCE.
"""

import socket

from harness import IS_CONTROL, Cluster, run_test


def test_resend(directory):
    cluster = Cluster(directory, node_count=1, replica_count=1)
    cluster.top_level_lines = ["allow_counters_without_id = true"]
    cluster.initialize_cluster()
    words = ([b"ONCE", b"booking-1"] if IS_CONTROL else []) + [b"INCR", b"seats"]
    command = b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)
    for _ in range(2):
        with socket.create_connection(("127.0.0.1", cluster.nodes[0].port + 1), 10) as connection:
            connection.sendall(command)
            # The node cannot tell a discarded reply from one that the network has lost.
            reply = connection.recv(200)
            assert reply.startswith(b":"), f"unexpected reply {reply}"
    return cluster.read_value("seats") == "2"


run_test(test_resend)
