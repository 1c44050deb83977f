"""A Redis client resends an applied write on a new connection, as redis-py does, and its caller sees only `TRYAGAIN`.

`--control` leaves the node connected to its peers.
"""

import socket

from harness import Cluster, run_reproduction

WRITE = b"ONCE booking-1 DECRBY seats 2\r\n"


def send_command(cluster, command):
    with socket.create_connection(("127.0.0.1", cluster.get_port(1, 1)), 30) as connection:
        connection.sendall(command)
        with connection.makefile("rb") as reader:
            return reader.readline()


def check_resend(is_control):
    with Cluster(3, 3) as cluster:
        cluster.require_command("put", "seats", "500")
        lost_reply = send_command(cluster, WRITE)
        assert lost_reply == b":498\r\n", lost_reply
        if not is_control:
            cluster.set_isolated_nodes([1])
            # The timeout of this read exceeds the failure timeout, so the node then knows that it has no majority.
            assert send_command(cluster, b"GET seats\r\n").startswith(b"-TRYAGAIN")
        reply = send_command(cluster, WRITE)
        print(reply)
        return reply.startswith(b"-TRYAGAIN")


run_reproduction(check_resend)
