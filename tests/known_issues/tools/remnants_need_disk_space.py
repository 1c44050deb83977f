"""A node with a damaged log exits at its start if the remnants of the replicas that it discards do not fit on its disk.

--control leaves room for them. The script needs a mount namespace of its own.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_test, wait_until
from log_frames import overwrite_bytes

VALUE_COUNT, VALUE_SIZE, FREE_BYTES = 60, 500_000, 10 << 20


def test_start(directory):
    cluster = Cluster(directory)
    node = cluster.nodes[2]
    os.mkdir(node.data_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", node.data_directory], check=True)
    try:
        cluster.initialize_cluster()
        for index in range(VALUE_COUNT):
            cluster.put_value(b"key-%d" % index, os.urandom(VALUE_SIZE))
        for value in (b"damaged-value", b"later", b"last"):
            cluster.put_value(b"key", value)
            time.sleep(0.3)
        cluster.stop_nodes([node])
        [path] = [path for path in Path(node.data_directory).glob("*.segment") if b"damaged-value" in path.read_bytes()]
        overwrite_bytes(path, path.read_bytes().index(b"damaged-value"), b"D")
        if not IS_CONTROL:
            size = shutil.disk_usage(node.data_directory).used + FREE_BYTES
            subprocess.run(["mount", "-o", f"remount,size={size}", node.data_directory], check=True)
        cluster.start_node(node)
        has_exited = wait_until(lambda: node.process.poll() is not None, 10)
    finally:
        cluster.stop_nodes()
        subprocess.run(["umount", node.data_directory], check=True)
    last_line = Path(node.directory, "node.log").read_text().splitlines()[-1]
    print(last_line)
    assert not has_exited or "No space left" in last_line, f"the node has exited for another reason: {last_line}"
    return has_exited


run_test(test_start)
