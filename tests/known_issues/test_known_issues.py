"""Runs one script for each of the README's known issues, as a test that is expected to fail.

A script starts its own nodes, and exits with 1 if the bug shows, with 0 if not, and with 2 if its setup fails. With
`--control` it leaves out the trigger. Remove a script once its bug has a fix and a deterministic test.
"""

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
# The outcome of these depends on the machine's speed, so none fails the suite. A failed setup is a skip.
TIMING_DEPENDENT_SCRIPTS = [
    "scale/packet_loss_fails_nodes.py",
    "stress/switches_sustain_overload.py",
    "stress/overload_after_majority_returns.py",
    "core/generated_ids_copyset_clocks.py",
    "core/fast_clocks_at_start_fill_node.py",
    "core/one_fast_clock_at_start_fills_node.py",
    "core/catch_up_fills_disk.py",
    "core/returning_node_exceeds_data_limit.py",
    "core/slow_majority_delays_switch.py",
    "core/contended_key_with_slow_disks.py",
    "core/transfer_floods_slow_policer.py",
    "tools/slow_upload_times_out.py",
    "tools/slow_scan_times_out.py",
    "tools/add_old_node_during_rise.py",
    "tools/idle_readers_exclude_clients.py",
    "tools/copy_with_same_name_rejects_original.py",
    "tools/duplicate_id_displaces_stopped_node.py",
    "tools/init_after_loss_of_all_files.py",
    "tools/machine_reverted_with_marker.py",
    "tools/partial_rebuild_exhausts_disk.py",
    "tools/remnants_need_disk_space.py",
    "tools/return_to_staggered_copies.py",
    "tools/slow_clocks_execute_expired_id.py",
    "tools/stalled_state_directory_blocks_start.py",
    "tools/two_undetected_rollbacks.py",
]
# These must show their bug.
DETERMINISTIC_SCRIPTS = [
    "tools/cloned_machine_original_restarts.py",
]


def report_failed_setup(script, cause):
    """Skips the test of a timing-dependent script, and fails that of a deterministic one."""
    message = f"the setup of {script} failed: {cause}"
    if script in DETERMINISTIC_SCRIPTS:
        raise RuntimeError(message)
    pytest.skip(message)


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(
            script,
            id=f"{kind}:{script}",
            marks=pytest.mark.xfail(strict=script in DETERMINISTIC_SCRIPTS, raises=AssertionError),
        )
        for kind, scripts in [("timing_dependent", TIMING_DEPENDENT_SCRIPTS), ("deterministic", DETERMINISTIC_SCRIPTS)]
        for script in scripts
    ],
)
def test_bug_does_not_show(script, tmp_path):
    environment = {name: value for name, value in os.environ.items() if not name.startswith("EPOCHKV_")}
    environment |= {
        "EPOCHKV_BINARY": os.environ["EPOCHKV"],
        "BASE_PORT": "20000",
        "TMPDIR": str(tmp_path),
    }
    command = [*NAMESPACE_PREFIX, sys.executable, "-u", DIRECTORY / script]
    try:
        result = subprocess.run(
            command, cwd=tmp_path, env=environment, timeout=TIMEOUT_S, capture_output=True, text=True, errors="replace"
        )
    except subprocess.TimeoutExpired:
        report_failed_setup(script, f"no exit within TIMEOUT_S {TIMEOUT_S}")
    print(result.stdout, result.stderr, sep="")
    if result.returncode not in (0, 1):
        last_line = (result.stderr.strip() or result.stdout.strip()).rpartition("\n")[2]
        report_failed_setup(script, f"status {result.returncode}, {last_line[:300]}")
    assert result.returncode == 0, "the bug shows"
