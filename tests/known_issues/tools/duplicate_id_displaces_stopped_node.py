"""A process with a copied ID replaces the node list's entry of a node that is down for its first 5 s, and keeps it.

--control leaves the original running.
"""

import time

from harness import IS_CONTROL, Cluster, run_test, wait_until


def test_duplicate(directory):
    cluster = Cluster(f"{directory}/cluster", node_count=4).initialize_cluster()
    original, seed = cluster.nodes[3], cluster.nodes[0]
    other_cluster = Cluster(f"{directory}/other", port_offset=20, node_count=4)
    other_cluster.name, other_cluster.seeds = cluster.name, cluster.nodes[:3]
    duplicate = other_cluster.nodes[3]
    if not IS_CONTROL:
        cluster.stop_nodes([original])
    other_cluster.start_node(duplicate)

    def is_displaced():
        nodes = cluster.get_status(seed.address)["nodes"]
        return any(entry["id"] == original.id and entry["grpc"] == duplicate.address for entry in nodes)

    wait_until(is_displaced, 20)
    if not IS_CONTROL:
        cluster.start_node(original)
    time.sleep(10)
    return is_displaced()


run_test(test_duplicate)
