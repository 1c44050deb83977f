"""A client never mixes two clusters."""

import json
import os
import pickle
import subprocess
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster, start_cluster

from epochkv import Client, RefusedError


def test_endpoint_of_another_cluster_is_skipped_or_refused(
    cluster: Cluster, client: Client, prefix: str
) -> None:
    client.put(prefix, "1")
    own = cluster.list_endpoints()
    command = [os.environ["EPOCHKV"], "--json", "cluster", "status", "--cluster", str(cluster.path)]
    status = subprocess.run(command, check=False, capture_output=True).stdout
    with start_cluster("--nodes", "1") as other:
        foreign = other.list_endpoints()
        with Client(foreign + own, timeout_s=TIMEOUT_S) as mixed:
            assert mixed.get(prefix).value == b"1"
        tie = foreign + own[:1]
        with Client(tie) as mixed, pytest.raises(RefusedError, match="different clusters"):
            mixed.get(prefix)
        with Client(tie, cluster_id=json.loads(status)["cluster_id"]) as pinned:
            assert pinned.get(prefix).value == b"1"


def test_client_does_not_fail_over_to_another_cluster(cluster: Cluster, prefix: str) -> None:
    with start_cluster("--nodes", "1") as first:
        endpoints = first.list_endpoints() * 2 + cluster.list_endpoints()[:1]
        with Client(endpoints, timeout_s=3) as client:
            client.put(prefix, "1")
            first.inject_fault("kill", 1)
            with pytest.raises(RefusedError):
                client.get(prefix)


def test_endpoints_of_a_stale_cluster_file_are_refused(
    cluster: Cluster, prefix: str, tmp_path: Path
) -> None:
    stale_file = json.loads(cluster.path.read_text())
    stale_file["cluster_id"] += 1
    stale_path = tmp_path / "cluster.json"
    stale_path.write_text(json.dumps(stale_file))
    with (
        Client(Client.load_endpoints(stale_path), timeout_s=TIMEOUT_S) as client,
        pytest.raises(RefusedError),
    ):
        client.put(prefix, "1")


def test_loaded_endpoints_are_strings_that_keep_the_cluster_id(
    cluster: Cluster, prefix: str, tmp_path: Path
) -> None:
    content = json.loads(cluster.path.read_text())
    cluster_id = content.pop("cluster_id")
    path = tmp_path / "cluster.json"
    path.write_text(json.dumps({**content, "cluster_id": cluster_id + 1}))
    endpoints = Client.load_endpoints(path)
    addresses = [node["grpc"] for node in content["nodes"]]
    assert endpoints == json.loads(json.dumps(endpoints)) == addresses
    for derived_endpoints in (endpoints[:1], pickle.loads(pickle.dumps(endpoints))):
        with (
            Client(derived_endpoints, timeout_s=TIMEOUT_S) as client,
            pytest.raises(RefusedError, match=f"is {cluster_id}, not {cluster_id + 1}"),
        ):
            client.put(prefix, "1")
    with Client(endpoints, timeout_s=TIMEOUT_S, cluster_id=cluster_id) as client:
        assert client.get(prefix).value is None

    # The file of release 0.2.0 has no `cluster_id`.
    path.write_text(json.dumps(content))
    with Client(Client.load_endpoints(path), timeout_s=TIMEOUT_S) as client:
        assert client.get(prefix).value is None
