#!/usr/bin/env python3
"""Prints the index of the journal's bug entries.

Usage: scripts/generate_bug_index.py > journal/bugs/README.md
"""

import re
import sys
from pathlib import Path

BUGS_DIRECTORY = Path(__file__).resolve().parent.parent / "journal" / "bugs"
INTRODUCTION = """\
# Bugs

`scripts/generate_bug_index.py` generates this page. To add a bug, write
`SUBSYSTEM/NAME.md` with a title and the lines `- Class:`, `- State:` and `- Test:`.

The classes are model-labelled. A is lost data, a wrong answer, double execution or a
security fault; B is a stall, a crash or a hang; C is another broken promise; D is a
fault of the tests. A partly fixed bug has a remaining case, which its entry describes.
A state "at 0.3.0" has not been updated since that release;
[the known issues](../../docs/known-issues.md) list the open bugs."""


def find_field(path: Path, prefix: str) -> str:
    """Returns the rest of the last line of `path` that starts with `prefix`."""
    matches = list(
        re.finditer(f"^{prefix}(.+)$", path.read_text("utf-8"), re.MULTILINE)
    )
    if not matches:
        sys.exit(f"{path} has no line that starts with {prefix!r}")
    return matches[-1][1]


def format_row(path: Path) -> str:
    title = path.read_text("utf-8").partition("\n")[0].removeprefix("# ")
    link = f"[{title}]({path.relative_to(BUGS_DIRECTORY).as_posix()})"
    return f"| {find_field(path, '- Class: ')} | {link} | {find_field(path, '- State: ')} |"


def print_index() -> None:
    print(INTRODUCTION)
    for subsystem in sorted({path.parent for path in BUGS_DIRECTORY.glob("*/*.md")}):
        print(f"\n## {subsystem.name}\n\n| Class | Bug | State |\n|---|---|---|")
        print("\n".join(sorted(format_row(path) for path in subsystem.glob("*.md"))))


if __name__ == "__main__":
    print_index()
