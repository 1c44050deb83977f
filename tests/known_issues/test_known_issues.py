"""Runs one script for each known issue, as a test that fails if the bug is gone or if the script's setup is broken.

A script starts its own nodes, and exits with `BUG_STATUS` if the bug shows and with 0 if not. With `--control` it leaves
out the trigger, and must exit with 0. Remove a script once its bug has a fix and a deterministic test, or else move it to
`FIXED_SCRIPTS`.
"""

import fcntl
import os
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
TIMEOUT_S = 600
# Each script gets its own ports, markers and processes.
NAMESPACE_PREFIX = [
    "unshare",
    *([] if os.geteuid() == 0 else ["--user", "--map-root-user"]),
    *["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"],
    *["sh", "-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?', "sh"],
]
# Python exits with 1 on an uncaught exception, such as a failed import, so that status must not mean the bug.
BUG_STATUS = 10
# `.ci/run` runs these. They take seconds, and wait for conditions.
QUICK_SCRIPTS = [
    "tools/cloned_machine_original_restarts.py",
    "tools/idle_readers_exclude_clients.py",
    "tools/init_after_loss_of_all_files.py",
]
# Each of these runs alone, and needs four idle CPUs.
LOAD_SCRIPTS = [
    "scale/packet_loss_fails_nodes.py",
    "stress/goodput_dips_above_capacity.py",
    "stress/overload_after_majority_returns.py",
]
SLOW_SCRIPTS = [
    *LOAD_SCRIPTS,
    "core/generated_ids_copyset_clocks.py",
    "core/fast_clocks_at_start_fill_node.py",
    "core/one_fast_clock_at_start_fills_node.py",
    "core/returning_node_exceeds_data_limit.py",
    "core/slow_majority_delays_switch.py",
    "core/contended_key_with_slow_disks.py",
    "core/transfer_floods_slow_policer.py",
    "tools/slow_upload_times_out.py",
    "tools/slow_scan_times_out.py",
    "tools/add_old_node_during_rise.py",
    "tools/copy_with_same_name_rejects_original.py",
    "tools/duplicate_id_displaces_stopped_node.py",
    "tools/machine_reverted_with_marker.py",
    "tools/remnants_need_disk_space.py",
    "tools/return_to_staggered_copies.py",
    "tools/slow_clocks_execute_expired_id.py",
    "tools/stalled_watches_delay_large_response.py",
    "tools/two_undetected_rollbacks.py",
]
# The bugs of these must not return.
FIXED_SCRIPTS = [
    "core/catch_up_fills_disk.py",
    "tools/partial_rebuild_exhausts_disk.py",
]
expect_bug = pytest.mark.xfail(strict=True, raises=AssertionError)


def assert_no_bug(script: str, directory: Path, *arguments: str) -> None:
    """Raises `AssertionError` only if `script` shows its bug, and another exception if its setup fails."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith("EPOCHKV_")}
    environment |= {
        "EPOCHKV_BINARY": os.environ["EPOCHKV"],
        "BASE_PORT": "20000",
        "TMPDIR": str(directory),
        "XDG_STATE_HOME": str(directory / "state"),
    }
    command = [*NAMESPACE_PREFIX, sys.executable, "-u", DIRECTORY / script, *arguments]
    with open(__file__) as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX if script in LOAD_SCRIPTS else fcntl.LOCK_SH)
        status = subprocess.run(command, cwd=directory, env=environment, timeout=TIMEOUT_S).returncode
    if status not in (0, BUG_STATUS):
        raise RuntimeError(f"the setup of {script} failed with status {status}")
    assert status == 0, f"{script} shows its bug"


@expect_bug
@pytest.mark.parametrize("script", QUICK_SCRIPTS)
def test_quick_bug_does_not_show(script: str, tmp_path: Path) -> None:
    assert_no_bug(script, tmp_path)


@expect_bug
@pytest.mark.parametrize("script", SLOW_SCRIPTS)
def test_bug_does_not_show(script: str, tmp_path: Path) -> None:
    assert_no_bug(script, tmp_path)


@pytest.mark.parametrize("script", FIXED_SCRIPTS)
def test_fixed_bug_does_not_show(script: str, tmp_path: Path) -> None:
    assert_no_bug(script, tmp_path)


@pytest.mark.parametrize("script", SLOW_SCRIPTS + QUICK_SCRIPTS)
def test_control_shows_no_bug(script: str, tmp_path: Path) -> None:
    assert_no_bug(script, tmp_path, "--control")
