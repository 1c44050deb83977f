"""redis-cli, redis-benchmark and redis-py, with their default settings."""

import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis


def run_tool(name: str, port: int, *arguments: str, stdin: str = "") -> str:
    """Run a Redis tool, check that it succeeds without a warning, and return its output."""
    command = [name, "-p", str(port), *arguments]
    process = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=300)
    assert (process.returncode, process.stderr) == (0, "")
    return process.stdout


@pytest.fixture(params=[{}, {"protocol": 2}, {"protocol": 3}], ids=["default", "resp2", "resp3"])
def client(request: pytest.FixtureRequest, port: int) -> Iterator[redis.Redis]:
    """Yield a redis-py client."""
    with redis.Redis(host="127.0.0.1", port=port, **request.param) as connection:
        yield connection


@pytest.mark.parametrize("protocol_flag", ["-2", "-3"])
def test_redis_cli_books_and_scans(port: int, prefix: str, protocol_flag: str) -> None:
    key = f"{prefix}voyage"
    booking = f"ONCE booking-1 INCREX {key} BYINT -3 LBOUND 0\n"
    script = f"SET {key} 5\n{booking}{booking}INCREX {key} BYINT -3 LBOUND 0\nGET {key}\n"
    output = run_tool("redis-cli", port, protocol_flag, stdin=script)
    assert output.split() == ["OK", "2", "-3", "2", "-3", "2", "0", "2"]
    assert run_tool("redis-cli", port, "--scan", "--pattern", f"{prefix}*").split() == [key]


def test_redis_cli_pipe_mode_loads_keys(port: int, prefix: str) -> None:
    script = "".join(f"SET {prefix}{index} {index}\r\n" for index in range(2000))
    assert "errors: 0, replies: 2000" in run_tool("redis-cli", port, "--pipe", stdin=script)
    assert run_tool("redis-cli", port, "GET", f"{prefix}1999") == "1999\n"


@pytest.mark.parametrize("options", [[], ["-P", "4"]], ids=["plain", "pipelined"])
def test_redis_benchmark_applies_each_increment_once(port: int, options: list[str]) -> None:
    counter = "counter:__rand_int__"
    run_tool("redis-cli", port, "SET", counter, "0")
    output = run_tool("redis-benchmark", port, "-t", "set,get,incr", "-n", "2000", *options)
    assert output.count("2000 requests completed") == 3
    assert run_tool("redis-cli", port, "GET", counter) == "2000\n"


def test_redis_py_reads_and_writes(client: redis.Redis, prefix: str) -> None:
    key = f"{prefix}key"
    assert client.set(key, b"\0\xff", nx=True)
    assert client.set(key, "other", nx=True) is None
    assert client.set(key, 5, get=True) == b"\0\xff"
    assert (client.incr(key), client.decr(key, 2)) == (6, 4)
    assert (client.exists(key), client.delete(key), client.get(key)) == (1, 1, None)


def test_redis_py_describes_server(client: redis.Redis) -> None:
    assert client.ping()
    assert client.info()["server_name"] == "epochkv"
    assert client.config_get("append*") == {"appendonly": "yes", "appendfsync": "always"}
    assert client.command()["get"]["arity"] == 2
    assert client.client_setname("booking")
    assert client.client_info()["name"] == "booking"


def test_redis_py_pipeline_larger_than_socket_buffers(client: redis.Redis, prefix: str) -> None:
    keys = [f"{prefix}{index:0200}" for index in range(20_000)]
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        pipeline.set(key, key).get(key)
    assert pipeline.execute() == [reply for key in keys for reply in (True, key.encode())]
    assert list(client.scan_iter(f"{prefix}*")) == [key.encode() for key in keys]


def test_redis_py_default_pipeline_is_one_transaction(client: redis.Redis, prefix: str) -> None:
    first, second = f"{prefix}first", f"{prefix}second"
    pipeline = client.pipeline().set(first, 1).incr(first).expire(first, 100).ttl(first)
    assert pipeline.mget(first, second).execute() == [True, 2, True, 100, [b"2", None]]
    for _ in range(2):
        pipeline.execute_command("ONCE", "booking-1", "INCR", first).incr(second)
        assert pipeline.execute() == [3, 1]
    for index in range(129):
        pipeline.set(first, index)
    with pytest.raises(redis.ResponseError, match=r"128.*transaction=False"):
        pipeline.execute()
    assert client.get(first) == b"3"


def test_redis_py_watch_loses_no_update_through_all_nodes(
    node_ports: list[int], prefix: str
) -> None:
    keys = [f"{prefix}first", f"{prefix}second"]

    def increment_keys(pipeline: redis.client.Pipeline) -> None:
        values = [int(value or 0) + 1 for value in pipeline.mget(keys)]
        pipeline.multi()
        pipeline.mset(dict(zip(keys, values, strict=True)))

    def run_transactions(port: int) -> None:
        with redis.Redis(host="127.0.0.1", port=port) as connection:
            for _ in range(10):
                connection.transaction(increment_keys, *keys)

    with ThreadPoolExecutor(len(node_ports)) as executor:
        list(executor.map(run_transactions, node_ports))
    assert (
        run_tool("redis-cli", node_ports[0], "MGET", *keys).split()
        == [str(10 * len(node_ports))] * 2
    )


def test_redis_py_reads_1000_keys_at_once(client: redis.Redis, prefix: str) -> None:
    values = {f"{prefix}{index}": str(index).encode() for index in range(1000)}
    with pytest.raises(redis.ResponseError, match="never split"):
        client.mset(values)
    assert client.exists(*values) == 0
    pipeline = client.pipeline(transaction=False)
    for key, value in values.items():
        pipeline.set(key, value)
    pipeline.execute()
    assert client.mget(values) == list(values.values())


def test_redis_py_resolve_cancels_an_unused_request_id(client: redis.Redis, prefix: str) -> None:
    key = f"{prefix}key"
    assert b"cancelled" in repr(client.execute_command("RESOLVE", key, "booking-1")).encode()
    with pytest.raises(redis.ResponseError, match="CANCELLED"):
        client.execute_command("ONCE", "booking-1", "INCR", key)
    assert client.get(key) is None


def test_repeated_bookings_through_all_nodes_never_oversell(
    node_ports: list[int], prefix: str
) -> None:
    key = f"{prefix}voyage"

    def book_all(port: int) -> list[list[int]]:
        with redis.Redis(host="127.0.0.1", port=port) as connection:
            arguments = ["INCREX", key, "BYINT", -1, "LBOUND", 0]
            return [connection.execute_command("ONCE", index, *arguments) for index in range(30)]

    run_tool("redis-cli", node_ports[0], "SET", key, "20")
    with ThreadPoolExecutor(len(node_ports)) as executor:
        results = list(executor.map(book_all, node_ports))
    expected = [[remaining, -1] for remaining in range(19, -1, -1)] + [[0, 0]] * 10
    assert results == [expected] * len(node_ports)
