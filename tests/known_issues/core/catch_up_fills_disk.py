"""A node with 20 bytes of free disk space per replica must not exit after a pause in which it has missed no write.

--control omits the pause. The script needs a mount namespace of its own.
"""

import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, RedisError, run_test, wait_until, write_log

RANGE_COUNT, FREE_BYTES_PER_REPLICA = 3_000, 20


def run_until_answered(node, commands):
    def run_pipeline():
        return not any(isinstance(reply, RedisError) for reply in node.run_pipeline(commands))

    assert wait_until(run_pipeline, 40), f"a {commands[0][0]} still failed after 40 s"


def set_free_space(path, free_bytes):
    size = shutil.disk_usage(path).used + free_bytes
    subprocess.run(["mount", "-o", f"remount,size={size}", path], check=True)


def test_catch_up(cluster):
    cluster.create_nodes(3)
    client_node, full_node = cluster.nodes[1], cluster.nodes[3]
    data_directory = Path(full_node.directory, "data")
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", data_directory], check=True)
    try:
        cluster.initialize_cluster(3)
        keys = [f"key-{index:05}" for index in range(RANGE_COUNT)]
        cluster.require_cli("range", "split", *keys[1:])
        run_until_answered(client_node, [("SET", key, "1") for key in keys])
        # The checkpoint that a full disk requests must end before the last reduction.
        set_free_space(data_directory, 60 << 20)
        time.sleep(8)
        set_free_space(data_directory, RANGE_COUNT * FREE_BYTES_PER_REPLICA)
        if not IS_CONTROL:
            full_node.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        run_until_answered(client_node, [("GET", key) for key in keys])
        time.sleep(4)
        full_node.process.send_signal(signal.SIGCONT)
        has_exited = wait_until(lambda: full_node.process.poll() is not None, 15)
        write_log("free_bytes", shutil.disk_usage(data_directory).free)
    finally:
        full_node.stop_process()
        subprocess.run(["umount", data_directory], check=True)
    log_text = Path(full_node.directory, "node.log").read_text()
    assert 'problem="disk-full"' in log_text, "the node has not reported its full disk"
    last_line = log_text.splitlines()[-1]
    write_log(last_line)
    assert not has_exited or "No space left" in last_line, f"the node has exited for another reason: {last_line}"
    return has_exited


run_test(test_catch_up)
