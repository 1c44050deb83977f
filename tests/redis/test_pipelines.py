"""Pipelines of go-redis, redis-py and ioredis on ten nodes with wide-area delays."""

import json
import os
import re
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import redis

DIRECTORY = Path(__file__).parent
HOT_WRITE_COUNT = 600
OTHER_WRITE_COUNT = 6
PLACEMENT_TIMEOUT_S = 120

Command = list[str]
SendPipeline = Callable[[str, list[Command]], list[object]]


def run_epochkv(*arguments: object) -> str:
    command = [os.environ["EPOCHKV"], "--json", "--timeout", "60s", *map(str, arguments)]
    return subprocess.check_output(command, text=True)


def get_node(node_id: int) -> dict[str, Any]:
    return json.loads(Path(os.environ["EPOCHKV_CLUSTER"]).read_text())["nodes"][node_id - 1]


def get_version(node: dict[str, Any], key: str) -> int:
    return json.loads(run_epochkv("--endpoints", node["grpc"], "get", key))["version"]


def count_write_requests(node: dict[str, Any]) -> int:
    """Return the count of writes and batches that `node` has answered."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node['http']}/metrics") as response:
        pattern = r'epochkv_request_duration_seconds_count\{operation="write"\} (\d+)'
        return int(re.findall(pattern, response.read().decode())[0])


def send_with_redis_py(address: str, commands: list[Command]) -> list[object]:
    host, port = address.split(":")
    # Unlike `from_url`, the constructor applies the default retry policy.
    with redis.Redis(host, int(port), decode_responses=True) as client:
        pipeline = client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        return [
            f"-{reply}" if isinstance(reply, Exception) else "OK" if reply is True else reply
            for reply in pipeline.execute(raise_on_error=False)
        ]


@pytest.fixture(scope="module", params=["go-redis", "redis-py", "ioredis"])
def send_pipeline(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> SendPipeline:
    if request.param == "redis-py":
        return send_with_redis_py
    program = ["node", DIRECTORY / "pipeline.js"]
    if request.param == "go-redis":
        directory = tmp_path_factory.mktemp("go")
        program = [directory / "pipeline"]
        settings = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "GOCACHE": str(directory)}
        command = ["go", "build", "-o", *program, DIRECTORY / "pipeline.go"]
        subprocess.check_call(command, env=os.environ | settings)

    def run_program(address: str, commands: list[Command]) -> list[object]:
        text = json.dumps(commands).encode()
        return json.loads(subprocess.check_output([*program, address], input=text, timeout=60))

    return run_program


@pytest.fixture(scope="module")
def disjoint_ranges() -> list[tuple[str, list[int]]]:
    """Return the first keys and the members of two ranges that have no common member."""
    run_epochkv("range", "split", *"ghijklmn")
    deadline = time.monotonic() + PLACEMENT_TIMEOUT_S
    while True:
        ranges = json.loads(run_epochkv("range", "list"))
        members = [(entry["start"], entry["members"]) for entry in ranges if entry["start"]]
        for other in members:
            if set(other[1]).isdisjoint(members[0][1]):
                return [members[0], other]
        assert time.monotonic() < deadline, members
        time.sleep(0.5)


@pytest.mark.parametrize("is_under_once", [False, True])
def test_writes_of_one_key_apply_once_within_three_round_trips(
    send_pipeline: SendPipeline, prefix: str, is_under_once: bool
) -> None:
    node, hot_key = get_node(1), f"{prefix}hot"
    other_keys = [f"{prefix}{index}" for index in range(OTHER_WRITE_COUNT)]
    script: list[tuple[Command, object]] = []
    for index in range(HOT_WRITE_COUNT):
        if is_under_once:
            script.append((["ONCE", f"id-{index}", "INCR", hot_key], index + 1))
        else:
            script.append((["SET", hot_key, str(index + 1)], "OK"))
        if index % 100 == 50:
            script.append((["GET", hot_key], str(index + 1)))
            script.append((["SET", other_keys[index // 100], "1"], "OK"))
    earlier_count = count_write_requests(node)

    replies = send_pipeline(node["resp"], [command for command, _ in script])

    assert [get_version(node, key) for key in other_keys] == [1] * OTHER_WRITE_COUNT
    assert replies == [reply for _, reply in script]
    assert get_version(node, hot_key) == HOT_WRITE_COUNT
    # Each request of the hot key is one round trip, and the other keys' run beside them.
    assert count_write_requests(node) - earlier_count <= 3 + OTHER_WRITE_COUNT


def test_no_write_is_repeated_when_another_range_has_no_majority(
    send_pipeline: SendPipeline, prefix: str, disjoint_ranges: list[tuple[str, list[int]]]
) -> None:
    (healthy_start, healthy_members), (stalled_start, stalled_members) = disjoint_ranges
    node = get_node(healthy_members[0])
    hot_key, new_key = f"{healthy_start}{prefix}hot", f"{healthy_start}{prefix}new"
    commands = [
        ["SET", f"{stalled_start}{prefix}a", "1"],
        ["GET", f"{stalled_start}{prefix}b"],
        ["SET", new_key, "1", "NX"],
        *(["SET", hot_key, str(index)] for index in range(HOT_WRITE_COUNT)),
    ]
    run_epochkv("fault", "pause", *stalled_members[:3])
    try:
        replies = send_pipeline(node["resp"], commands)
    finally:
        run_epochkv("fault", "resume", *stalled_members[:3])

    assert [get_version(node, key) for key in (new_key, hot_key)] == [1, HOT_WRITE_COUNT]
    assert replies[2:] == ["OK"] * (1 + HOT_WRITE_COUNT)
    assert [str(reply).split()[0] for reply in replies[:2]] == ["-UNKNOWN", "-UNAVAILABLE"]
