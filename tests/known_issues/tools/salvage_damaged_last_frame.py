"""With one replica, `salvage` takes a damaged last frame above 512 bytes for torn, and exits with 0 without its write.

--control leaves the frame intact.
"""

from pathlib import Path

from harness import BINARY, IS_CONTROL, Cluster, run_program, run_test
from log_frames import HEADER_SIZE, kill_after_write, overwrite_bytes

VALUE = b"acknowledged" * 200


def test_salvage(directory):
    cluster = Cluster(directory, node_count=1, replica_count=1).initialize_cluster()
    path, offset, payload = kill_after_write(cluster, b"key", VALUE)
    if not IS_CONTROL:
        overwrite_bytes(path, offset + HEADER_SIZE + payload.index(VALUE), b"A")
    result = run_program(BINARY, "salvage", cluster.nodes[0].data_directory, "--output", f"{directory}/backup")
    has_write = any(VALUE in path.read_bytes() for path in Path(directory).glob("backup/*.range"))
    print(f"status {result.returncode}, has_write {has_write}", result.stdout, result.stderr)
    return result.returncode == 0 and not has_write


run_test(test_salvage)
