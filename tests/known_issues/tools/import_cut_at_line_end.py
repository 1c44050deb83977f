"""The check of `import` accepts a CSV file that is cut at a line end.

--control cuts the file inside a key.
"""

from harness import BINARY, IS_CONTROL, run_program, run_test


def test_import(directory):
    text = "key,value\nseats,5000\nberths,200\n"
    arguments = ["import", "-", "--dry-run", "--format", "csv"]
    run_program(BINARY, *arguments, input=text, check=True)
    result = run_program(BINARY, *arguments, input=text[: text.index("berths") + (3 if IS_CONTROL else 0)])
    print("status", result.returncode, result.stdout, result.stderr)
    return result.returncode == 0


run_test(test_import)
