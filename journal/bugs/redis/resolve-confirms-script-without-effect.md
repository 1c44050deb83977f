# `RESOLVE` said `applied` for a script without effect

Found by an independent test of the clients, by a model.

**Symptom.** A script under `ONCE` set a key and then exceeded its CPU time. The key stayed absent, but `RESOLVE` said `applied`, and `epochkv resolve` exited with 0. So did a script that returned "sold out".

**Cause.** Every run under `ONCE` commits, to store its reply, and a resolve reported the status of that commit.

**Fix.** The receipt on each key says whether the script has changed any key, and both frontends report `aborted` if not. See [the design](../../script-request-records.md).

A record from below cluster version 6 lacks that fact. It is `applied` on a key that the script has changed. On any other key the resolve is refused, because "sold out" and a change of another key leave the same record. A retry gets the reply.

At first, a stored error that ended like the node's refusals, in "has had no effect", gave `aborted`. An independent test of the fixes, by a model, noted that a script can return that text after it has written another key. The reply is no longer examined.

## Record

- Class: A
- State: Fixed
- Test: `script_is_resolved_as_applied_on_each_key_exactly_if_it_has_changed_one`, `record_of_version_5_on_an_unchanged_key_is_not_resolved_as_applied`
- Cost of the fix: A script that succeeds without a write is resolved as `aborted`. One from below cluster version 6 cannot be resolved on an unchanged key.
