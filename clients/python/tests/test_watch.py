"""Watches, in both forms."""

import asyncio
import threading
import time
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster, start_cluster
from test_connections import start_proxy

from epochkv import AsyncClient, AsyncWatch, Client, RefusalReason, RefusedError, Watch, WatchEvent


def read_until_caught_up(watch: Watch) -> tuple[list[WatchEvent], str]:
    events: list[WatchEvent] = []
    for update in watch:
        events += update.events
        if update.is_caught_up:
            return events, update.cursor
    raise AssertionError("the watch has ended")


def wait_for_event(watch: Watch, expected: WatchEvent) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while expected not in next(watch).events:
        assert time.monotonic() < deadline, f"no {expected}"


def test_watch_lists_follows_and_resumes(client: Client, prefix: str) -> None:
    first, second = f"{prefix}1".encode(), f"{prefix}2".encode()
    client.put(first, "")
    with client.watch(prefix=prefix) as watch:
        events, cursor = read_until_caught_up(watch)
        assert events == [WatchEvent(first, b"", 1)]
        client.put(second, "b")
        wait_for_event(watch, WatchEvent(second, b"b", 1))
    client.delete(first)
    with client.watch(prefix=prefix, cursor=cursor) as watch:
        assert WatchEvent(first, None, 2) in read_until_caught_up(watch)[0]
    with pytest.raises(RefusedError, match="another key or prefix"):
        next(client.watch(first, cursor=cursor))
    with pytest.raises(ValueError, match="exactly one"):
        client.watch(first, prefix=prefix)


def test_close_ends_the_iteration_of_another_thread(client: Client, prefix: str) -> None:
    watch = client.watch(prefix)
    read_until_caught_up(watch)
    threading.Timer(0.1, watch.close).start()
    assert all(not update.events for update in watch)


def test_both_forms_resume_after_a_killed_and_a_paused_node_and_reject_a_foreign_cursor(
    client: Client,
) -> None:
    with client.watch("key") as watch:
        _, foreign_cursor = read_until_caught_up(watch)

    async def check_watches(cluster: Cluster, other: Client) -> None:
        async_client = AsyncClient(cluster.list_endpoints(), timeout_s=TIMEOUT_S)
        with other.watch("key") as watch:
            async with async_client.watch("key") as async_watch:
                read_until_caught_up(watch)
                while not (await anext(async_watch)).is_caught_up:
                    pass
                with pytest.raises(asyncio.TimeoutError):
                    await asyncio.wait_for(anext(async_watch), 0.05)
                cluster.inject_fault("pause", 2)
                cluster.inject_fault("kill", 1)
                expected = WatchEvent(b"key", b"1", other.put("key", "1").version)
                wait_for_event(watch, expected)
                deadline = time.monotonic() + TIMEOUT_S
                while not (events := (await anext(async_watch)).events):
                    assert time.monotonic() < deadline, f"no {expected}"
                assert events == [expected]
        with pytest.raises(RefusedError) as raised:
            await anext(async_client.watch("key", cursor=foreign_cursor))
        assert raised.value.reason is RefusalReason.CURSOR_EXPIRED
        await async_client.close()

    with (
        start_cluster("--nodes", "5") as cluster,
        Client(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as other,
    ):
        asyncio.run(check_watches(cluster, other))


def test_watch_survives_an_emptied_node_during_an_outage() -> None:
    with (
        start_cluster("--nodes", "3") as cluster,
        Client(cluster.list_endpoints(), timeout_s=5) as client,
        client.watch("key") as watch,
    ):
        read_until_caught_up(watch)
        for action, node in [("isolate", 2), ("kill", 3), ("wipe", 2), ("start", 2)]:
            cluster.inject_fault(action, node)
        # The running call fails within 8 s, and the later attempts then outlast `timeout_s`.
        threading.Timer(20, watch.close).start()
        assert all(not update.events for update in watch)


def test_more_watches_than_one_connection_takes(cluster: Cluster, prefix: str) -> None:
    async def wait_for_update(client: AsyncClient, index: int) -> AsyncWatch:
        watch = client.watch(f"{prefix}{index}")
        await anext(watch)
        return watch

    async def open_watches() -> int:
        async with AsyncClient(cluster.list_endpoints()[:1], timeout_s=TIMEOUT_S) as client:
            watches = await asyncio.gather(*(wait_for_update(client, i) for i in range(1_100)))
            await asyncio.gather(*(watch.close() for watch in watches))
        return len(watches)

    assert asyncio.run(open_watches()) == 1_100


def test_tls_watches_share_a_connection_and_end_separately() -> None:
    async def check_async_watches(client: AsyncClient) -> None:
        async with client:
            *others, last = watches = [client.watch("key") for _ in range(40)]
            for watch in watches:
                await anext(watch)
            await asyncio.gather(*(watch.close() for watch in others))
            expected = WatchEvent(b"key", b"2", (await client.put("key", "2")).version)
            while expected not in (await anext(last)).events:
                pass
            await last.close()

    with (
        start_cluster("--nodes", "1", "--tls") as cluster,
        start_proxy(cluster.list_endpoints()[0]) as proxy,
    ):
        token = Path(cluster.read_field("token_file")).read_text().strip()
        options = {"token": token, "ca_file": cluster.read_field("ca_file")}
        options |= {"timeout_s": TIMEOUT_S, "attempt_timeout_s": TIMEOUT_S}
        with Client([proxy.address], **options) as client:
            *others, last = watches = [client.watch("key") for _ in range(40)]
            for watch in watches:
                next(watch)
            for watch in others:
                watch.close()
            wait_for_event(last, WatchEvent(b"key", b"1", client.put("key", "1").version))
            last.close()
        asyncio.run(
            asyncio.wait_for(
                check_async_watches(AsyncClient([proxy.address], **options)), TIMEOUT_S
            )
        )
        # Each client has one for calls and one for watches. A loaded machine can need more.
        assert proxy.connection_count < 20


def test_first_update_fails_after_the_timeout() -> None:
    with start_cluster("--nodes", "1") as cluster:
        client = Client(cluster.list_endpoints(), timeout_s=1)
        client.get("key")
        cluster.inject_fault("pause", 1)
        with client, pytest.raises(RefusedError, match="no response"):
            next(client.watch("key"))
