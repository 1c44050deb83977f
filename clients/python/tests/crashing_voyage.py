"""Runs the voyage example, and sends itself SIGKILL at the step that the first argument names.

Each request has two steps: before it is sent, and after its result has arrived. A reading of
the cluster's time has none.
"""

import itertools
import os
import signal
import sys

import voyage

from epochkv._cluster_identity import DIRECTORY_METHOD
from epochkv._transport import Transport

fatal_step = int(sys.argv.pop(1))
steps = itertools.count()
original_call = Transport.call


def advance_step() -> None:
    if next(steps) == fatal_step:
        os.kill(os.getpid(), signal.SIGKILL)


def call_with_steps(*arguments: object) -> bytes:
    if DIRECTORY_METHOD in arguments:
        return original_call(*arguments)
    advance_step()
    response = original_call(*arguments)
    advance_step()
    return response


Transport.call = call_with_steps
sys.exit(voyage.main())
