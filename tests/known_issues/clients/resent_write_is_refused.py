"""A Redis client resends an applied write on a new connection, as redis-py does, and its caller sees only `TRYAGAIN`.

`--control` leaves the node connected to its peers.
"""

import socket

from harness import Cluster, run_reproduction


def send_write(cluster):
    with socket.create_connection(("127.0.0.1", cluster.get_port(1, 1)), 30) as connection:
        connection.sendall(b"ONCE booking-1 DECRBY seats 2\r\n")
        with connection.makefile("rb") as reader:
            return reader.readline()


def check_resend(is_control):
    with Cluster(3, 3) as cluster:
        cluster.require_command("put", "seats", "500")
        lost_reply = send_write(cluster)
        assert lost_reply == b":498\r\n", lost_reply
        if not is_control:
            cluster.set_isolated_nodes([1])
        reply = send_write(cluster)
        print(reply)
        return reply.startswith(b"-TRYAGAIN")


run_reproduction(check_resend)
