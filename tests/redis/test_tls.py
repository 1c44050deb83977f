"""redis-py against a cluster with TLS and tokens."""

import os
from pathlib import Path

import pytest
import redis


def connect_client(port: int, role: str) -> redis.Redis:
    """Return a client that verifies the node's certificate and has the token of `role`."""
    credentials = Path(os.environ["EPOCHKV_CLUSTER"]).with_name("credentials")
    token = (credentials / f"{role}.token").read_text().strip()
    ca_file = str(credentials / "ca.pem")
    return redis.Redis("127.0.0.1", port, password=token, ssl=True, ssl_ca_certs=ca_file)


def test_pipeline_of_large_values(port: int, prefix: str) -> None:
    values = {f"{prefix}{index}": os.urandom(1 << 20) for index in range(100)}
    with connect_client(port, "write") as client:
        pipeline = client.pipeline(transaction=False)
        for key, value in values.items():
            pipeline.set(key, value)
        assert all(pipeline.execute())
        for key in values:
            pipeline.get(key)
        assert pipeline.execute() == list(values.values())


def test_read_token_cannot_write(port: int, prefix: str) -> None:
    with connect_client(port, "read") as client:
        with pytest.raises(redis.exceptions.NoPermissionError):
            client.set(prefix, 1)
        assert client.get(prefix) is None


def test_read_token_does_not_stall_other_scripts(port: int, prefix: str) -> None:
    """Thirty loops need 7.5 s. In turn with each of them, the other script would time out."""
    reader, writer = connect_client(port, "read"), connect_client(port, "write")
    connections = [reader.connection_pool.get_connection() for _ in range(30)]
    for connection in connections:
        connection.send_command("EVAL_RO", "while true do end", 1, prefix)
    assert connections[0].can_read(timeout=60)
    for connection in connections:
        if connection.can_read():
            with pytest.raises(redis.ResponseError):
                connection.read_response()
            connection.send_command("EVAL_RO", "while true do end", 1, prefix)
    # Its memory exceeds the budget of the threads for short scripts.
    source = "local text = ('a'):rep(2^21) return redis.call('SET', KEYS[1], 1)"
    assert writer.eval(source, 1, prefix) == b"OK"
    for connection in connections:
        connection.disconnect()
