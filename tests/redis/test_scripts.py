"""Scripts under contention, under ONCE and at their limits, on a cluster of several nodes."""

import os
import subprocess
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

# Its reply tells the order of all runs, and a lost or repeated effect.
INCREMENT = """
local value = (redis.call('GET', KEYS[1]) or 0) + 1
for _, key in ipairs(KEYS) do redis.call('SET', key, value) end
return value
"""
WRITE_KEY = "redis.call('SET', KEYS[1], 'changed'); "
TIME_LIMIT, MEMORY_LIMIT = "max_script_cpu_time", "max_script_memory_size"
FORBIDDEN_SCRIPTS = [
    ("while true do end", TIME_LIMIT),
    ("while true do pcall(function() while true do end end) end", TIME_LIMIT),
    ("local function loop() while true do end end xpcall(loop, loop)", TIME_LIMIT),
    ("('a'):rep(60):find(('a*'):rep(30) .. 'b')", TIME_LIMIT),
    ("table.insert({}, -2^31, 1)", TIME_LIMIT),
    ("while true do redis.call('SET', KEYS[1], 1) end", TIME_LIMIT),
    ("error(setmetatable({}, {__index = function() while true do end end}).a)", TIME_LIMIT),
    ("local text = 'a' while true do text = text .. text end", MEMORY_LIMIT),
    ("local text = 'a' while true do pcall(function() text = text .. text end) end", MEMORY_LIMIT),
    ("return ('a'):rep(2^40)", MEMORY_LIMIT),
    ("local function recurse() return 1 + recurse() end pcall(recurse)", "stack overflow"),
    ("('a'):rep(3e5):find(('a?'):rep(3e5))", "too complex"),
    ("local list = {} list[1] = list return list", "max_reply_depth"),
    ("local list = {} for _ = 1, 30 do list = {list, list} end return list", "max_reply_size"),
    ("redis.pcall('SET', KEYS[1], ('a'):rep(2^20 + 1))", "max_value_size"),
    ("redis.pcall('DEL', unpack({('a'):rep(7000):byte(1, -1)}))", "argument count"),
    ("pcall(redis.pcall, 'GET', 'undeclared')", "not in KEYS"),
    ("redis.pcall('HSET', KEYS[1], 'a', 1)", "unknown command"),
    ("redis.pcall('SCAN', 0)", "inside a script"),
    *(
        (f"local text = ('0'):rep(2^23) pcall({call}{', text' * 5})", "max_argument_size")
        for call in ["math.max", "math.min", "string.char", "string.format, ('%d'):rep(5)"]
    ),
    ("pcall(string.format, '%s!', ('a'):rep(2^24))", MEMORY_LIMIT),
    ("leaked = 1", "readonly table"),
    ("string.find = nil", "readonly table"),
    ("pcall(rawset, _G, 'leaked', 1)", "readonly table"),
    ("pcall(rawset, string, 'find', 1)", "readonly table"),
    ("pcall(table.insert, math, 1)", "readonly table"),
    ("getmetatable('').__index = {}", "readonly table"),
    ("getmetatable('').__index.find = 1", "readonly table"),
    ("getmetatable(_G)", "readonly table"),
    ("select(2, pairs(string)).find = 1", "readonly table"),
    *(
        (f"pcall(function() return {name} end)", "nonexistent global variable")
        for name in ["os", "io", "debug", "require", "dofile", "loadstring", "getfenv", "print"]
    ),
]


def connect_node(port: int) -> redis.Redis:
    return redis.Redis(port=port, decode_responses=True, retry=None)


def map_in_parallel(function: Callable[[int], list[int]], ports: list[int]) -> list[list[int]]:
    with ThreadPoolExecutor(len(ports)) as pool:
        return list(pool.map(function, ports))


@pytest.mark.parametrize(("source", "message"), FORBIDDEN_SCRIPTS)
def test_forbidden_script_has_no_effect(port: int, prefix: str, source: str, message: str) -> None:
    client = connect_node(port)
    with pytest.raises(redis.ResponseError, match=f"{message}.*no effect"):
        client.eval(WRITE_KEY + source, 1, prefix)
    assert client.eval(INCREMENT, 1, prefix) == 1


def test_oversized_or_binary_script_is_refused(port: int, prefix: str) -> None:
    client = connect_node(port)
    keys = [f"{prefix}{index}" for index in range(65)]
    assert client.execute_command("ONCE", prefix, "EVAL", INCREMENT, 64, *keys[:64]) == 1
    for arguments, message in [
        ((INCREMENT, 65, *keys), "max_script_key_count"),
        ((" " * 65537, 0), "max_script_size"),
        ((b"\x1bLuaQ\x00\x01\x04\x08\x04\x08\x00", 0), "binary chunk"),
        ((INCREMENT, 1, ""), "key_size 0"),
    ]:
        with pytest.raises(redis.ResponseError, match=message):
            client.eval(*arguments)


def test_script_leaves_nothing_for_the_next_one(port: int) -> None:
    """`FORBIDDEN_SCRIPTS` has the attempts that end a script."""
    client = connect_node(port)
    source = """
    local is_clean = rawget(_G, 'leaked') == nil and not KEYS.leaked and not ARGV.leaked
    KEYS.leaked, ARGV.leaked = 1, 1
    for _, shared in ipairs({_G, string, table, math, redis, getmetatable('')}) do
      is_clean = is_clean and not pcall(setmetatable, shared, {})
    end
    return is_clean
    """
    assert [client.eval(source, 0) for _ in range(10)] == [1] * 10


