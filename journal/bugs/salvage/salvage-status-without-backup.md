# `salvage` exited with 1 although it had written no backup

Found by an independent test of the tools, by a model.

**Symptom.** The output's disk was full. The status was 1, for which the manual promises an incomplete backup that can be restored.

**Cause.** Status 1 is also the default of a local I/O error.

**Fix.** An I/O error of `salvage` has status 3, and says that the backup is not usable.

**Test.** The salvage tests of the command line give it an output path that cannot be created. That fails without the fix.

**Cost.** None.

## Record

- Class: C
- State: Fixed
- Test: See the entry
- Cost of the fix: None
