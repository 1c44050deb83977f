"""redis-py's lock, whose extension and release are scripts, while its clients' nodes are killed."""

import contextlib
import itertools
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.lock import Lock

LOCK_TIMEOUT_S = 1.5
HOLD_TIME_S = 0.02
PROGRESS_TIMEOUT_S = 60
ACQUISITIONS_PER_PHASE = 15


def inject_fault(action: str, node_id: int) -> None:
    subprocess.check_call([os.environ["EPOCHKV"], "fault", action, str(node_id)])


class LockClients:
    """Clients that take one lock in turn, and move to the next node after an error."""

    def __init__(self, ports: list[int], name: str) -> None:
        self.ports, self.name = ports, name
        self.is_stopped = threading.Event()
        # The start and the end of each time in which a client was entitled to the lock.
        self.intervals: list[tuple[float, float]] = []
        self.failure_count = 0

    def hold_lock(self, lock: Lock) -> None:
        """Take `lock` if it is free, extend it and release it."""
        expiry_time = time.monotonic() + LOCK_TIMEOUT_S
        if not lock.acquire(blocking=False):
            time.sleep(HOLD_TIME_S / 4)
            return
        start_time = time.monotonic()
        try:
            time.sleep(HOLD_TIME_S)
            extension_time = time.monotonic()
            lock.extend(LOCK_TIMEOUT_S, replace_ttl=True)
            expiry_time = extension_time + LOCK_TIMEOUT_S
            time.sleep(HOLD_TIME_S)
        except redis.exceptions.LockNotOwnedError:
            assert time.monotonic() >= expiry_time, "the lock was lost before its timeout"
            raise
        except redis.RedisError:
            # The client cannot release the lock, so that is its own until the timeout.
            self.intervals.append((start_time, expiry_time))
            raise
        self.intervals.append((start_time, min(time.monotonic(), expiry_time)))
        lock.release()

    def run_client(self) -> None:
        """Contend for the lock until the test ends."""
        for port in itertools.cycle(self.ports):
            client = redis.Redis(port=port, retry=None)
            with client, contextlib.suppress(redis.RedisError):
                while not self.is_stopped.is_set():
                    self.hold_lock(client.lock(self.name, timeout=LOCK_TIMEOUT_S))
                return
            self.failure_count += 1

    def wait_for_acquisitions(self) -> None:
        """Return once the lock has been taken `ACQUISITIONS_PER_PHASE` more times."""
        expected_count = len(self.intervals) + ACQUISITIONS_PER_PHASE
        deadline = time.monotonic() + PROGRESS_TIMEOUT_S
        while len(self.intervals) < expected_count:
            assert time.monotonic() < deadline, "the clients no longer get the lock"
            time.sleep(0.01)


def test_lock_stays_exclusive_while_its_node_is_killed(node_ports: list[int], prefix: str) -> None:
    """All clients start on node 1, and follow each other, so each kill hits the holder's node."""
    clients = LockClients(node_ports, prefix)
    with ThreadPoolExecutor(4) as pool:
        futures = [pool.submit(clients.run_client) for _ in range(4)]
        try:
            for node_id in (1, 2, 3):
                clients.wait_for_acquisitions()
                inject_fault("kill", node_id)
                clients.wait_for_acquisitions()
                inject_fault("start", node_id)
        finally:
            clients.is_stopped.set()
        for future in futures:
            future.result()
    assert clients.failure_count >= 3 * len(futures)
    intervals = sorted(interval for interval in clients.intervals if interval[0] < interval[1])
    for (_, end_time), (next_start_time, _) in itertools.pairwise(intervals):
        assert end_time <= next_start_time