def test_written_size_counts_only_its_own_script(port: int, prefix: str) -> None:
    """The scripts share rounds, and write twice the limit together."""
    client, keys = connect_node(port), [f"{prefix}{index}" for index in range(64)]
    source = "for i = ARGV[1], ARGV[2] do redis.call('SET', KEYS[i], ('a'):rep(1e5)) end return 1"
    pipeline = client.pipeline(transaction=False)
    for index in range(1, 65):
        pipeline.eval(source, 64, *keys, index, index)
    assert pipeline.execute() == [1] * 64
    client.delete(*keys)
    with pytest.raises(redis.ResponseError, match=r"max_written_size.*no effect"):
        client.eval(source, 64, *keys, 1, 31)
    assert client.exists(*keys) == 0


def test_looping_scripts_do_not_delay_others_on_their_key(port: int, prefix: str) -> None:
    """Six loops need 1.5 s. Run in turn with them, the others would end after the last."""
    connections = [redis.Connection(port=port) for _ in range(6)]
    for connection in connections:
        connection.send_command("EVAL", "while true do end", 1, prefix)
    client = connect_node(port)
    assert [client.eval(INCREMENT, 1, prefix) for _ in range(10)] == list(range(1, 11))
    assert not all(connection.can_read() for connection in connections)
    for connection in connections:
        with pytest.raises(redis.ResponseError, match=TIME_LIMIT):
            connection.read_response()


def test_long_script_keeps_its_order_in_a_pipeline(port: int, prefix: str) -> None:
    """It exceeds the budget of a shared round, and a reply of 1 MiB ends a round."""
    pipeline = connect_node(port).pipeline(transaction=False)
    long_source = "local text = ('a'):rep(2^22) " + INCREMENT
    for source in [INCREMENT, long_source, INCREMENT, "return ('a'):rep(2^20)", INCREMENT]:
        pipeline.eval(source, 1, prefix)
    assert pipeline.get(prefix).execute() == [1, 2, 3, "a" * 2**20, 4, "4"]


@pytest.mark.parametrize("key_count", [1, 3])
def test_contending_scripts_apply_once(node_ports: list[int], prefix: str, key_count: int) -> None:
    """Connections of all nodes send pipelines on the same keys."""
    keys = [f"{letter}{prefix}" for letter in "az0"[:key_count]]

    def increment_keys(port: int) -> list[int]:
        pipeline, values = connect_node(port).pipeline(transaction=False), []
        for _ in range(10):
            for _ in range(10):
                pipeline.eval(INCREMENT, key_count, *keys)
            *results, last_value = pipeline.eval_ro(
                "return redis.call('GET', KEYS[1])", key_count, *keys
            ).execute()
            assert int(last_value) >= results[-1]
            values += results
        assert values == sorted(values)
        return values

    values = [value for part in map_in_parallel(increment_keys, node_ports * 3) for value in part]
    assert sorted(values) == list(range(1, len(values) + 1))
    assert connect_node(node_ports[0]).mget(keys) == [str(len(values))] * key_count


@pytest.mark.parametrize("key_count", [1, 2])
def test_duplicates_under_once_get_the_original_reply(
    node_ports: list[int], prefix: str, key_count: int
) -> None:
    """Two nodes send each ID at once, while other IDs cause conflicts."""
    keys = [f"{letter}{prefix}" for letter in "az"[:key_count]]
    time_text = f"{time.time_ns() // 10**6:012x}"
    expiring_ids = [
        f"{time_text[:8]}-{time_text[8:]}-7000-8000-{uuid.uuid4().hex[-12:]}" for _ in range(15)
    ]
    id_lists = [expiring_ids, [uuid.uuid4().hex for _ in range(15)]]

    def send_scripts(port: int) -> list[int]:
        client, request_ids = connect_node(port), id_lists[node_ports.index(port) % 2]
        return [
            client.execute_command("ONCE", request_id, "EVAL", INCREMENT, key_count, *keys)
            for request_id in request_ids
        ]

    replies = map_in_parallel(send_scripts, node_ports[:4])
    assert replies[:2] == replies[2:]
    assert sorted(replies[0] + replies[1]) == list(range(1, 31))
    assert send_scripts(node_ports[4]) == replies[0]
    client = connect_node(node_ports[0])
    assert client.mget(keys) == ["30"] * key_count
    for request_id in id_lists[0] + id_lists[1]:
        assert "applied" in str(client.execute_command("RESOLVE", keys[-1], request_id))[:40]
    for request_id in id_lists[1]:
        command = [os.environ["EPOCHKV"], "--json", "resolve", keys[-1], request_id]
        output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
        assert b"aborted" not in output
        assert b"applied" in output


def test_once_stores_a_reply_without_a_write(port: int, prefix: str) -> None:
    client = connect_node(port)
    source = "return {redis.call('GET', KEYS[1]), ARGV[1]}"
    for value in ("first", "second"):
        client.set(prefix, value)
        assert client.execute_command("ONCE", "a", "EVAL", source, 1, prefix, "x") == ["first", "x"]
    client.execute_command("RESOLVE", prefix, "cancelled")
    for arguments, message in [
        (("a", "EVAL", source, 1, prefix, "y"), "IDMISMATCH"),
        (("cancelled", "EVAL", WRITE_KEY, 1, prefix), "CANCELLED"),
        (("b", "EVAL", WRITE_KEY + "return ('a'):rep(2^20)", 1, prefix), "max_stored_reply_size"),
    ]:
        with pytest.raises(redis.ResponseError, match=message):
            client.execute_command("ONCE", *arguments)
    assert client.get(prefix) == "second"
