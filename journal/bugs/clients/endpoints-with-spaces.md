# `--endpoints "a:1, b:2"` was refused

An independent test of the latest fixes, by a model, found it.

**Symptom.** The command exited with 2. Release 0.4.0 ran it while the first endpoint answered, and failed with `invalid uri character` once it needed the second.

**Cause.** [The check of endpoints](endpoint-with-scheme.md) refuses a space in a host name.

**Fix.** The command line trims each item of the list, so the later endpoints work too. The libraries take no list as text, and still refuse a space.

## Record

- Class: C
- State: Fixed
- Test: `endpoint_list_may_have_spaces_after_its_commas`
- Cost of the fix: None
