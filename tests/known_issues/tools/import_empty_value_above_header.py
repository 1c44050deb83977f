"""The check of `import` takes a record with an empty value above the header for a title, and accepts the file.

--control gives that record a value.
"""

from harness import BINARY, IS_CONTROL, run_program, run_test


def test_import(directory):
    arguments, text = ["import", "-", "--dry-run", "--json"], "key,value\nseats,5000\n"
    expected_output = run_program(BINARY, *arguments, input=text, check=True).stdout
    result = run_program(BINARY, *arguments, input=("booking,1\n" if IS_CONTROL else "booking,\n") + text)
    print("status", result.returncode, result.stdout, result.stderr)
    return result.returncode == 0 and result.stdout == expected_output


run_test(test_import)
