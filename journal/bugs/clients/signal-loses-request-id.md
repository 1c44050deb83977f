# A signal during a write lost its generated request ID

Found by an independent test of the libraries, by a model. **Fixed.**

**Symptom.** `epochkv reserve seats 2` waited for a paused majority, and got Ctrl-C or the SIGTERM of `timeout`. It printed nothing, and the write executed later. Nobody could resolve it. A `KeyboardInterrupt` in a Python write lost the ID too.

**Cause.** `run_write` handled no signal, and printed the ID only with an outcome. Python attached it only to its own errors.

**Fix.** Before it sends, the command installs a handler for SIGINT, SIGTERM and SIGHUP, unless the signal is ignored. The handler prints a preformatted unknown outcome, skips an output that would block, and raises the signal again, so a shell loop still ends. Python sets `request_id` on a write's `KeyboardInterrupt` or `SystemExit`, and from 3.11 adds a note to the traceback.

**Failed attempts.** Python's first fix missed [an interrupt after the response](python-interrupt-after-reply-loses-id.md). Tokio's signal streams and status 4 were rejected by reading: a shell loop would continue, an ignored SIGINT would end the command, and a signal during a blocked print would be discarded.

**Cost.** Up to six `sigaction` calls per command, three `unsafe` blocks, and a direct dependency on `libc`. SIGKILL and a dropped Rust future cannot report anything, so their callers still create the ID first.

**Tests.** `terminated_write_prints_its_request_id_and_keeps_the_signal_status` and `test_interrupted_write_reports_its_request_id`.

## Record

- Class: C
- State: Fixed
- Test: `terminated_write_prints_its_request_id_and_keeps_the_signal_status`
- Cost of the fix: Three `unsafe` blocks
