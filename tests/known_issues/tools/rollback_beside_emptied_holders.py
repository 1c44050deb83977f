"""If one holder of a write reboots on an older copy and the other two are emptied, the range serves without that write.

The nodes have no state directory. The configuration log is on five other nodes, and the range has no switch
between the copy and the write.
--control leaves the first holder's directory unchanged.
"""

import json
import shutil

from harness import IS_CONTROL, Cluster, format_status, pb, run_test


def test_rollback(directory):
    cluster = Cluster(directory, node_count=10, replica_count=5).initialize_cluster()
    [key_range] = json.loads(cluster.run_command("--json", "range", "list").stdout)
    members = [node for node in cluster.nodes if node.id in key_range["members"]]
    restored_node, *emptied_nodes = holders = members[:3]
    cluster.run_command("range", "pin", "--all", "--protocol", "leaderless")
    cluster.put_value(b"key", b"old")
    cluster.wait_until_healthy()
    older_copy = shutil.copytree(restored_node.data_directory, f"{directory}/older-copy")
    cluster.stop_nodes(members[3:])
    response = restored_node.call_method("Put", pb.PutRequest(key=b"key", value=b"acknowledged"))
    assert format_status(response) == "APPLIED", f"the put has status {format_status(response)}"
    cluster.stop_nodes(holders)
    for node in emptied_nodes:
        shutil.rmtree(node.data_directory)
    restored_node.remove_markers()
    if not IS_CONTROL:
        shutil.rmtree(restored_node.data_directory)
        shutil.move(older_copy, restored_node.data_directory)
    cluster.start_nodes(members)
    return cluster.read_value("key") not in ("acknowledged", None)


run_test(test_rollback)
