"""A node with a damaged log uses its free disk space for a rebuild that cannot finish. Deletes must not make it exit.

--control sends no deletes. The script needs a mount namespace of its own.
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
KEY_SIZE, PIPELINE_LENGTH = 1000, 300
REBUILD_DURATION_S, DELETE_DURATION_S = 12, 40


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


def test_rebuild(directory):
    cluster = Cluster(directory, settings={"max_range_bytes": 16 << 20})
    node, stop_event = cluster.nodes[2], threading.Event()
    os.mkdir(node.data_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", node.data_directory], check=True)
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
        size = shutil.disk_usage(node.data_directory).used + FREE_BYTES
        subprocess.run(["mount", "-o", f"remount,size={size}", node.data_directory], check=True)
        cluster.start_nodes([node])
        time.sleep(REBUILD_DURATION_S)
        assert node.process.poll() is None, "the node has exited before the deletes"
        print(f"free_mib {shutil.disk_usage(node.data_directory).free >> 20} after the rebuild")
        for peer in [] if IS_CONTROL else cluster.nodes[:2] * 2:
            threading.Thread(target=send_deletes, args=(peer, stop_event), daemon=True).start()
        has_exited = wait_until(lambda: node.process.poll() is not None, DELETE_DURATION_S)
    finally:
        stop_event.set()
        cluster.stop_nodes()
        subprocess.run(["umount", node.data_directory], check=True)
    log_text = Path(node.directory, "node.log").read_text()
    assert has_exited or "no disk space for a replica's image" in log_text, "the rebuild has had enough disk space"
    log_tail = log_text[-600:]
    print(log_tail)
    assert not has_exited or "No space left" in log_tail, "the node has exited for another reason"
    return has_exited


run_test(test_rebuild)
