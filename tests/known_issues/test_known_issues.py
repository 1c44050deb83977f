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
# The outcome of these depends on the machine's speed, so none fails the suite.
TIMING_DEPENDENT_SCRIPTS = [
    "scale/delay_swings_flap.py",
    "scale/packet_loss_fails_nodes.py",
    "stress/switches_sustain_overload.py",
    "stress/overload_after_majority_returns.py",
    "stress/contended_key_times_out.py",
    "core/distant_member_flaps.py",
    "core/unrecorded_move_unreachable.py",
    "core/routes_lost_at_restart.py",
    "core/generated_ids_copyset_clocks.py",
    "moves/short_overlay_row_isolated.py",
]
# These must show their bug.
DETERMINISTIC_SCRIPTS = [
    "tools/removal_after_future_init.py",
]


@pytest.mark.parametrize(
    "script",
    [pytest.param(script, marks=pytest.mark.xfail(strict=False)) for script in TIMING_DEPENDENT_SCRIPTS]
    + [
        pytest.param(script, marks=pytest.mark.xfail(strict=True, raises=AssertionError))
        for script in DETERMINISTIC_SCRIPTS
    ],
)
def test_bug_does_not_show(script, tmp_path):
    environment = {name: value for name, value in os.environ.items() if not name.startswith("EPOCHKV_")}
    environment |= {
        "EPOCHKV_BINARY": os.environ["EPOCHKV"],
        "EPOCHKV_CHECKOUT": str(DIRECTORY.parent.parent),
        "BASE_PORT": "20000",
        "TMPDIR": str(tmp_path),
    }
    command = [*NAMESPACE_PREFIX, sys.executable, "-u", DIRECTORY / script]
    status = subprocess.run(command, cwd=tmp_path, env=environment, timeout=TIMEOUT_S).returncode
    if status not in (0, 1):
        raise RuntimeError(f"the setup failed with status {status}")
    assert status == 0, "the bug shows"
