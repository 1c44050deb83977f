"""Runs the code of `docs/guide/tutorial.md` as the page shows it."""

import doctest
import os
import re
import signal
import sqlite3
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import booking
import pytest
from conftest import TIMEOUT_S, Cluster, start_cluster

from epochkv import Client

PAGE_PATH = Path(__file__).parents[3] / "docs/guide/tutorial.md"


def read_code_blocks(language: str) -> list[str]:
    blocks = re.findall(rf"^```{language}\n(.*?)^```$", PAGE_PATH.read_text(), re.M | re.S)
    assert blocks, f"{PAGE_PATH} has no {language} block"
    return blocks


@pytest.fixture(autouse=True)
def enforce_timeout() -> Iterator[None]:
    """Ends the page's loops, which have no timeout of their own."""

    def raise_timeout(*_: object) -> None:
        raise TimeoutError(f"the test has exceeded {2 * TIMEOUT_S} s")

    previous_handler = signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(2 * TIMEOUT_S)
    yield
    signal.alarm(0)
    signal.signal(signal.SIGALRM, previous_handler)


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    """Runs the page's `epochkv dev` on free ports, and enters the reader's directory."""
    (arguments,) = re.findall(r"^epochkv dev (.*)", read_code_blocks("sh")[0], re.M)
    executable = Path(os.environ["EPOCHKV"]).resolve()
    with start_cluster(*arguments.split(), topology="delmora") as started:
        (tmp_path / ".epochkv").symlink_to(started.path.parent)
        (tmp_path / "epochkv").symlink_to(executable)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
        monkeypatch.delenv("EPOCHKV_CLUSTER", raising=False)
        monkeypatch.chdir(tmp_path)
        yield started


def test_page_shows_the_whole_example_file() -> None:
    assert "\n\n".join(read_code_blocks("python")) == Path(booking.__file__).read_text()


def test_session_prints_the_results_on_the_page(cluster: Cluster) -> None:
    source = "".join(read_code_blocks("pycon"))
    session = doctest.DocTestParser().get_doctest(source, {}, "tutorial", str(PAGE_PATH), 0)
    results = doctest.DocTestRunner().run(session, clear_globs=False)
    with session.globs["client"] as client, closing(session.globs["database"]) as database:
        assert (results.failed, results.attempted) == (0, source.count("\n>>> ") + 1)

        # The page's last paragraph, and the feed's resumption from its stored cursor.
        subprocess.run(["epochkv", "fault", "kill", "singapore"], check=True)
        assert booking.confirm_booking(client, "BK-4")
        assert any(e.key == b"booking/BK-4" for e in booking.follow_bookings(client, database))
        keys = database.execute("SELECT key FROM bookings ORDER BY key").fetchall()
        assert keys == [(b"booking/BK-1",), (b"booking/BK-4",)]


def test_feed_lists_again_after_its_cursor_has_expired(client: Client) -> None:
    with closing(sqlite3.connect(":memory:")) as database:
        with start_cluster("--nodes", "1") as old, Client(old.list_endpoints()) as old_client:
            old_client.put("booking/lost", "1")
            assert next(booking.follow_bookings(old_client, database)).key == b"booking/lost"
        client.put("booking/new", "1")
        query = "SELECT key FROM bookings"
        for _ in booking.follow_bookings(client, database):
            if database.execute(query).fetchall() == [(b"booking/new",)]:
                break
            client.put("booking/new", "1")


def test_every_export_reconciles_while_customers_book(cluster: Cluster, client: Client) -> None:
    customer_count = 24
    for leg in ("A-B", "B-C"):
        booking.open_leg(client, leg, 2 * customer_count)

    def serve_customer(index: int) -> None:
        """Every third customer lets the hold expire, and the others confirm and amend."""
        reference, is_paying = f"BK-{index}", index % 3 != 0
        ttl_s = TIMEOUT_S if is_paying else 0.1
        assert booking.place_hold(client, reference, {"A-B": 1, "B-C": 1}, ttl_s)
        if is_paying:
            assert booking.confirm_booking(client, reference)
            record = booking.read_record(client, f"booking/{reference}")
            request_id = client.create_request_id()
            assert booking.amend_booking(client, reference, record, {"B-C": 2}, request_id)

    with ThreadPoolExecutor(8) as executor:
        customers = [executor.submit(serve_customer, index) for index in range(customer_count)]
        is_finished = False
        while not is_finished:
            is_finished = all(customer.done() for customer in customers)
            export = subprocess.check_output(["epochkv", "export", "--format", "jsonl"], text=True)
            assert booking.find_discrepancies(export.splitlines()) == {}
        for customer in customers:
            customer.result()

    with closing(sqlite3.connect(":memory:")) as database:
        expected_rows = [(b'{"legs": {"B-C": 2}}',)] * (customer_count * 2 // 3)
        assert any(
            database.execute("SELECT record FROM bookings").fetchall() == expected_rows
            for _ in booking.follow_bookings(client, database)
        )
