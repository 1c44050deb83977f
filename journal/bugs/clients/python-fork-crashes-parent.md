# A child's new Python client crashed its parent, and an inherited scan hung

Found by an independent test of [the fix for forks](python-fork-swaps-responses.md), by a model.

**Symptom.** With grpcio 1.76, a parent died of SIGSEGV in 6 of 12 trials if its child created a client. A child that continued an inherited `scan()` waited forever.

**Cause.** A background call was in flight at the fork; the crash inside gRPC was not traced. The scan waited for a thread that the child does not have.

**Fix.** The package requires grpcio 1.80, with which the finder's script had no crash in 12 trials. A scan checks its process before it waits.

**Cost.** Applications with an older grpcio must upgrade it.

**Test.** `test_inherited_scan_is_refused` fails without the fix. The crash has no test in CI, since the package excludes those versions.

## Record

- Class: B
- State: Fixed
- Test: `test_inherited_scan_is_refused`
- Cost of the fix: grpcio 1.80 or later
