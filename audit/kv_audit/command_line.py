"""Runs the `epochkv` executable, as an operator does."""

import asyncio
import contextlib
import re
import subprocess
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

START_TIMEOUT_S = 120
FAILURE_PATTERN = re.compile(r"^.*(?:panicked| ERROR (?!.* problem=)).*\n?.*", re.MULTILINE)
"""An error with a `problem` field reports the cluster's health, such as a lost majority."""


class CommandError(RuntimeError):
    """A command has exited with a nonzero status."""


@dataclass(frozen=True)
class CommandLine:
    """The executable, the options that select a cluster, and a log of the commands."""

    executable: str
    cluster_options: list[str]
    log_path: Path

    async def run_command(self, *arguments: object) -> str:
        """Returns the command's output. A nonzero exit status is an error."""
        words, start_s = list(map(str, arguments)), time.monotonic()
        process = await asyncio.to_thread(
            subprocess.run,
            [self.executable, *words, *self.cluster_options],
            capture_output=True,
            text=True,
        )
        summary = f"{' '.join(words)}: status {process.returncode}"
        with self.log_path.open("a") as log:
            log.write(f"{start_s:.3f} to {time.monotonic():.3f} {summary}\n")
        if process.returncode != 0:
            raise CommandError(f"{summary}\n{process.stdout}{process.stderr}")
        return process.stdout

    async def try_command(self, *arguments: object) -> bool:
        """Returns whether the command succeeded."""
        try:
            await self.run_command(*arguments)
        except CommandError:
            return False
        return True

    async def wait_until_healthy(self) -> None:
        """Waits until every replica votes."""
        await self.run_command("cluster", "status", "--wait", "90s")


def check_node_logs(directory: Path) -> None:
    """Raises an error if a node in `directory` has logged a panic or an error.

    The faults restart nodes, which would otherwise hide a failed assertion.
    """
    paths = list(directory.glob("node-*/node.log"))
    if not paths:
        raise FileNotFoundError(f"{directory} has no node-*/node.log")
    for path in paths:
        if match := FAILURE_PATTERN.search(path.read_text()):
            raise RuntimeError(f"{path} has a failure: {match[0]}")


@contextlib.asynccontextmanager
async def start_cluster(
    executable: str, directory: Path, options: list[str]
) -> AsyncIterator[Path]:
    """Runs `epochkv dev` with `options` in `directory`, and yields the path of `cluster.json`."""
    command = [executable, "dev", "--base-port", "0", "--data-dir", str(directory), *options]
    cluster_file = directory / "cluster.json"
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            async with asyncio.timeout(START_TIMEOUT_S):
                while not cluster_file.exists():
                    if process.poll() is not None:
                        raise RuntimeError(f"{command} exited with status {process.returncode}")
                    await asyncio.sleep(0.1)
            yield cluster_file
        finally:
            process.terminate()
