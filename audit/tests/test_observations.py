"""Tests of the checks on the nodes' logs and metrics, and of a backup's record."""

from collections import Counter
from pathlib import Path

import pytest

from kv_audit.bulk_data import Backup, convert_attempt
from kv_audit.checker import check_history
from kv_audit.command_line import check_node_logs
from kv_audit.history import Attempt, Request, Result
from kv_audit.metrics import EventMonitor


@pytest.mark.parametrize("line", ["thread 'core' panicked at log.rs:1:", "12:00Z ERROR no sync"])
def test_failure_before_a_restart_is_found(tmp_path: Path, line: str) -> None:
    log_path = tmp_path / "node-1" / "node.log"
    log_path.parent.mkdir()
    log_path.write_text('12:00Z ERROR node 2 has lost the majority problem="no-majority"\n')
    check_node_logs(tmp_path)
    log_path.write_text(f"12:00Z  INFO started\n{line}\n12:01Z  INFO started\n")
    with pytest.raises(RuntimeError, match=line):
        check_node_logs(tmp_path)


def test_events_are_summed_across_restarts() -> None:
    monitor = EventMonitor(["node"])
    for count in (5, 8, 2):
        monitor.record_counts("node", Counter(source_sent=count, recovered=0))
    assert monitor.totals == Counter(source_sent=10)
    monitor.require_events(["source_sent"])
    with pytest.raises(RuntimeError, match="recovered"):
        monitor.require_events(["recovered"])


@pytest.mark.parametrize(("start_s", "expected_rules"), [(0.5, []), (2, ["real-time-order"])])
def test_backup_must_hold_earlier_writes(start_s: float, expected_rules: list[str]) -> None:
    write = Attempt(Request("put", "k", "id", "a"), 0, 1, "result", Result("applied", 1))
    read = Attempt(Request("get", "k"), 90, 91, "result", Result("read", 2**40, None))
    history = [write, convert_attempt(read, Backup(Path(), start_s, 3))]
    assert [violation.rule for violation in check_history(history)] == expected_rules
