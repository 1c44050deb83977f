"""A node with a damaged log uses its free disk space for a rebuild that cannot finish. Deletes must not stop any node.

A peer's disk is below `min_free_disk_bytes` too, so the majority needs a full member. The rebuilt node exits with release
0.3.0, and that peer with 0.4.0. --control sends no deletes. The script needs a mount namespace of its own.
"""

import contextlib
import os
import shutil
import socket
import subprocess
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_test, wait_until
from log_frames import overwrite_bytes

VALUE_COUNT, VALUE_SIZE, FREE_BYTES = 3000, 100_000, 300 << 20
# This is far above the free space of the rebuilt node.
PEER_FREE_BYTES = 600 << 20
KEY_SIZE, PIPELINE_LENGTH = 1000, 300
REBUILD_DURATION_S, DELETE_DURATION_S = 12, 60


def format_key(index):
    """Returns a key such that consecutive values of `index` spread over all ranges."""
    return b"key-%d" % (index * 7919 % VALUE_COUNT)


def send_commands(node, commands):
    """Pipelines the Redis `commands`, whose replies must have one line each, and returns these lines."""
    request = b"".join(
        b"*%d\r\n" % len(command) + b"".join(b"$%d\r\n%s\r\n" % (len(part), part) for part in command)
        for command in commands
    )
    with socket.create_connection(("127.0.0.1", node.port + 1), 20) as connection, connection.makefile("rb") as reader:
        connection.sendall(request)
        return [reader.readline().strip() for _ in commands]


def send_deletes(node, stop_event):
    """Deletes absent keys of `KEY_SIZE` bytes until `stop_event` is set. Each delete adds a request record."""
    while not stop_event.is_set():
        keys = [format_key(index) + b"-" + os.urandom(8).hex().encode() for index in range(PIPELINE_LENGTH)]
        with contextlib.suppress(OSError):
            send_commands(node, [(b"DEL", key.ljust(KEY_SIZE, b"x")) for key in keys])


def set_free_space(path: str, free_bytes: int) -> None:
    size = shutil.disk_usage(path).used + free_bytes
    subprocess.run(["mount", "-o", f"remount,size={size}", path], check=True)


def test_rebuild(directory):
    cluster = Cluster(directory, settings={"max_range_bytes": 16 << 20})
    node, stop_event = cluster.nodes[2], threading.Event()
    full_nodes = cluster.nodes[1:]
    mount_points = [member.data_directory for member in full_nodes]
    for path in mount_points:
        os.mkdir(path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", path], check=True)
    try:
        cluster.initialize_cluster()
        value = os.urandom(VALUE_SIZE)
        for start in range(0, VALUE_COUNT, 50):
            commands = [(b"SET", format_key(index), value) for index in range(start, start + 50)]
            assert wait_until(
                lambda commands=commands: set(send_commands(cluster.nodes[0], commands)) == {b"+OK"}, 30
            ), f"the writes from index {start} on have failed"
        time.sleep(5)
        cluster.stop_nodes([node])
        segments = sorted(Path(node.data_directory).glob("*.segment"), key=lambda path: int(path.stem))
        overwrite_bytes(segments[len(segments) * 3 // 10], 5000, b"damaged")
        set_free_space(node.data_directory, FREE_BYTES)
        cluster.start_nodes([node])
        time.sleep(REBUILD_DURATION_S)
        assert node.process.poll() is None, "the node has exited before the deletes"
        print(f"free_mib {shutil.disk_usage(node.data_directory).free >> 20} after the rebuild")
        set_free_space(cluster.nodes[1].data_directory, PEER_FREE_BYTES)
        for peer in [] if IS_CONTROL else cluster.nodes[:2] * 2:
            threading.Thread(target=send_deletes, args=(peer, stop_event), daemon=True).start()
        exited_nodes = wait_until(
            lambda: [member for member in full_nodes if member.process.poll() is not None], DELETE_DURATION_S
        )
        stop_event.set()
        print("free_mib", [shutil.disk_usage(path).free >> 20 for path in mount_points], "after the deletes")
        # A node whose log has no space waits instead of exiting, which stalls the ranges that need it.
        reads = [(b"EXISTS", format_key(index)) for index in range(PIPELINE_LENGTH)]
        is_serving = not exited_nodes and wait_until(lambda: set(send_commands(cluster.nodes[0], reads)) == {b":1"}, 30)
    finally:
        stop_event.set()
        cluster.stop_nodes()
        subprocess.run(["umount", *mount_points], check=True)
    log_text = Path(node.directory, "node.log").read_text()
    assert "no disk space for a replica's image" in log_text, "the rebuild has had enough disk space"
    for member in exited_nodes:
        log_tail = Path(member.directory, "node.log").read_text()[-600:]
        print(log_tail)
        assert "No space left" in log_tail, f"node {member.id} has exited for another reason"
    return not is_serving


run_test(test_rebuild)
