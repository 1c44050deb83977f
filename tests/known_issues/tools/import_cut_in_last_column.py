"""The check of `import` accepts a CSV file without an `encoding` column that is cut inside its last value.

--control cuts a JSON Lines file at the same point.
"""

from harness import BINARY, IS_CONTROL, run_program, run_test


def test_import(directory):
    format_name, text = (
        ("jsonl", '{"key":"seats","value":"5000"}\n') if IS_CONTROL else ("csv", "key,value\nseats,5000\n")
    )
    arguments = ["import", "-", "--dry-run", "--format", format_name]
    run_program(BINARY, *arguments, input=text, check=True)
    result = run_program(BINARY, *arguments, input=text[: text.index("5000") + 2])
    print("status", result.returncode, result.stdout, result.stderr)
    return result.returncode == 0


run_test(test_import)
