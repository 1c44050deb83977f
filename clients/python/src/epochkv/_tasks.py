"""Background calls that also work once the main thread has returned, unlike an executor's."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

_Result = TypeVar("_Result")


def start_task(
    name: str, function: Callable[[], _Result], *, is_daemon: bool = False
) -> Future[_Result]:
    """Runs `function` in a new thread, or in the caller's if the interpreter refuses one."""
    future: Future[_Result] = Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    try:
        threading.Thread(target=run_function, name=name, daemon=is_daemon).start()
    except RuntimeError:
        run_function()
    return future
