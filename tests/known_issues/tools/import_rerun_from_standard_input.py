"""An import from standard input has no checkpoint, so its rerun after an interruption undoes a delete.

--control imports the same records from a file.
"""

import signal
import subprocess

from harness import BINARY, IS_CONTROL, Cluster, run_test, wait_until

RECORD_COUNT = 3000


def test_import(directory):
    cluster = Cluster(directory, node_count=1, replica_count=1).initialize_cluster()
    path = f"{directory}/records.csv"
    with open(path, "w") as file:
        file.write("key,value\n" + "".join(f"{index:04},imported\n" for index in range(RECORD_COUNT)))
    arguments = ["import", path if IS_CONTROL else "-"]
    with open(path) as file:
        command = [BINARY, "--endpoints", cluster.get_endpoints(), *arguments, "--max-rate", "100"]
        process = subprocess.Popen(command, stdin=file)
    try:
        assert wait_until(lambda: cluster.get_value(b"0000"), 20), "the import did not write key 0000 within 20 s"
    finally:
        process.send_signal(signal.SIGINT)
    assert process.wait(30) != 0, "the import ended before the interruption"
    cluster.run_command("del", "0000")
    with open(path) as file:
        cluster.run_command(*arguments, stdin=file)
    return cluster.read_value("0000") == "imported"


run_test(test_import)
