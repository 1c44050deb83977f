# A script passed negative zero to a command as `-0`

Found by an independent test of the clients, by a model.

A transfer with a fee of 0 called `INCRBY source -fee`. The command got `-0` and failed, so the debit stayed without its credit.

The node formatted numbers with Rust's `Display`, which also differs from Redis for `1e21`, `1e-7` and NaN. It now uses Redis's rules and
its algorithm for the digits; see [the design](../../script-compatibility.md). A number beyond 64 bits in a reply, whose conversion depends
on Redis's processor, now ends the script without effect. The fix costs one dependency.

## Record

- Class: A
- State: Fixed
- Test: `test_number_arguments_are_equal`, `test_results_are_equal_or_refused`
