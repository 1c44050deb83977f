"""Runs unmodified libraries for sessions, caches, locks and rate limits, each in its own process.

The cluster in `EPOCHKV_CLUSTER` has the default settings. The one in `EPOCHKV_COUNTER_CLUSTER` has
`allow_counters_without_id`.
"""

import json
import os
import subprocess
import sys
import uuid
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent / "libraries"
CASE_TIMEOUT_S = 60
# A case mostly waits for an expiry. More at once would delay each other's first requests.
PARALLEL_CASE_COUNT = 9
NODE_CASES = [
    *("node-redlock", "rate-limiter-flexible", "express-rate-limit", "connect-redis", "keyv"),
    "redis-semaphore-mutex",
]
PYTHON_CASES = [
    *("redis-py-lock", "django-cache", "django-sessions", "django-redis", "flask-caching"),
    *("limits-fixed-window", "redis-py-pipeline", "redis-py-watch", "flask-session"),
    *("dogpile-cache", "pottery-redlock", "powertools-idempotency"),
]
COUNTER_CASES = {
    *("django-cache", "django-redis", "limits-fixed-window"),
    *("rate-limiter-flexible", "express-rate-limit"),
}

CaseResults = dict[str, Future[subprocess.CompletedProcess[str]]]


def run_case(name: str) -> subprocess.CompletedProcess[str]:
    """Run the case `name` against the first node of its cluster."""
    variable = "EPOCHKV_COUNTER_CLUSTER" if name in COUNTER_CASES else "EPOCHKV_CLUSTER"
    address = json.loads(Path(os.environ[variable]).read_text())["nodes"][0]["resp"]
    is_node = name in NODE_CASES
    program = ["node", "cases.mjs"] if is_node else [sys.executable, "cases.py"]
    return subprocess.run(
        [*program, name, address.rpartition(":")[2], uuid.uuid4().hex],
        cwd=DIRECTORY,
        env=os.environ | {"AWS_EC2_METADATA_DISABLED": "true"},
        capture_output=True,
        text=True,
        timeout=CASE_TIMEOUT_S,
    )


@pytest.fixture(scope="module")
def case_results() -> Iterator[CaseResults]:
    """Start all cases."""
    with ThreadPoolExecutor(PARALLEL_CASE_COUNT) as pool:
        yield {name: pool.submit(run_case, name) for name in NODE_CASES + PYTHON_CASES}


@pytest.mark.parametrize("name", NODE_CASES + PYTHON_CASES)
def test_library_works(case_results: CaseResults, name: str) -> None:
    process = case_results[name].result()
    assert process.returncode == 0, process.stdout + process.stderr
